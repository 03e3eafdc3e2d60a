package wire

import (
	"encoding/binary"

	"floodlight.example/floodlight/internal/mesh/message"
)

// The kinds of flow record by which a node that is far behind learns what to fetch first.
const (
	FlowAskMatters Flow = 32 + iota // the rest is a MattersAsk
	FlowMatters                     // the rest is a page of Matters
)

const (
	// MaxMatterKeys is the most keys of one Matter.
	MaxMatterKeys = 63
	// MaxMatterPages is the most that may be asked for at once.
	MaxMatterPages = 6
)

// Lack describes a node that is behind, by senders' clocks, in Unix seconds.
type Lack struct {
	Since uint32 // it lacks no earlier SOS
	Until uint32 // it had no later one when the link began, and none at all if this is zero
}

// MattersAsk asks for pages of a neighbour's list of matters.
type MattersAsk struct {
	Lack
	Pages  int
	Afresh bool // of a new list, for this Lack
}

// AppendMattersAsk appends the payload of a FlowAskMatters.
func AppendMattersAsk(to []byte, ask MattersAsk) []byte {
	to = append(to, byte(FlowAskMatters), byte(ask.Pages), bit(ask.Afresh))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(to, ask.Since), ask.Until)
}

// ParseMattersAsk reads what AppendMattersAsk wrote. Later releases may add fields at the end.
func ParseMattersAsk(payload []byte) (ask MattersAsk, err error) {
	r := reader{rest: payload}
	r.fixed(1)
	ask.Pages, ask.Afresh = min(int(r.fixed(1)), MaxMatterPages), r.fixed(1)&1 != 0
	ask.Since, ask.Until = uint32(r.fixed(4)), uint32(r.fixed(4))
	return ask, r.err
}

// Matter is the messages about one thing.
type Matter struct {
	// Pleas would mislead a reader who lacked the Replies.
	Replies, Pleas []message.Key
	// Over says that it has ended. Its replies are then pressing only for a node that has one of its pleas.
	Over bool
}

// Len counts its keys.
func (m Matter) Len() int { return len(m.Replies) + len(m.Pleas) }

// Matters is a page of a list, the most pressing first. It has at most MaxKeys keys, and no matter without any.
type Matters struct {
	List []Matter
	Last bool
}

// AppendMatters appends the payload of a FlowMatters.
func AppendMatters(to []byte, page Matters) []byte {
	to = binary.AppendUvarint(append(to, byte(FlowMatters), bit(page.Last)), uint64(len(page.List)))
	keys := make([]message.Key, 0, MaxKeys)
	for _, m := range page.List {
		to = binary.AppendUvarint(to, uint64(len(m.Replies)<<7|len(m.Pleas)<<1)|uint64(bit(m.Over)))
		keys = append(append(keys, m.Replies...), m.Pleas...)
	}
	return AppendKeys(to, keys)
}

// ParseMatters reads what AppendMatters wrote.
func ParseMatters(payload []byte) (Matters, error) {
	r := reader{rest: payload}
	r.fixed(1)
	page := Matters{Last: r.fixed(1)&1 != 0}
	heads := make([]int, r.uvarint(MaxKeys))
	for i := range heads {
		heads[i] = int(r.uvarint(MaxMatterKeys<<7 | 127))
	}
	keys, err := ParseKeys(r.rest, nil)
	if r.err != nil || err != nil {
		return Matters{}, ErrMalformed
	}
	for _, head := range heads {
		replies, all := head>>7, head>>7+head>>1&63
		if all == 0 || all > min(len(keys), MaxMatterKeys) {
			return Matters{}, ErrMalformed
		}
		page.List, keys = append(page.List, Matter{keys[:replies:replies], keys[replies:all:all], head&1 != 0}), keys[all:]
	}
	return page, nil
}
