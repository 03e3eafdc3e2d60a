package mobile

import (
	"context"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/trust"
)

// Notice is the latest that the keys trusted under one name have announced on one topic.
type Notice struct {
	Topic string
	// Post has the whole text, with an ellipsis for each of MissingParts.
	Post         *Post
	MissingParts int
	// Until is when it expires, or zero.
	Until int64
	// Priority is 1 if it is high, 0 if it is normal, and -1 if it is low.
	Priority int
	// Updated says that it replaces an earlier edition, or other notices.
	Updated bool
	// Partial is as in a Call: it may have been replaced or withdrawn.
	Partial bool
	// EndUnsure says that Until has passed, but that it stands if its desk's clock is slow, which the node has yet to hear.
	EndUnsure bool
	// Withdrawal is missing while the notice stands.
	Withdrawal *Post
	// Stray says that it cancels alerts of which the node has none.
	Stray bool
	// Beside is what else its issuer has said that may bear on it, the latest first. Show it with the notice.
	Beside *Words
}

// Word is another notice, as it bears on one that is in force.
type Word struct {
	Topic string
	Post  *Post
	// Why is "unordered" if nothing says which of the two replaces the other. Otherwise it may end a part of
	// the notice: it is "part", "elsewhere" or "unclear".
	Why string
	// Cancels says that it is a cancellation. Its text then says of what and where, and Reason has the rest.
	Cancels bool
	Reason  string
	// Older says that it is unordered, and that its issuer dated it before the notice.
	Older bool
}

// Words is a list of them.
type Words struct{ words []*Word }

// Size is how many there are.
func (w *Words) Size() int { return len(w.words) }

// Get returns one, counting from zero.
func (w *Words) Get(i int) *Word { return at(w.words, i) }

func newNotice(from notice.Notice) *Notice {
	n := &Notice{
		Topic: from.Topic, Post: newPost(from.Post), MissingParts: from.Missing, Until: from.EndS(),
		Priority: int(from.Priority), Updated: from.Updated, Partial: from.Partial, EndUnsure: from.EndUnsure, Stray: from.Stray, Beside: new(Words),
	}
	for _, w := range from.Beside {
		n.Beside.words = append(n.Beside.words, &Word{w.Topic, newPost(w.Post), string(w.Why), w.Cancels, w.Reason, w.Older})
	}
	if from.Withdrawal != nil {
		n.Withdrawal = newPost(*from.Withdrawal)
	}
	return n
}

// Notices is a list of notices.
type Notices struct{ notices []*Notice }

// Size is how many there are.
func (n *Notices) Size() int { return len(n.notices) }

// Get returns one, counting from zero.
func (n *Notices) Get(i int) *Notice { return at(n.notices, i) }

// Notices returns the notices in force, by priority and then the latest first. Up to 100 ended ones follow.
func (n *Node) Notices() (*Notices, error) {
	notices, err := n.station.Notices(context.Background())
	if err != nil {
		return nil, coded(err)
	}
	all := new(Notices)
	for _, from := range notices {
		all.notices = append(all.notices, newNotice(from))
	}
	return all, nil
}

// Trust makes a key's notices official under a name, and lets it close calls. The data folder remembers it.
func (n *Node) Trust(key, name string) error {
	parsed, name, err := trust.ParseLine(key + " " + name)
	if err != nil {
		return malformed(err)
	}
	return coded(n.station.EditTrust(func(keys call.Trust) { keys[parsed] = name }))
}

// Distrust undoes Trust.
func (n *Node) Distrust(key string) error {
	parsed, err := trust.ParseKey(key)
	if err != nil {
		return malformed(err)
	}
	return coded(n.station.EditTrust(func(keys call.Trust) { delete(keys, parsed) }))
}
