package sendqueue

import (
	"cmp"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/radio"
)

// A radio does not know its own rate, so the node times a train of padding on one link after another. Noise, queues
// and slow neighbours add time, so the quickest trains count: the second quickest, since one may be timed against
// a round trip that had a queue in it. A radio that is too fast for a train to time shows it by what it has carried.

const (
	// A train takes trainTime at the best rate known, within these sizes.
	trainTime                       = 40 * time.Millisecond
	leastTrainBytes, mostTrainBytes = 1000, radio.QueueBytes - sosBytes - 64
	// The nominal rate stands once two trains reach this share of it, and falls after leastTrains that do not.
	confirmingShare          = 0.55
	leastTrains, firstTrains = 4, 8
	// Busy neighbours can spoil all of those. So a rate that is in doubt gets more, up to mostTrains, which take
	// laterShare of the radio's time.
	mostTrains, laterShare = 40, 0.02
	// Jitter can make any train look quick, so none shows more than the nominal rate by taking under surestTime.
	// One that looks for more is sized for lookAhead times the rate.
	surestTime, lookAhead = 25 * time.Millisecond, 4
	// A train is sized for headroom times the quickest so far, or the neighbour's rate.
	headroom = 8
	// A train would time the queue of a radio that carries busyShare of its rate.
	busyShare = 0.25
	// trainSpacing is the least time between trains, and one that is not back counts as taking trainTimeout.
	// A radio that is far too slow for a train may lose the link to it.
	trainSpacing, trainTimeout = 250 * time.Millisecond, 3 * time.Second
	// The rate is measured again after slowFor if it was found low, and after busyFor if messages wait while it is not busy.
	slowFor, busyFor = 10 * time.Minute, 30 * time.Second
	// idleWait is how long the gauge waits for an idle link.
	idleWait = 10 * time.Second
	// cpuWait is how long it waits for the CPU. After that the lateness is taken to be the phone's nature.
	cpuWait = time.Minute
	// carriedOver is long enough to smooth out frames that arrive together after a retry.
	carriedOver = 500 * time.Millisecond
)

// gauge measures the radio's rate, in bytes a second over all links and both directions.
type gauge struct {
	bytesSent, bytesReceived uint64
	starved                  bool

	rate       float64
	best       float64 // of the second quickest train, and of what was carried, since measuredAt
	quickest   float64
	measuredAt time.Duration
	trains     int
	confirmed  bool          // the radio is at least as fast as it says
	trainRate  float64       // that the next train is sized for
	trainAt    time.Duration // when the next may go
	trainLeft  time.Duration // when the one under way went, or zero
	putOffAt   time.Duration // when this measurement first waited for the CPU, or zero
	trainBytes int
	trainSlot  link.Slot

	carried   float64
	readAt    time.Duration
	readBytes uint64
}

// Rate is the radio's rate in bytes a second, as far as it is known.
func (g *gauge) Rate() float64 { return g.rate }

// Airtime is how long the radio takes over some bytes.
func (g *gauge) Airtime(bytes int) time.Duration {
	return time.Duration(float64(bytes) / g.rate * float64(time.Second))
}

// PeerRate is what a neighbour says of its own radio, or zero.
func (q *Queue) PeerRate(slot link.Slot) float64 { return q.outlets[slot].peerRate }

// SetPeerRate takes that word. A window that was guessed for a faster radio is guessed again.
func (q *Queue) SetPeerRate(slot link.Slot, rate float64) {
	o, was := &q.outlets[slot], q.linkRate(slot)
	if o.peerRate = rate; q.linkRate(slot) < was/2 {
		o.window.size = min(o.window.size, q.guessWindow(slot))
	}
}

// LimitPath takes a link to be no faster than some bytes a second, whatever the two radios are. Zero ends that.
func (q *Queue) LimitPath(slot link.Slot, rate float64) {
	o := &q.outlets[slot]
	if o.pathRate = rate; rate > 0 {
		o.window.size = q.guessWindow(slot)
	}
}

func (q *Queue) linkRate(slot link.Slot) float64 {
	o := &q.outlets[slot]
	return min(q.rate, cmp.Or(o.peerRate, q.rate), cmp.Or(o.pathRate, q.rate))
}

// LinkAirtime is how long the slower of a link's two radios takes over some bytes. A neighbour may lie, so it is bounded.
func (q *Queue) LinkAirtime(slot link.Slot, bytes int) time.Duration {
	const mostBelieved = time.Second
	slower := time.Duration(min(float64(bytes)/q.linkRate(slot), mostBelieved.Seconds()) * float64(time.Second))
	return max(q.Airtime(bytes), slower)
}

func (g *gauge) bytesIn(d time.Duration) int { return int(min(g.rate*d.Seconds(), mostWindow)) }

func (q *Queue) nominal() float64 { return max(float64(q.limits.BitsPerSecond)/8, 1) }

func (q *Queue) setRate(rate float64) {
	if rate != q.rate {
		q.rate = rate
		q.resize()
	}
}

// Gauge goes on measuring the rate. It may send a train on one of the sound links, for choice one that is idle.
func (q *Queue) Gauge(now time.Duration, sound, idle link.Set) {
	if elapsed := now - q.readAt; elapsed >= max(carriedOver, q.Airtime(radio.QueueBytes)) {
		total, buffered := q.bytesSent+q.bytesReceived, 0
		for i := range q.outlets { // what has only gone into a buffer does not count
			w := &q.outlets[i].window
			buffered, w.readUnacked = buffered+max(w.unacked-w.readUnacked, 0), w.unacked
		}
		before := q.carried
		q.carried, q.readAt, q.readBytes = (float64(total-q.readBytes)-float64(buffered))/elapsed.Seconds(), now, total
		lasting := mark.Or("carried-rate", q.carried, 0)
		if q.rate < q.nominal() { // on a path that is slower than it says, a stream that was held up arrives all at once
			lasting = min(lasting, before)
		}
		q.best = max(q.best, lasting)
		q.setRate(max(q.rate, lasting))
	}
	if q.trainLeft != 0 && now >= q.trainAt {
		q.timeTrain(now, trainTimeout)
	}
	if q.medium.Crowded() && q.medium.Wait() > 0 && q.trains < leastTrains {
		q.setRate(max(q.rate, q.nominal()))
	}
	stuck := q.delays.Fresh > time.Second && q.carried < busyShare*q.rate
	if stuck && now >= q.measuredAt+busyFor || q.rate < q.nominal() && now >= q.measuredAt+slowFor {
		q.best, q.quickest, q.trains, q.confirmed, q.measuredAt, q.putOffAt = 0, 0, 0, false, now, 0
	}
	if now < q.trainAt || !q.wantsTrain() || mark.Off("trains") {
		return
	}
	links := sound & idle
	if links == 0 && (now >= q.measuredAt+idleWait || q.confirmed || q.trains >= leastTrains) { // a radio that is too slow never catches up
		links = sound
	}
	if links == 0 {
		return
	}
	if q.starved && mark.On("starved-gauge") {
		if q.putOffAt = cmp.Or(q.putOffAt, now); now < q.putOffAt+cpuWait {
			return
		}
	}
	for q.trainSlot = (q.trainSlot + 1) % link.MaxSlots; !links.Has(q.trainSlot); {
		q.trainSlot = (q.trainSlot + 1) % link.MaxSlots
	}
	q.sendTrain(now, q.trainSlot)
}

func (q *Queue) wantsTrain() bool {
	busy := q.carried > busyShare*q.rate
	switch {
	case q.trains >= mark.Or("later-trains", mostTrains, firstTrains), q.medium.Wait() > 0, q.medium.Crowded() && q.rate >= q.nominal():
		return false
	case !q.confirmed: // a rate that one lost train has brought down makes any traffic seem busy
		return !busy || q.trains >= leastTrains || q.trains > 0 && q.rate < q.nominal()
	}
	// It may be faster still, if its word has already proved too low. That matters most once it seems half full.
	return q.Airtime(mostTrainBytes) > 2*surestTime && mark.On("faster-trains") && (q.trains < leastTrains || q.rate > q.nominal() && mark.On("timed-again"))
}

var padding = [wire.MaxRecordBytes]byte{byte(wire.FlowPadding)}

func (q *Queue) sendTrain(now time.Duration, slot link.Slot) {
	o := &q.outlets[slot]
	rate := cmp.Or(q.trainRate, q.rate)
	rate = min(rate, headroom*cmp.Or(o.peerRate, rate), headroom*cmp.Or(o.pathRate, rate))
	q.trainLeft, q.trainAt = now, now+max(o.window.leastTrip, o.window.grownTrip)+trainTimeout
	q.trainBytes = int(min(max(rate*trainTime.Seconds(), leastTrainBytes), mostTrainBytes))
	if q.probe(now, slot, false); o.unsent() > 0 { // there is none for a neighbour that has stopped answering
		q.emit(now, slot)
	}
	for left := q.trainBytes; left > 0; left -= len(padding) {
		*o.buffer() = wire.AppendRecord(*o.buffer(), wire.TypeFlow, padding[:min(left, len(padding))])
	}
	o.window.unacked, o.window.unprobed = o.window.unacked+q.trainBytes, o.window.unprobed+q.trainBytes
	q.probe(now, slot, true)
	q.unsent.Put(slot, true)
}

// timeTrain takes the time that a train added to its link's round trip.
func (q *Queue) timeTrain(now, took time.Duration) {
	// The last frame takes its airtime twice, once at each end.
	theirs := float64(min(q.trainBytes, q.frameBytes())) / cmp.Or(q.PeerRate(q.trainSlot), q.rate)
	rate := min(float64(q.trainBytes)/max(took.Seconds()-theirs, took.Seconds()/2), q.nominal())
	twice := min(max(q.trainBytes-q.frameBytes(), 0), q.frameBytes()) / 2 // beyond the nominal rate, the neighbour's word is no guide
	rate = max(rate, float64(q.trainBytes+twice)/max(took, surestTime).Seconds())
	q.trainLeft, q.trainAt = 0, now+trainSpacing
	if q.medium.Crowded() {
		q.trainAt += 64 * took
		if q.quickest = max(rate, q.quickest); q.medium.Wait() > 0 || headroom*q.quickest >= q.nominal() {
			q.trainRate = min(headroom*q.quickest, q.nominal())
			q.setRate(max(q.rate, q.nominal()))
			return
		}
	}
	if q.trains++; (q.trains >= firstTrains || q.confirmed && q.trains >= leastTrains) && rate < 2*q.rate {
		q.trainAt += time.Duration(float64(q.Airtime(q.trainBytes)) / laterShare)
	}
	q.best, q.quickest = max(q.best, min(rate, q.quickest)), max(rate, q.quickest)
	q.trainRate = min(headroom*q.quickest, q.nominal())
	switch q.confirmed = q.best >= confirmingShare*q.nominal(); {
	case q.confirmed:
		q.setRate(max(q.best, q.nominal()))
		q.trainRate = lookAhead * q.rate
	case q.trains >= leastTrains:
		q.setRate(q.best)
	default: // a radio that is far too slow must not be flooded meanwhile
		q.setRate(max(q.best, q.trainRate))
	}
}

// SetStarved says that the node is short of CPU, so that a train would time the wait for that; journal/design/drill.md.
func (q *Queue) SetStarved(starved bool) { q.starved = starved }

// Received counts a frame that the radio has brought.
func (q *Queue) Received(bytes int) {
	q.bytesReceived += uint64(bytes)
	q.medium.Carried(bytes)
}

// BytesReceived is the sum of those.
func (q *Queue) BytesReceived() uint64 { return q.bytesReceived }

// BytesSent is that of the frames that the radio has been given.
func (q *Queue) BytesSent() uint64 { return q.bytesSent }
