package gateway

// These numbers were fitted together, on simulated ground of many kinds. They decide how soon messages cross,
// and never whether they do. Gateways need not agree on them. journal/design/gateway.md has the method.

// Holding back, in turns.
const (
	holdNear        = 1.3  // when the heir is a neighbour, whose packet will end the hold
	holdFar         = 1.2  // when it is not
	holdFarBusy     = 3.4  // how many times as long on a busy channel
	holdFarHidden   = 3.8  // the same if all the sender's other neighbours are hidden
	holdFarJam      = 1.4  // the same for each packet that is lost for one that is heard
	holdFarNews     = 0.63 // the same after a packet that brought a piece
	holdOwn         = 6.9  // before taking a turn back
	holdOwnByCommon = 0.68 // the power, of the neighbours that it shares with the heir, by which that grows
	yieldFor        = 0.17 // when a neighbour has a turn too, lest both begin in one slot
	bargeAfter      = 50.0 // of being shut out, after which a hold may be broken
	bargeChance     = 0.16 // that it is, at each packet
	busyFor         = 20.0 // in which busyness fades
	moreFor         = 12.0 // for which a neighbour's word that it has more stands
	pollEvery       = 14.0 // of a run of packets
	pollEveryLow    = 3.4  // the same, for what can wait
	earlySlots      = 1.4  // by which a packet is handed over before the last has probably ended
)

// Contending. The mean wait is window turns for a gain of one, in the usual surroundings.
const (
	window             = 170.0
	longestWindow      = 300.0
	windowByGain       = 1.9  // the power of the gain by which it shrinks
	windowByWeight     = 0.4  // the same of the weight
	windowByNeighbours = 1.5  // the power of their number by which it grows
	busyWindow         = 10.0 // turns that are added on a busy channel
	hubWindow          = 12.0 // the same for each hidden gateway past three times its neighbours, as around a hub
	freshWindow        = 0.12 // what is left of it for a piece that has never been sent
	openWindow         = 0.46 // after a packet that named no heir
	leadWindow         = 0.58 // for one that is far ahead of its neighbours
	spentWindow        = 4.9  // for one whose duty is nearly spent
	soleWindow         = 0.46 // for one that a neighbour can get from no other
	windowByRest       = 0.54 // the power by which it shrinks as the gateway stays silent
)

// Choosing a packet.
const (
	leastGain        = 1.1    // that is worth a packet
	leastGainBusy    = 0.47   // how many times as much on a busy channel
	leastGainInvited = 0.44   // the same for an heir
	leastGainOwn     = 0.54   // the same for one that has kept the turn
	leastGainJam     = 2.6    // the same on a busy channel, for each packet that is lost for one that is heard
	leastGainScarce  = 1.7    // the same under the lowest duty
	leastGainSpent   = 2.3    // the same when its duty is nearly spent
	repeatGain       = 0.58   // what a gain counts for if this gateway has sent the piece before
	leastGainBehind  = 2.3    // the same while every neighbour is ahead
	doubtNeed        = 0.59   // what a slight doubt counts for, of its odds
	leastNeed        = 0.25   // of some one neighbour, so that slight doubts about a crowd do not add up to that
	leastSole        = 0.89   // or else one neighbour must depend on it this much
	exposedRisk      = 1.1    // that each hidden sender spoils a reception on a busy channel
	invitedRisk      = 0.52   // the same for an heir
	lastOdds         = 1.7    // what the last sender counts for, whose neighbours are holding back
	oddsByEdge       = 0.73   // the power by which a neighbour counts for more as it has fewer
	beyondGain       = 0.61   // what a neighbour counts for more, for each beyond it that waits too
	mostBeyond       = 3.0    // of those, or all around a hub would think themselves needed at once
	mixRisk          = 0.72   // what a piece loses at a neighbour that lacks another of the mixture
	leastExtra       = 0.0091 // that is worth a place in a mixture
	leastAdded       = 0.0012 // to the mixture's worth
	trust            = 0.38   // in a better placed gateway
	trustFor         = 28.0   // turns in which that fades
	betterBy         = 0.1    // how much more that one must reach
	agedAfter        = 39.0   // turns of waiting that double a piece's weight
	agePower         = 2.1
	awayDiscount     = 0.94 // of the time for which those that lack it were down
	nearWeight       = 2.0  // of a piece that every neighbour lacks
	farWeight        = 0.76 // of one that all beyond them lack
	fragmentWeight   = 1.3  // since its message waits for all of them
)

// Choosing an heir.
const (
	leastPromise    = 1.1
	heirExposedRisk = 0.13
	ownPromise      = 0.33 // as against a neighbour's
	unknownPromise  = 2.1  // of each piece that it has and this gateway lacks
	unknownAfter    = 5.2  // turns of its silence, at which that counts in full
	unansweredShare = 0.086
	heirByQuality   = 5.6
	heirByEdge      = 1.8
	silentHeir      = 3.3 // for one that has been silent for silentFor turns
	silentFor       = 9.7
	fedHeir         = 2.5  // for one that the packet brings news
	hiddenHeir      = 0.77 // for each of its neighbours that will not hear the packet
	spentHeir       = 0.19 // for one whose duty is nearly spent
)

// Beliefs.
const (
	mixDelay          = 0.059 // the share of a mixture that a second lacking piece keeps shut
	restedLack        = 0.26  // what is left of a lack beyond a neighbour that has no more to send
	beyondLack        = 0.45  // the chance that those beyond a neighbour share a lack that was not expected of it
	alikeLack         = 0.46  // the same for another neighbour that hears the same hidden senders
	airedOdds         = 1.1   // how much better a link is than it is told to be
	surestAdmitted    = 0.9   // lack, before a filter is weighed
	unansweredPackets = 0.61  // lost, that an unused turn counts as
	manyDenied        = 2.5   // in a survey, from which they are left to its heir
	oldDenied         = 100.0 // turns of age, from which a piece is
	leaveFor          = 20.0  // turns
)

// Digests. Spans are in turns.
const (
	usualSpan      = 14.0
	usualBitsEach  = 2.9
	askingSpan     = 180.0
	askingBitsEach = 5.0
	movingFor      = 29.0 // for which a piece that has moved is kept within the span
)

// Asking, in turns.
const (
	askAfter          = 7.8
	calmAsk           = 0.17 // what is left of the wait on a calm channel
	askAfterWork      = 24.0 // more, while a neighbour that is ahead has more to send
	askAgainAfter     = 0.94
	askByRivalry      = 0.85 // the power of that by which all three grow
	askByNeighbours   = 1.6  // the same of the number of neighbours, since nobody else speaks for those at the edge
	oldLackAsk        = 0.42 // what is left of the wait if it lacks a piece of 100 turns ago
	leadAsk           = 0.46 // the same if it is far ahead of the one that it asks
	askGap            = 1.0  // after a hold
	askWindow         = 3.0
	silentAsk         = 0.12 // what is left of that after 40 turns of its own silence
	askWindowBusy     = 10.0 // how many times more on a busy channel
	surveyEvery       = 640.0
	catchUpShare      = 0.055 // of that, while it catches up
	surveyByFragments = 1.4   // the power of their number by which both grow
)

// Telling.
const (
	tellAfter     = 12.0 // turns, for a doubt of one
	calmTell      = 0.42 // what is left of that on a calm channel
	spentTell     = 1.7  // how many times as long when its duty is nearly spent
	statusShare   = 0.3  // of a limited duty, for asking and telling
	tellByRivalry = 0.94
	leastDoubt    = 0.015
	mostDoubt     = 0.093 // of any one piece, since more is met by sending it
	othersDoubt   = 0.17  // what a piece counts for that this gateway has not sent
)
