package gateway

// These numbers were fitted together, on simulated ground of many kinds. They decide how soon messages cross,
// and never whether they do. Gateways need not agree on them. journal/design/gateway.md has the method.

// Holding back, in turns.
const (
	holdNear         = 2.9  // when the heir is a neighbour, whose packet will end the hold
	holdFar          = 1.25 // when it is not
	holdFarBusy      = 1.5  // how many times as long on a busy channel
	holdFarHidden    = 2.2  // the same if all the sender's other neighbours are hidden
	holdOwn          = 2.3  // before taking a turn back
	holdOwnByRivalry = 0.15 // the power of that by which it grows
	yieldFor         = 0.26 // when a neighbour has a turn too, lest both begin in one slot
	bargeAfter       = 50.0 // of being shut out, after which a hold may be broken
	bargeChance      = 0.16 // that it is, at each packet
	busyFor          = 20.0 // in which busyness fades
	moreFor          = 15.0 // for which a neighbour's word that it has more stands
	pollEvery        = 14.0 // of a run of packets
	pollEveryLow     = 3.4  // the same, for what can wait
	earlySlots       = 1.3  // by which a packet is handed over before the last has probably ended
)

// Contending. The mean wait is window turns for a gain of one, in the usual surroundings.
const (
	window             = 100.0
	longestWindow      = 87.0
	windowByGain       = 1.9  // the power of the gain by which it shrinks
	windowByWeight     = 0.44 // the same of the weight
	windowByNeighbours = 1.4  // the power of their number by which it grows
	busyWindow         = 9.9  // turns that are added on a busy channel
	freshWindow        = 0.13 // what is left of it for a piece that has never been sent
	openWindow         = 0.46 // after a packet that named no heir
	newsWindow         = 0.76 // after one that brought a piece
	repeatWindow       = 2.7  // for a piece that this gateway has sent before
	soleWindow         = 0.69 // for one that a neighbour can get from no other
	windowByRest       = 0.52 // the power by which it shrinks as the gateway stays silent
	windowByOffers     = 0.13 // the power of their number by which it grows
)

// Choosing a packet.
const (
	leastGain        = 0.52   // that is worth a packet
	leastGainBusy    = 1.1    // how many times as much on a busy channel
	leastGainInvited = 0.6    // the same for an heir
	leastGainBehind  = 1.7    // the same while every neighbour is ahead
	doubtNeed        = 0.39   // what a slight doubt counts for, of its odds
	leastNeed        = 0.15   // of some one neighbour, so that slight doubts about a crowd do not add up to that
	leastSole        = 0.88   // or else one neighbour must depend on it this much
	exposedRisk      = 0.58   // that each hidden sender spoils a reception on a busy channel
	invitedRisk      = 0.4    // the same for an heir
	beyondGain       = 0.2    // what a neighbour counts for more, for each beyond it that waits too
	mixRisk          = 0.77   // what a piece loses at a neighbour that lacks another of the mixture
	leastExtra       = 0.013  // that is worth a place in a mixture
	leastAdded       = 0.0041 // to the mixture's worth
	trust            = 0.31   // in a better placed gateway
	trustFor         = 12.0   // turns in which that fades
	betterBy         = 0.16   // how much more that one must reach
	agedAfter        = 46.0   // turns of waiting that double a piece's weight
	agePower         = 2.4
	awayDiscount     = 0.5 // of the time for which those that lack it were down
	nearWeight       = 3.0 // of a piece that every neighbour lacks
	farWeight        = 1.5 // of one that all beyond them lack
	fragmentWeight   = 1.3 // since its message waits for all of them
)

// Choosing an heir.
const (
	leastPromise    = 0.92
	heirExposedRisk = 0.14
	ownPromise      = 0.71 // as against a neighbour's
	unknownPromise  = 2.5  // of each piece that it has and this gateway lacks
	unknownAfter    = 5.3  // turns of its silence, at which that counts in full
	unansweredShare = 0.17
	heirByQuality   = 4.0
	heirByEdge      = 1.5
	silentHeir      = 4.5 // for one that has been silent for silentFor turns
	silentFor       = 21.0
	fedHeir         = 1.9  // for one that the packet brings news
	hiddenHeir      = 0.74 // for each of its neighbours that will not hear the packet
)

// Beliefs.
const (
	mixDelay          = 0.13  // the share of a mixture that a second lacking piece keeps shut
	restedLack        = 0.24  // what is left of a lack beyond a neighbour that has no more to send
	beyondLack        = 0.5   // the chance that those beyond a neighbour share a lack that was not expected of it
	surestAdmitted    = 0.86  // lack, before a filter is weighed
	unansweredPackets = 0.62  // lost, that an unused turn counts as
	manyDenied        = 2.5   // in a survey, from which they are left to its heir
	oldDenied         = 100.0 // turns of age, from which a piece is
	leaveFor          = 20.0  // turns
)

// Digests. Spans are in turns.
const (
	usualSpan      = 20.0
	usualBitsEach  = 3.0
	askingSpan     = 120.0
	askingBitsEach = 5.3
	movingFor      = 42.0 // for which a piece that has moved is kept within the span
)

// Asking, in turns.
const (
	askAfter        = 8.5
	calmAsk         = 0.66 // what is left of the wait on a calm channel
	askAfterWork    = 10.0 // more, while a neighbour that is ahead has more to send
	askAgainAfter   = 2.2
	askByRivalry    = 1.3  // the power of that by which all three grow
	askByNeighbours = 1.6  // the same of the number of neighbours, since nobody else speaks for those at the edge
	oldLackAsk      = 0.48 // what is left of the wait if it lacks a piece of 100 turns ago
	askGap          = 0.66 // after a hold
	askWindow       = 5.8
	silentAsk       = 0.41 // what is left of that after 40 turns of its own silence
	askWindowBusy   = 3.8  // how many times more on a busy channel
	surveyEvery     = 130.0
	catchUpShare    = 0.25 // of that, while it catches up
)

// Telling.
const (
	tellAfter     = 12.0 // turns, for a doubt of one
	calmTell      = 0.61 // what is left of that on a calm channel
	tellByRivalry = 0.75
	leastDoubt    = 0.037
	mostDoubt     = 0.11 // of any one piece, since more is met by sending it
	othersDoubt   = 0.14 // what a piece counts for that this gateway has not sent
)
