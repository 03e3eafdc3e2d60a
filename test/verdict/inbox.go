package verdict

import (
	"slices"

	"floodlight.example/floodlight/test/record"
)

// listedBytes is what each id in a resume is said to need of a disk.
const listedBytes = 56

// maxBatch is the most messages that one hand-over has, and so that one crash can skip.
const maxBatch = 256

// inbox is what a node's application knows.
type inbox struct {
	have     set  // kept, from batches and from gaps
	dropped  set  // handed over by this disk, and lost by the application
	toldOf   int  // messages that the batches it kept said were given up
	tampered bool // the folder or the application was changed, since the last batch of messages that was kept
	unkeyed  bool // since then a converted folder has lost keys, so the application may be asked what it has
	unsure   bool // an answer was lost since the last one that was kept
	lost     int  // the most messages that those answers can have had
}

func (j *judge) checkTake(e record.Event, n *node) {
	if e.Err == "unknown_receipt" {
		j.hold(Receipts, n.tampered || n.unkeyed, "the receipt is unknown, though the folder was left alone")
		if n.unkeyed {
			clear(n.dropped) // its resume will say that it lacks these, as after any damage
		}
	}
	if e.Err != "" {
		if e.Code == 0 {
			n.unsure, n.lost = true, n.lost+maxBatch
		}
		return
	}
	j.hold(Gaps, len(e.Messages) <= maxBatch, "a batch of %d messages", len(e.Messages))
	if e.OnLine {
		j.Counts["batches on a line"]++
	}
	if e.Gap {
		j.Counts["gaps"]++
		j.hold(Gaps, n.unsure || n.tampered, "a gap, though no answer was lost")
		skipped := len(slices.DeleteFunc(slices.Clone(e.Skipped), func(m record.Message) bool { return n.have[m.ID] }))
		j.hold(Gaps, skipped <= n.lost, "a gap of %d messages, and the lost answers had at most %d", skipped, n.lost)
	}
	if e.GivenUp > 0 {
		j.Counts["batches with given_up"]++
		j.hold(Told, n.bounded, "the inbox says that messages were given up, and the disk has no limit")
	}
	for _, m := range e.Messages {
		j.hold(Once, !n.have[m.ID] && !n.dropped[m.ID], "%s was handed over again", m.ID)
		n.dropped[m.ID] = true
	}
	if n.unsure = e.Dropped; e.Dropped {
		n.lost += len(e.Messages)
		return
	}
	n.lost = 0
	for _, m := range slices.Concat(e.Messages, e.Skipped) {
		n.have[m.ID] = true
		delete(n.dropped, m.ID)
	}
	n.tampered = n.tampered && len(e.Messages) == 0
	n.unkeyed = n.unkeyed && len(e.Messages) == 0
	n.toldOf += e.GivenUp
}

// finishInbox wants the application to have all that is in history, and to have heard of the rest that passed through.
func (j *judge) finishInbox(n *node) {
	for _, m := range n.history {
		j.hold(Gaps, n.have[m.ID], "node %d neither handed over %s nor reported it as skipped", n.index, m.ID)
	}
	lacks := absent(n.placed, n.have)
	j.hold(Told, !n.bounded || lacks <= n.toldOf, "node %d's application lacks %d messages, and was told of %d", n.index, lacks, n.toldOf)
}
