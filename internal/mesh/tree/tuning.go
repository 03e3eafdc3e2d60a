package tree

import "time"

// The tunable values of the tree's shape. Each names the journal entry that measured it, or says what it follows from.

// Parents.
const (
	// stickiness is the least gain for which a node changes its parent; lanes.md tried more.
	stickiness = Hop / 2
	// That doubles each time that a node goes back to its last parent within returnPeriods, up to mostReturns times.
	returnPeriods, mostReturns = 8, 10
	// adriftHops is how far below an orphan nodes are told not to wait for their parents: about a repair's round trips.
	adriftHops = 8
	// A link whose mean round trip is usualTrip times its least costs one Hop. Each tenth more adds a tenth of
	// tripWeight, within these bounds; spine.md.
	usualTrip, tripWeight = 1.25, 0.6 * Hop
	leastExtra, mostExtra = -1, 3
	// That mean is of the last tripMemory adverts, and counts from leastTrips.
	leastTrips, tripMemory = 8, 64
)

// Signals; bytes.md.
const (
	// A subtree of up to thriftHeight goes up to mostAversion farther for a link with few retries. Taller ones lengthen the ways to the spine.
	thriftHeight, mostAversion = 4, 3 * Hop
	// Retries begin to count below strongDBm, which is two fifths of a typical range. An unheard phone is taken to be at two thirds.
	strongDBm, unheardDBm, aversionPerDB = -82, -88, 5
)

// farAversion outweighs the hops and tolls across one network; paths.md.
const farAversion = 16 * Hop

// Scarce air; shape.md.
const (
	// fullFare is what the air of the longest link is worth to one phone.
	// However many share it, it costs trunkFare in a town, where it holds up everybody's frames.
	// On a road a trunk only keeps off the very edge of range, where the rate halves, by edgeFare; backbone.md.
	fullFare, trunkFare, edgeFare = 600 * Hop, 5 * Hop, 0.8 * Hop
	// In a town its phones also share branchFare, by their square root. A branch saves few hops there, and there are many.
	branchFare = 90 * Hop
	// sunkPart of fullFare is no part of a node's distance; backbone.md.
	sunkPart = 0.6
	// backboneSize is the phones below a link of the backbone; backbone.md.
	backboneSize = 100
	// Shared air is spent on a copy whoever sends it, so only a trunk keeps tolls: trunkTolls of them, from trunkSize phones.
	trunkTolls, trunkSize = 0.2, 200
	// Links' waits differ by up to usualWait by chance. Each hopTime more counts as a hop, up to worstJam; jams.md.
	usualWait, hopTime, worstJam = 50 * time.Millisecond, 12 * time.Millisecond, 350 * time.Millisecond
	// A link whose traffic is over safeUse of what it can carry counts as longer, by strainLength times the square
	// of the excess; backbone.md.
	safeUse, strainLength = 0.4, 1.5
	// A link's queue costs queueToll for each second beyond usualQueue, up to worstQueue. That fades over queueMemory; backbone.md.
	queueToll, usualQueue, worstQueue, queueMemory = 40 * Hop, time.Second / 2, 3 * time.Second, 20 * time.Second
	// A change of parent costs duplicates, so a link must be moveLength shorter to be worth one.
	moveLength = 0.024
	// A full medium adds moveToll for each second of Load.Interval, and half of that above moveSize phones.
	moveToll, moveSize = 3 * Hop, 20
	// It also gives a new label labelWaits of those to come by the tree.
	labelWaits = 4
)

// childTolls is the main lane's, by rank; one-tree.md.
var childTolls = [...]uint32{0, 1, 3 * Hop, 10 * Hop, 24 * Hop}

// trunkHeight is the height of subtree from which a node counts as one that long paths run through.
const trunkHeight = 10

// Side lanes; lanes.md.
const (
	// gatherFor is the longest that a neighbour waits for one advert with the heartbeat of every lane.
	gatherFor = 150 * time.Millisecond
	// The average radio carries two copies. Each one more costs copyToll, and the square of the excess a hop.
	meanCopies, copyToll = 2, 2 * Hop
	// Each copy beyond trunkCopies costs trunkToll, where a subtree of longHeight ranks before the child.
	trunkCopies, trunkToll, longHeight = 1.5, 4 * Hop, 20
	// A toll in a side lane is a debt, of which each later hop repays this much. Otherwise distances would add up
	// tolls that were paid long ago, and each change of rank would reshuffle everything downstream.
	repaid = Hop * 3 / 4
)

// The spine; spine.md.
const (
	// The spine stops spineEnd hops short of the leaves, where it fans out.
	spineEnd = 8
	// A second parent takes about one part in spineGain off a hop's time.
	spineGain = 12
	// secondDetour is the most by which the way through a second parent may be longer.
	secondDetour = Hop * 3 / 2
	// A phone on a strand ranks as a subtree of strandHeight: after the spine, and before a side branch.
	strandHeight = 24
	// The spine and its strands charge spineToll in the side lanes, so that backlog goes round them.
	// That way is a third longer, so they do not where status takes it too; heavy-valley.md.
	spineToll = 12 * Hop
	// spineLinger covers a heartbeat's way down and the heights' way back.
	spineLinger = 2 * Heartbeat
)

// Slack; batching.md.
const (
	// A subtree takes batches if its longest way is batchSlack hops shorter than the mesh's, which is what they cost.
	batchSlack = 10
	// It must also be under batchHeight hops high, since each hop takes longer, and a tall one is a detour for the trunk.
	batchHeight = 10
	// One part in spanDoubt of the longest path is not counted as slack, since two ways of one length differ by that; spine.md.
	spanDoubt = 32
)

// Reports to the parent.
const (
	// reportSpacing is the least time between two, beside the heartbeats: about two round trips.
	reportSpacing = 50 * time.Millisecond
	// crowdedWeight stands in for the phones that wait for a turn at a node, so that it outranks each of their pieces.
	crowdedWeight = 32
)
