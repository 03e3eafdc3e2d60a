package gateway

// These numbers were fitted together, on simulated ground of many kinds. They decide how soon messages cross,
// and never whether they do. Gateways need not agree on them. journal/design/gateway.md has the method.

// Holding back, in turns.
const (
	holdNear     = 3.7  // when the heir is a neighbour, whose packet will end the hold
	holdFar      = 2.0  // when it is not
	holdOwn      = 1.8  // before taking a turn back
	bargeAfter   = 39.0 // of being shut out, after which a hold may be broken
	bargeChance  = 0.2  // that it is, at each packet
	busyFor      = 11.0 // in which busyness fades
	moreFor      = 10.0 // for which a neighbour's word that it has more stands
	pollEvery    = 14.0 // of a run of packets
	pollEveryLow = 4.0  // the same, for what can wait
	earlySlots   = 0.89 // by which a packet is handed over before the last has probably ended
)

// Contending. The mean wait is window turns for a gain of one, in the usual surroundings.
const (
	window             = 24.0
	longestWindow      = 40.0
	windowByGain       = 2.2   // the power of the gain by which it shrinks
	windowByWeight     = 0.43  // the same of the weight
	windowByNeighbours = 0.96  // the power of their number by which it grows
	busyWindow         = 3.5   // turns that are added on a busy channel
	freshWindow        = 0.084 // what is left of it for a piece that has never been sent
)

// Choosing a packet.
const (
	leastGain   = 0.53 // that is worth a packet
	leastSole   = 0.91 // or else one neighbour must depend on it this much
	exposedRisk = 0.4  // that each hidden sender spoils a reception on a busy channel
	mixRisk     = 0.83 // what a piece loses at a neighbour that lacks another of the mixture
	trust       = 0.28 // in a better placed gateway
	trustFor    = 7.1  // turns in which that fades
	betterBy    = 0.15 // how much more that one must reach
	agedAfter   = 98.0 // turns of waiting that double a piece's weight
	agePower    = 1.9
)

// Choosing an heir.
const (
	leastPromise    = 0.61
	heirExposedRisk = 0.12
	ownPromise      = 0.86 // as against a neighbour's
	unknownPromise  = 1.2  // of each piece that it has and this gateway lacks
	unknownAfter    = 15.0 // turns of its silence, at which that counts in full
	moreBonus       = 1.1
	unansweredShare = 0.34
	heirByQuality   = 2.4
	heirByEdge      = 1.5
)

// Beliefs.
const (
	mixDelay          = 0.27  // the share of a mixture that a second lacking piece keeps shut
	unansweredPackets = 0.42  // lost, that an unused turn counts as
	manyDenied        = 2.5   // in a survey, from which they are left to its heir
	oldDenied         = 140.0 // turns of age, from which a piece is
	leaveFor          = 30.0  // turns
)

// Digests. Spans are in turns.
const (
	usualSpan      = 14.0
	usualBitsEach  = 2.8
	askingSpan     = 120.0
	askingBitsEach = 6.9
	movingFor      = 35.0 // for which a piece that has moved is kept within the span
)

// Asking, in turns.
const (
	askAfter      = 11.0
	askAfterWork  = 9.8 // more, while a neighbour that is ahead has more to send
	askAgainAfter = 2.5
	askByRivalry  = 0.74 // the power of that by which all three grow
	askGap        = 0.46 // after a hold
	askWindow     = 5.3
	askWindowBusy = 2.9 // how many times more on a busy channel
	surveyEvery   = 120.0
	catchUpShare  = 0.47 // of that, while it catches up
)

// Telling.
const (
	tellAfter     = 15.0 // turns, for a doubt of one
	tellByRivalry = 0.81
	leastDoubt    = 0.082
	mostDoubt     = 0.15 // of any one piece, since more is met by sending it
	othersDoubt   = 0.11 // what a piece counts for that this gateway has not sent
)
