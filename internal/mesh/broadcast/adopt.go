package broadcast

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Adopt takes a sound message that came by no link, and passes it on if it is news. However long it has been
// on its way, this is when it could first be passed to these phones, so its time as backlog starts now.
func (b *Broadcast) Adopt(m *message.Message, age time.Duration) {
	if age = min(max(age, 0), wire.MaxAge); b.catchUp.Repeats(m, age) {
		return
	}
	if b.cfg.Heard != nil {
		b.cfg.Heard(m, age)
	}
	if b.catchUp.Keep(link.None, m, age) {
		b.forward(m, sendqueue.Stamp{Born: b.Now - min(age, wire.FreshFor), Aside: b.aside}, link.None)
	}
}
