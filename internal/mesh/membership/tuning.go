package membership

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/tree"
)

// Every tunable value of membership is here. A scenario's name says where one was measured, and
// journal/design/link-planner.md has the figures. The others follow from their neighbours, as each comment says.

// Values of phones, in points. A point is a second of another piece's waiting.
const (
	starvedValue  = 96 // pays for three dials at once, since any may fail or find another liar
	rootValue     = 44 // pays for two
	joinValue     = 24 // beats loopWorth, so that a full phone calls at once; one-pair
	strangerValue = 16 // a caller that is not known to be apart may cost a spare link, and no other

	callerBonus  = 20 // makes a caller from another piece worth a bridge
	newsBonus    = 6  // about half of a round; hub
	stuckBonus   = 10 // a full phone cannot call, so the node cuts a bridge for it after 8 s; random trees
	hubCallBonus = 8  // so that two hubs do so at once; rooftops
	hubBonus     = 20 // longer than a round, so that a link between hubs stays; rooftops
	sizeBonus    = 2  // for each doubling of a piece from 8 phones to 64
	nearFirst    = 3  // times the appeal of a signal, for a slow radio on the move; phone-village
	largeFirst   = 2  // times that, for a first link, so that it outweighs roomCosts; bluetooth-boats
)

// linkValues is the value of one more link, by how many the node has. The first three beat any margin. Each link
// after the fifth costs announcements and adds little (journal/design/link-choice.md).
var linkValues = [...]float64{64, 48, 34, 7, 6}

// Short cuts. A node with tallHeight hops below it takes one of about a hop (journal/design/link-choice.md).
const (
	hopValue                    = 2 // for each hop gained
	trunkCutValue, mostCutValue = 14, 24
	// The spine and its strands are a few phones in a hundred, and can pay for a swap at both ends (journal/design/spine.md).
	spineValue         = 26
	tallHeight         = 4
	tallGain, leafGain = tree.Hop * 3 / 4, 5 * tree.Hop
)

// A named peer may have a free slot or a spare link's, whatever the mesh's queues, since it may be the way round them.
// Its own link then outlasts any caller that is not from another piece (journal/design/paths.md).
const namedValue, namedWorth = 40, strangerValue + 1

// Links in thin places, by the neighbours that the two ends share (journal/design/thin-places.md). A link is
// worth more than any that may be closed for one of its kind, so two phones do not keep taking each other's slot.
var tiePoints = [...]struct{ value, worth float64 }{{33, 10}, {20, 4}}

// Worths of links, and other costs, in points.
const (
	vainWorth   = 8  // a dial to a phone that has gone, which only a first link may replace; phone-village
	silentWorth = 17 // it may yet speak, so it goes after any spare link
	loopWorth   = 18 // the tree has to be mended
	bridgeWorth = 40 // a piece has to wait
	firstCut    = 8  // more while the node is no hub, for the waiter to find another way in; leipzig
	feedBonus   = 12 // more in a crowd for a tree link that brings messages; hostile lure
	sunkWorth   = 20 // what a dial gains over its usual time; hub
	// A hub's bridge is worth more for each second of round trip beyond its quickest slot's: two dials of five, and
	// two turns. Less than a tripStep is noise (journal/bugs/hub-starves-distant-neighbour.md).
	tripWorth, tripStep = 2 * (5 + turnTrips), 100 * time.Millisecond

	swapCost     = 4  // of closing a sound link for anything but another piece; town
	busyCost     = 8  // of a link that is only for safety, for each second of queue in the mesh, up to two; slow gateways
	fullAirCost  = 50 // of the longest link where air is scarcest; quarter-air
	childCost    = 2  // of each child that a phone has, where radios are slow; phone-town
	missedCost   = 6  // of each scan that a phone was not in, where radios are slow, so that it outweighs childCost; phone-village
	lotCost      = 5  // at most, which is less; phone-return
	underWayCost = 96 // of own dials in all slots, so that half stay open to callers; blackout
)

// roomCosts is by the wire.Room of the phone. To make it evict costs more than a fourth link gains.
var roomCosts = [...]float64{8, 8, 1, 0}

// The dial budget, in points.
const (
	spentFor  = 2 * time.Minute // its memory; ten saved few dials, and was slower in a village in motion
	mostSpent = 32              // so that no join waits more than about 10 s
	// In a crowd a join costs more, and its claim starts small, which holds liars to one dial in 9 s; hostile foreign.
	crowdJoinPrice, crowdClaim = 3, 4
	// welcomeEvery is how often a spare link goes to a caller although the budget is spent; hostile usurp-quit.
	welcomeEvery = 3 * time.Second
	// yieldFor costs a phone that is short of links, where all slots are taken, about six dials an hour.
	yieldFor = 10 * time.Minute
	// mostSpentAlone is the spending beyond which a node with no links dials for nothing, or an outage would use up the budget.
	mostSpentAlone = 4
)

const (
	callsEach = 3    // scan, from all the phones that hear another piece; flotillas
	restShare = 0.33 // of its last wait, that a phone rests after a turn; hub

	// The passive view remembers a phone that a scan shows one time in eight.
	leastPassive, memoryScans = 64, 16
	// passiveEach slot is room for the seven dependants that a hub's slot is promised to serve, and some to spare.
	passiveEach = 9
	// A node that knows of densePhones is in a town, where paths are short anyway, and retries cost room (journal/design/bytes.md).
	densePhones = 44
	// crowdPhones is how many phones of its own piece make a node one way in among many (journal/design/strangers.md).
	crowdPhones = 12
	// deafAfter is far longer than a scan takes to show a phone that is in range.
	deafAfter = 10 * time.Second
	// soleRivals is the most phones of other pieces that a hub's dependant hears.
	soleRivals = 2
	// smallPiece is the Beacon.Piece of a few phones that have only just found each other.
	smallPiece = 3

	// A phone is tried this often without a pause, since up to a third of dials fail for no reason.
	quickTries = 8
	// Pauses then double from retryGap, which also spaces dials that a radio refuses at once, to slowRetry.
	retryGap, slowRetry = 200 * time.Millisecond, 20 * time.Second
	// No link is closed for a phone that a dial has not got through to, for a time that doubles, up to slowRetry.
	walledFor, walledDoublings = 10 * time.Second, 1
	walledLead                 = 2               // over the phones that have answered, from which the others are taken to be walled too
	mostFavours                = 8               // failed dials, which outlast the scans that remember a phone that is off
	linkedLead                 = 5 * time.Minute // in the order of tries, for one that has got links: a round of all that the node can remember
	dialTimeout                = time.Minute     // Nearby Connections gives up after 30 s
	banFor, maxBans            = time.Minute, 32
	maxClosed                  = 5                // shown in the status
	proofWait                  = 10 * time.Second // three of the longest round trips

	// A turn ends after longestTurn and turnTrips round trips, even with more to exchange (journal/design/merging.md).
	longestTurn, turnTrips = 3500 * time.Millisecond, 8
	levelFor               = 10 * time.Minute // costs an idle dependant about ten dials an hour
	dueFor                 = 15 * time.Second // outlasts another phone's turn that joins the two pieces, and the beacons' lag
	hubFor                 = 30 * time.Second // the longest round that can keep the promise

	// A link's measure is what it has brought in about broughtFor. Each message that it withholds, of at most
	// mostUnserved at a time, takes off unservedCost, and under leastBrought it is useless.
	broughtFor                               = 4 * time.Second
	unservedCost, mostUnserved, leastBrought = 0.5, 32, -4
	// bringsShare is the share of what all links bring that earns one the node's patience.
	bringsShare = 1.0 / 8

	// A node is starved when nothing has come for stallAfter, leastSigns beacons say that something should have, and
	// signsWait has let it arrive. A new link has trialFor to bring it (journal/design/strangers.md).
	stallAfter, leastSigns = 600 * time.Millisecond, 3
	signsWait, trialFor    = 400 * time.Millisecond, 700 * time.Millisecond
	lineTrialFor           = 30 * time.Second // a slow line has to be measured and searched first
	// It waits starveIntervals of upkeep more. A scarce medium makes messages late for everyone, and dials would keep it full.
	starveIntervals = 5
	// gapFor is longer than a break takes to mend, and leaves a message time for a few dials.
	gapFor = 10 * time.Second
	// latestKeys of each kind cover a beacon's lag at 400 messages a second.
	latestKeys = 2048
	freshFor   = 30 * time.Second // the promise

	// A node refreshes its beacon every beaconEvery, and a phone may air it up to beaconLag late.
	beaconEvery, beaconLag = 2 * time.Second, 6 * time.Second
	// Android allows five scan starts in 30 s. A filter is set at most once in filterEvery, and scans stay open for
	// openFor in each such period and after each dial.
	filterEvery, openFor = 15100 * time.Millisecond, 4 * time.Second

	// Readings of a signal fade over signalFor, in which a boat goes about as far as a short link.
	signalFor = 8 * time.Second

	// A phone whose link has broken within about restlessFor is taken to be moving, and keeps its scans open.
	restlessFor = 30 * time.Second
)
