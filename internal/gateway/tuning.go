package gateway

// These numbers were fitted together, on simulated ground of many kinds. They decide how soon messages cross,
// and never whether they do. Gateways need not agree on them. journal/design/gateway.md has the method.

// Holding back, in turns.
const (
	holdNear     = 3.3  // when the heir is a neighbour, whose packet will end the hold
	holdFar      = 1.7  // when it is not
	holdOwn      = 1.6  // before taking a turn back
	bargeAfter   = 39.0 // of being shut out, after which a hold may be broken
	bargeChance  = 0.2  // that it is, at each packet
	busyFor      = 9.0  // in which busyness fades
	moreFor      = 9.8  // for which a neighbour's word that it has more stands
	pollEvery    = 16.0 // of a run of packets
	pollEveryLow = 4.0  // the same, for what can wait
	earlySlots   = 0.89 // by which a packet is handed over before the last has probably ended
)

// Contending. The mean wait is window turns for a gain of one, in the usual surroundings.
const (
	window             = 19.0
	longestWindow      = 40.0
	windowByGain       = 2.4  // the power of the gain by which it shrinks
	windowByWeight     = 0.62 // the same of the weight
	windowByNeighbours = 1.1  // the power of their number by which it grows
	busyWindow         = 3.0  // turns that are added on a busy channel
	freshWindow        = 0.09 // what is left of it for a piece that has never been sent
)

// Choosing a packet.
const (
	leastGain   = 0.55 // that is worth a packet
	leastSole   = 0.88 // or else one neighbour must depend on it this much
	exposedRisk = 0.33 // that each hidden sender spoils a reception on a busy channel
	mixRisk     = 0.83 // what a piece loses at a neighbour that lacks another of the mixture
	trust       = 0.22 // in a better placed gateway
	trustFor    = 5.6  // turns in which that fades
	betterBy    = 0.15 // how much more that one must reach
	agedAfter   = 95.0 // turns of waiting that double a piece's weight
	agePower    = 1.9
	historyWait = 54.0 // turns that history is taken to have waited when it is asked for
)

// Choosing an heir.
const (
	leastPromise    = 0.61
	heirExposedRisk = 0.1
	ownPromise      = 0.87 // as against a neighbour's
	unknownPromise  = 1.2  // of each piece that it has and this gateway lacks
	unknownAfter    = 15.0 // turns of its silence, at which that counts in full
	moreBonus       = 1.1
	unansweredShare = 0.33
	heirByQuality   = 2.5
	heirByEdge      = 1.9
)

// Beliefs.
const (
	arrivalBias       = 1.0   // since qualities are measured among collisions
	mixDelay          = 0.31  // the share of a mixture that a second lacking piece keeps shut
	unansweredPackets = 0.42  // lost, that an unused turn counts as
	manyDenied        = 2.5   // in a survey, from which they are left to its heir
	oldDenied         = 160.0 // turns of age, from which a piece is
	leaveFor          = 26.0  // turns
)

// Digests. Spans are in turns.
const (
	usualSpan      = 14.0
	usualBitsEach  = 3.0
	askingSpan     = 120.0
	askingBitsEach = 7.0
	movingFor      = 35.0 // for which a piece that has moved is kept within the span
)

// Asking, in turns.
const (
	askAfter      = 8.2
	askAfterWork  = 8.4 // more, while a neighbour that is ahead has more to send
	askAgainAfter = 2.5
	askByRivalry  = 0.77 // the power of that by which all three grow
	askGap        = 0.35 // after a hold
	askWindow     = 4.1
	askWindowBusy = 2.4 // how many times more on a busy channel
	surveyEvery   = 110.0
	catchUpShare  = 0.45 // of that, while it catches up
)

// Telling.
const (
	tellAfter     = 15.0 // turns, for a doubt of one
	tellByRivalry = 0.79
	leastDoubt    = 0.085
	mostDoubt     = 0.15 // of any one piece, since more is met by sending it
	othersDoubt   = 0.11 // what a piece counts for that this gateway has not sent
)
