package gate

import (
	"context"
	"net"
)

// unknownUser stands for each user whom the system will not name.
const unknownUser = "unknown"

// OtherUser names whoever may have made a request over loopback, unless that is root or this process's user.
// There is none where the system does not say, nor on a Unix socket, which only they can open.
func OtherUser(ctx context.Context) (name string, other bool) {
	v, attended := ctx.Value(visitorKey{}).(*visitor)
	if !attended || v.ownUser.Load() {
		return "", false
	}
	theirs, tcp := v.RemoteAddr().(*net.TCPAddr)
	if !tcp {
		return "", false
	}
	name, other = otherUserAt(theirs, v.LocalAddr().(*net.TCPAddr))
	v.ownUser.Store(!other)
	return name, other
}

// FromOtherUser is OtherUser without the name.
func FromOtherUser(ctx context.Context) bool {
	_, other := OtherUser(ctx)
	return other
}

// KnownAsOwnUser reports whether OtherUser has already cleared the request's connection, or has no need to.
func KnownAsOwnUser(ctx context.Context) bool {
	v, attended := ctx.Value(visitorKey{}).(*visitor)
	if !attended {
		return false
	}
	_, tcp := v.RemoteAddr().(*net.TCPAddr)
	return !tcp || v.ownUser.Load()
}
