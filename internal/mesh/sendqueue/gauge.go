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
	bytesElsewhere           uint64 // those of both that went by other media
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

func (g *gauge) bytesIn(d time.Duration) int { return int(min(g.rate*d.Seconds(), mostWindow)) }

func (q *Queue) nominal() float64 { return max(float64(q.limits.Medium(q.main).BitsPerSecond)/8, 1) }

func (q *Queue) setRate(rate float64) {
	if rate != q.rate {
		q.rate = rate
		q.resize()
		for slot := range q.outlets {
			if !q.elsewhere.Has(link.Slot(slot)) {
				q.outlets[slot].path.Ceiling = rate
			}
		}
	}
}

// Gauge goes on measuring the rate. It may send a train on one of the sound links, for choice one that is idle.
func (q *Queue) Gauge(now time.Duration, sound, idle link.Set) {
	q.reviewMedia(now)
	if elapsed := now - q.readAt; elapsed >= max(carriedOver, q.Airtime(radio.QueueBytes)) {
		total, buffered := q.RadioBytes(), 0
		for i := range q.outlets { // what has only gone into a buffer does not count
			if q.elsewhere.Has(link.Slot(i)) {
				continue
			}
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
	if stuck && now >= q.measuredAt+busyFor || q.rate < q.nominal() && now >= q.measuredAt+slowFor && !q.idleLines() {
		q.measureAfresh(now)
	}
	if now < q.trainAt || !q.wantsTrain() || mark.Off("trains") {
		return
	}
	sound = q.fitForTrains(sound)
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

func (g *gauge) measureAfresh(now time.Duration) {
	g.best, g.quickest, g.trains, g.confirmed, g.measuredAt, g.putOffAt = 0, 0, 0, false, now, 0
}

// idleLines reports whether all the node's links are lines, and carry too little for its rate to matter.
func (q *Queue) idleLines() bool {
	return q.carried < busyShare/8*q.rate && q.linked != 0 && q.linked.Where(func(s link.Slot) bool { return !q.Path(s).Line() }) == 0
}

// fitForTrains is those of some links that can show the radio's rate. A line can only if the node has no other.
func (q *Queue) fitForTrains(links link.Set) link.Set {
	links &^= q.elsewhere
	if q.rate >= q.nominal() { // the rounds at either end would pass for a slower radio
		links = links.Where(func(s link.Slot) bool { return q.leeway(s) != roundsTrip })
	}
	wide := links.Where(func(s link.Slot) bool { return !q.Path(s).Line() })
	return cmp.Or(wide, links).Where(func(s link.Slot) bool { return !q.Path(s).Surveying() })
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
	rate = min(rate, headroom*cmp.Or(o.path.Claimed, rate))
	if o.path.Narrow() {
		rate = min(rate, headroom*o.path.Rate())
	}
	q.trainLeft, q.trainAt = now, now+o.path.Trips.Unloaded()+trainTimeout
	q.trainBytes = int(min(max(rate*trainTime.Seconds(), leastTrainBytes), mostTrainBytes))
	if o.path.Untried() && q.trains == 0 {
		q.trainBytes = min(q.trainBytes, leastWindow)
	}
	if q.probe(now, slot, false); o.unsent() > 0 { // there is none for a neighbour that has stopped answering
		q.emit(now, slot)
	}
	q.pad(slot, q.trainBytes)
	q.probe(now, slot, true)
	q.unsent.Put(slot, true)
}

func (q *Queue) pad(slot link.Slot, bytes int) {
	o := &q.outlets[slot]
	for left := bytes; left > 0; left -= len(padding) {
		*o.buffer() = wire.AppendRecord(*o.buffer(), wire.TypeFlow, padding[:min(left, len(padding))])
	}
	o.window.unacked, o.window.unprobed = o.window.unacked+bytes, o.window.unprobed+bytes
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
	if q.trains >= leastTrains && q.Path(q.trainSlot).Agrees(q.best) { // so no busy neighbour has spoiled them
		q.trains = mostTrains
	}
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

// SurveyRadio takes the radio's rate from surveys of some links, whose other ends are all far faster. Those ends' own
// trains fill such a radio just as it times itself, and it may then take a queue for the round trip.
func (q *Queue) SurveyRadio(now time.Duration, links link.Set) {
	var found float64
	for slot := range (links &^ q.elsewhere).All() {
		q.Doubt(now, slot)
		found = max(found, q.Path(slot).Found())
	}
	if found > 0 {
		q.best, q.trains, q.measuredAt = max(found, q.carried), mostTrains, now
		q.setRate(q.best)
	}
}

// Timing reports whether a train or a survey is under way.
func (q *Queue) Timing() bool {
	return q.trainLeft != 0 || q.linked.Where(func(s link.Slot) bool { return q.Path(s).Surveying() }) != 0
}

// SetStarved says that the node is short of CPU, so that a train would time the wait for that; journal/design/drill.md.
func (q *Queue) SetStarved(starved bool) { q.starved = starved }

// Starved is what was last set.
func (q *Queue) Starved() bool { return q.starved }

// Received counts a frame that the radio has brought.
func (q *Queue) Received(slot link.Slot, bytes int) {
	q.bytesReceived += uint64(bytes)
	q.countFrame(slot, bytes)
}

func (q *Queue) countFrame(slot link.Slot, bytes int) {
	if q.elsewhere.Has(slot) {
		q.bytesElsewhere += uint64(bytes)
	} else {
		q.medium.Carried(bytes)
	}
}

// RadioBytes is all that the main medium has sent and brought.
func (q *Queue) RadioBytes() uint64 { return q.bytesSent + q.bytesReceived - q.bytesElsewhere }

// BytesReceived is the sum of the frames that the radio has brought.
func (q *Queue) BytesReceived() uint64 { return q.bytesReceived }

// BytesSent is that of the frames that the radio has been given.
func (q *Queue) BytesSent() uint64 { return q.bytesSent }
