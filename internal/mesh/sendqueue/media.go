package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/radio"
)

// The gauge, and all that follows from the radio's rate, describe the main medium: the first shared one that has a link.
// So a phone with Wi-Fi and Bluetooth is a slow radio while it has only Bluetooth links. Its other links are elsewhere.
// Each of those goes by its own path, and takes nothing from the main medium.

// untoldRate is the least that a path elsewhere is compared with.
const untoldRate = 2 << 20

type media struct {
	main      radio.MediumID
	linked    link.Set
	elsewhere link.Set
}

// SetMedium names a new link's medium.
func (q *Queue) SetMedium(now time.Duration, slot link.Slot, id radio.MediumID) {
	if q.linked.Put(slot, true); id < radio.MaxMedia {
		q.Path(slot).Medium = id
	}
	if o := &q.outlets[slot]; q.limits.Medium(id).Routed {
		o.path.Routed = true
		o.window.size, o.answerAt = q.guessWindow(slot), now+answerEvery
	}
	q.reviewMedia(now)
}

// Sharing is the links that share a medium with one that is elsewhere, or none if that has a rate of its own.
func (q *Queue) Sharing(slot link.Slot) link.Set {
	id := q.Path(slot).Medium
	if !q.elsewhere.Has(slot) || q.limits.Medium(id).Apart {
		return 0
	}
	return q.linked.Where(func(s link.Slot) bool { return q.Path(s).Medium == id })
}

func (q *Queue) reviewMedia(now time.Duration) {
	main := radio.MediumID(radio.MaxMedia)
	for slot := range q.linked.All() {
		if id := q.Path(slot).Medium; id == 0 || !q.limits.Medium(id).Apart && q.limits.Medium(id).BitsPerSecond > 0 {
			main = min(main, id)
		}
	}
	if main != q.main && main != radio.MaxMedia {
		q.main, q.trainRate, q.trainLeft = main, 0, 0
		q.measureAfresh(now)
		q.setRate(q.nominal())
	}
	for slot := range q.linked.All() {
		if elsewhere := q.Path(slot).Medium != q.main; elsewhere != q.elsewhere.Has(slot) {
			q.place(slot, elsewhere)
		}
	}
}

// place starts a link's path from what its medium is said to carry.
func (q *Queue) place(slot link.Slot, elsewhere bool) {
	o := &q.outlets[slot]
	told := float64(q.limits.Medium(o.path.Medium).BitsPerSecond) / 8
	if q.elsewhere.Put(slot, elsewhere); elsewhere {
		o.path.Ceiling, o.path.Claimed = max(told, untoldRate), 0
	} else {
		o.path.Ceiling = q.rate
	}
	o.path.Recall(told)
	o.window.size = min(q.guessWindow(slot), doubtedWindow)
}
