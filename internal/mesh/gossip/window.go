package gossip

import (
	"math/rand/v2"
	"sort"
	"time"

	"floodlight.example/floodlight/internal/mesh/medium"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/mark"
)

// A phone with a burst to pass on has all of its neighbours asking at once. If each asked for everything, and in
// the same order, it would send every message once for each of them. So they ask a busy link for little at a time,
// in an order of their own, and get most of the burst from each other.
const (
	// A link is always asked for leastMessages, and for enough to fill leastShare of the radio over a round trip.
	leastMessages, leastShare = 2, 0.3
	// fillingShare replaces that for a phone that has been away or is in a hurry, which needs the radio's whole rate.
	// Its links divide that, down to leastFillingShare each, or much would wait at a busy neighbour that others could have sent.
	fillingShare, leastFillingShare = 2.5, 1
	// answerTime is what the neighbour may add to that round trip.
	answerTime = 50 * time.Millisecond
	// A slow radio's link may have had a queue all its life, so its round trip counts up to slowTrip. A long path earns the rest.
	slowTrip = 150 * time.Millisecond
	// promptMessages is the most that may be ahead of one that is served promptly.
	promptMessages = 6
	// maxAsked bounds the messages asked of one link in one lane.
	maxAsked = 2048
	// shuffleWithin is how far apart in time two offers may have come and still change places.
	shuffleWithin = 3 * time.Second
)

// windows decides how much to ask of each link.
type windows struct {
	bytesPerSecond func() float64
	meanBytes      int // of the messages that pulls have brought lately
	random         *rand.Rand
}

// weigh notes the size of a message that a pull has brought. It takes more small ones to keep a link full.
func (w *windows) weigh(bytes int) { w.meanBytes += (bytes - w.meanBytes) / 8 }

// size is the most messages that may be outstanding in one of a link's lanes.
func (w *windows) size(from *source, filling bool, links int, trip time.Duration) int {
	if w.bytesPerSecond() < medium.SlowRate {
		if mark.On("small-requests") {
			trip = min(trip, slowTrip)
		}
	}
	share := leastShare
	if filling && mark.On("filling-window") {
		share = max(fillingShare/mark.Or("shared-window", float64(links), 1), leastFillingShare)
	}
	bytes := int(share*w.bytesPerSecond()*(trip+answerTime).Seconds()) + message.MaxBytes
	return min(max(bytes/w.meanBytes, leastMessages)+mark.Or("earned-window", from.earned, 0), maxAsked)
}

// within is the most to ask of a link that is held to some bytes a second. More would wait until it seemed unserved.
func (w *windows) within(credit float64, trip time.Duration) int {
	seconds := max(0.4, 4*trip.Seconds())
	return int(seconds*credit)/w.meanBytes + 2*leastMessages
}

// timeAt is how long some messages take on such a link, if half of its bytes go to others.
func (w *windows) timeAt(credit float64, messages int) time.Duration {
	const leastCredit = 2000 // or a neighbour could buy any patience
	return time.Duration(2 * float64(messages*w.meanBytes) / max(credit, leastCredit) * float64(time.Second))
}

// serveTime is how long a neighbour that shares its radio among a few links takes over this many messages.
func (w *windows) serveTime(messages int) time.Duration {
	const links = 4
	return w.airtime(links * messages)
}

func (w *windows) airtime(messages int) time.Duration {
	return time.Duration(float64(messages*w.meanBytes) / w.bytesPerSecond() * float64(time.Second))
}

// adjust widens a link's window for each pull that it serves promptly while more are waiting, and narrows it for each other.
func (w *windows) adjust(from *source, trip, took time.Duration, waiting bool) {
	if took >= trip*3/2+w.airtime(promptMessages) {
		from.earned = max(from.earned-1, 0)
	} else if waiting {
		from.earned = min(from.earned+1, maxAsked)
	}
}

// shuffle mixes the oldest offers, of those made by a given time. None is mixed twice, or it could be put off for ever.
func (w *windows) shuffle(q *queues, madeBy time.Duration) {
	until := min(q.offered.At(0).at+shuffleWithin, madeBy)
	q.shuffled = sort.Search(q.offered.Len(), func(i int) bool { return q.offered.At(i).at > until })
	w.random.Shuffle(q.shuffled, func(i, j int) {
		a, b := q.offered.At(i), q.offered.At(j)
		a.key, b.key = b.key, a.key
	})
}
