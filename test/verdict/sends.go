package verdict

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"floodlight.example/floodlight/test/record"
)

const (
	maxBodyBytes = 2048
	// overhead is generous for what a message takes of a disk, beside its body.
	overhead = 250
	// statusWithin is what the documents tell a client to allow.
	statusWithin = 30 * time.Second
	// syncWithin is allowed for a send that does not wait, since the disk may be busy.
	syncWithin = 5 * time.Second
	// underWayAfter is how long a send takes, at most, to reach a node that is running.
	underWayAfter = time.Second
)

// A draft is one kind and body at one origin. The rig never uses a body under two keys.
type draft struct{ origin, digest string }

type attempts struct {
	keyed        bool
	kind, device string
	word         record.Word
	bytes        int
	began        time.Duration // the first of them
	unsure       int           // sends whose answer does not say whether they were saved
	gaveUpAt     time.Duration // when a client last hung up on it, or zero
	answered     set           // the ids in the answers
	ids          set           // those, and the ids that any reader saw
}

type sends struct {
	drafts    map[draft]*attempts
	meaning   map[string]draft // of each id
	firstSeen times
	origins   map[int]*offers
	// The rig fills a disk with status first, and then with SOS.
	statusRefused, sosInReserve bool
}

func newSends() sends {
	return sends{drafts: map[draft]*attempts{}, meaning: map[string]draft{}, firstSeen: times{}, origins: map[int]*offers{}}
}

// of gives the attempts behind an id, which are empty until one of them has ended.
func (s *sends) of(id string) *attempts { return cmp.Or(s.drafts[s.meaning[id]], &attempts{}) }

func sendCount(code int, waited bool) string {
	if waited {
		return fmt.Sprint("send ", code, " after a wait")
	}
	return fmt.Sprint("send ", code)
}

// checkWait judges how long a send took, and whether a node that was asked to stop left it unanswered.
func (j *judge) checkWait(e record.Event, n *node) {
	if n.paused || e.Began < n.resumedAt || e.GaveUp {
		return
	}
	took, within := e.At-e.Began, statusWithin
	if e.Kind == "sos" {
		within = syncWithin
	} else if took > underWayAfter {
		j.Counts[sendCount(e.Code, true)]++
	}
	j.hold(Prompt, took <= within, "a send of kind %s took %.1f s", e.Kind, took.Seconds())
	if n.gently && e.Began+underWayAfter < n.downAt {
		j.hold(Answers, e.Code != 0, "SIGTERM left a send unanswered that had begun %.1f s before", (n.downAt - e.Began).Seconds())
	}
}

func (j *judge) checkSend(e record.Event, n *node) {
	j.Counts[sendCount(e.Code, false)]++
	j.checkWait(e, n)
	s, d := &j.sends, draft{e.Origin, e.Digest}
	a := s.drafts[d]
	if a == nil {
		a = &attempts{keyed: e.Key != "", kind: e.Kind, bytes: e.Bytes, word: e.Word, device: e.Device, began: e.Began, answered: set{}, ids: set{}}
		s.drafts[d] = a
	}
	a.began = min(a.began, e.Began)
	j.noteOffer(e)
	switch e.Code {
	case http.StatusCreated:
		j.hold(Answers, e.Bytes >= 1 && e.Bytes <= maxBodyBytes, "a body of %d bytes was saved", e.Bytes)
		j.hold(Retry, a.keyed || !a.answered[e.ID], "two sends without a key both got %s", e.ID)
		a.answered[e.ID] = true
		s.see(j, []record.Message{{ID: e.ID, Origin: e.Origin, Digest: e.Digest}})
		n.keep(e.ID, e.At)
		n.folder.hasSent = true
		s.sosInReserve = s.sosInReserve || s.statusRefused && n.quota > 0 && e.Kind == "sos"
	case 0, http.StatusInternalServerError:
		if a.unsure++; e.GaveUp {
			a.gaveUpAt = e.At
			j.Counts["sends given up"]++
		}
	case http.StatusTooManyRequests:
		j.hold(Full, e.Kind == "status" || e.Err == "too_fast", "an SOS was refused because the mesh is full")
		j.hold(Full, e.RetryAfterS >= 1, "429 without Retry-After")
	case http.StatusInsufficientStorage:
		if own := j.ownBytes(n); own > n.quota/2 {
			n.fullAt = cmp.Or(n.fullAt, e.At)
		} else {
			j.hold(Full, false, "its owner's %s was refused, and its own messages take about %d bytes of %d", e.Kind, own, n.quota)
		}
		s.statusRefused = s.statusRefused || e.Kind == "status"
		j.hold(Full, e.Kind == "status" || s.sosInReserve, "the disk kept no reserve for SOS")
	}
}

// ownBytes is a generous measure of the room that a node's own messages take.
func (j *judge) ownBytes(n *node) (sum int) {
	for id := range n.held {
		if j.isOwn(id, n) {
			sum += j.sends.of(id).bytes + overhead
		}
	}
	return sum
}

// see notes what ids stand for. A reader may see a message before its sender has the answer, so
// whether it was ever sent is left to the end.
func (s *sends) see(j *judge, messages []record.Message) {
	for _, m := range messages {
		d := draft{m.Origin, m.Digest}
		if first, known := s.meaning[m.ID]; known {
			j.hold(Intact, first == d, "%s was %v, and is now %v", m.ID, first, d)
			continue
		}
		s.meaning[m.ID], s.firstSeen[m.ID] = d, j.event.At
		if a := s.drafts[d]; a != nil && a.gaveUpAt != 0 {
			late := j.event.At - a.gaveUpAt
			j.hold(Refused, late <= syncWithin, "%s was saved %.1f s after its client had hung up", m.ID, late.Seconds())
		}
	}
}

func (s *sends) finish(j *judge) {
	for id, d := range s.meaning {
		a := s.drafts[d]
		if j.hold(Intact, a != nil, "nobody sent %s", id); a != nil {
			a.ids[id] = true
		}
	}
	for d, a := range s.drafts {
		switch most := len(a.answered) + a.unsure; {
		case most == 0:
			j.hold(Refused, len(a.ids) == 0, "%v was refused, and yet is %v", d, a.ids)
		case a.keyed:
			j.hold(Retry, len(a.ids) <= 1, "one key made the messages %v", a.ids)
		default:
			j.hold(Retry, len(a.ids) <= most, "%d sends made the messages %v", most, a.ids)
		}
	}
}
