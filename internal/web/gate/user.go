package gate

import (
	"context"
	"errors"
	"net"
	"os"
)

// FromOtherUser reports whether a request over loopback may be from someone who is neither root nor this process's user.
// It is false where the system does not say, and on a Unix socket, which only they can open.
func FromOtherUser(ctx context.Context) bool {
	v, attended := ctx.Value(visitorKey{}).(*visitor)
	if !attended || v.ownUser.Load() {
		return false
	}
	theirs, tcp := v.RemoteAddr().(*net.TCPAddr)
	if !tcp {
		return false
	}
	uid, err := userAt(theirs, v.LocalAddr().(*net.TCPAddr))
	own := errors.Is(err, errors.ErrUnsupported) || err == nil && (uid == 0 || uid == os.Geteuid())
	v.ownUser.Store(own)
	return !own
}

// KnownAsOwnUser reports whether FromOtherUser has already cleared the request's connection.
func KnownAsOwnUser(ctx context.Context) bool {
	v, attended := ctx.Value(visitorKey{}).(*visitor)
	return attended && v.ownUser.Load()
}
