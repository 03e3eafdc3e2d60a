package gateway

// These numbers were fitted together, on simulated ground of many kinds. They decide how soon messages cross,
// and never whether they do. Gateways need not agree on them. journal/design/gateway.md has the method.

// Holding back, in turns.
const (
	holdNear     = 3.1  // when the heir is a neighbour, whose packet will end the hold
	holdFar      = 2.3  // when it is not
	holdFarBusy  = 1.4  // how many times as long on a busy channel
	holdOwn      = 1.7  // before taking a turn back
	bargeAfter   = 33.0 // of being shut out, after which a hold may be broken
	bargeChance  = 0.17 // that it is, at each packet
	busyFor      = 13.0 // in which busyness fades
	moreFor      = 11.0 // for which a neighbour's word that it has more stands
	pollEvery    = 10.0 // of a run of packets
	pollEveryLow = 3.4  // the same, for what can wait
	earlySlots   = 1.3  // by which a packet is handed over before the last has probably ended
)

// Contending. The mean wait is window turns for a gain of one, in the usual surroundings.
const (
	window             = 88.0
	longestWindow      = 77.0
	windowByGain       = 1.9   // the power of the gain by which it shrinks
	windowByWeight     = 0.41  // the same of the weight
	windowByNeighbours = 1.2   // the power of their number by which it grows
	busyWindow         = 11.0  // turns that are added on a busy channel
	freshWindow        = 0.086 // what is left of it for a piece that has never been sent
	openWindow         = 0.44  // after a packet that named no heir
	newsWindow         = 0.63  // after one that brought a piece
	repeatWindow       = 2.3   // for a piece that this gateway has sent before
	soleWindow         = 0.46  // for one that a neighbour can get from no other
	windowByRest       = 0.4   // the power by which it shrinks as the gateway stays silent
	windowByOffers     = 0.17  // the power of their number by which it grows
)

// Choosing a packet.
const (
	leastGain        = 0.32 // that is worth a packet
	leastGainBusy    = 1.7  // how many times as much on a busy channel
	leastGainInvited = 0.64 // the same for an heir
	leastNeed        = 0.15 // of some one neighbour, so that slight doubts about a crowd do not add up to that
	leastSole        = 0.84 // or else one neighbour must depend on it this much
	exposedRisk      = 0.44 // that each hidden sender spoils a reception on a busy channel
	invitedRisk      = 0.32 // the same for an heir
	mixRisk          = 0.75 // what a piece loses at a neighbour that lacks another of the mixture
	trust            = 0.22 // in a better placed gateway
	trustFor         = 9.7  // turns in which that fades
	betterBy         = 0.13 // how much more that one must reach
	agedAfter        = 65.0 // turns of waiting that double a piece's weight
	agePower         = 2.0
	nearWeight       = 3.3 // of a piece that every neighbour lacks
	farWeight        = 2.1 // of one that all beyond them lack
	fragmentWeight   = 1.3 // since its message waits for all of them
)

// Choosing an heir.
const (
	leastPromise    = 0.78
	heirExposedRisk = 0.13
	ownPromise      = 0.89 // as against a neighbour's
	unknownPromise  = 2.4  // of each piece that it has and this gateway lacks
	unknownAfter    = 8.8  // turns of its silence, at which that counts in full
	unansweredShare = 0.26
	heirByQuality   = 2.7
	heirByEdge      = 1.7
	silentHeir      = 2.9 // for one that has been silent for silentFor turns
	silentFor       = 30.0
	fedHeir         = 1.4  // for one that the packet brings news
	hiddenHeir      = 0.89 // for each of its neighbours that will not hear the packet
)

// Beliefs.
const (
	mixDelay          = 0.19  // the share of a mixture that a second lacking piece keeps shut
	surestAdmitted    = 0.8   // lack, before a filter is weighed
	unansweredPackets = 0.5   // lost, that an unused turn counts as
	manyDenied        = 2.5   // in a survey, from which they are left to its heir
	oldDenied         = 100.0 // turns of age, from which a piece is
	leaveFor          = 34.0  // turns
)

// Digests. Spans are in turns.
const (
	usualSpan      = 15.0
	usualBitsEach  = 3.2
	askingSpan     = 110.0
	askingBitsEach = 4.9
	movingFor      = 32.0 // for which a piece that has moved is kept within the span
)

// Asking, in turns.
const (
	askAfter      = 10.0
	calmAsk       = 0.55 // what is left of the wait on a calm channel
	askAfterWork  = 9.8  // more, while a neighbour that is ahead has more to send
	askAgainAfter = 2.9
	askByRivalry  = 1.1  // the power of that by which all three grow
	askGap        = 0.41 // after a hold
	askWindow     = 6.1
	askWindowBusy = 3.6 // how many times more on a busy channel
	surveyEvery   = 120.0
	catchUpShare  = 0.45 // of that, while it catches up
)

// Telling.
const (
	tellAfter     = 12.0 // turns, for a doubt of one
	calmTell      = 0.6  // what is left of that on a calm channel
	tellByRivalry = 1.2
	leastDoubt    = 0.044
	mostDoubt     = 0.14 // of any one piece, since more is met by sending it
	othersDoubt   = 0.14 // what a piece counts for that this gateway has not sent
)
