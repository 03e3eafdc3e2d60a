package membership_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestStarvedPhoneReplacesAllButOneOfItsFalseChildren(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asLeaf, asLeaf, asLeaf, asLeaf)
		r.label.Root = r.beacon.Root
		r.scans(2, naming(7, several(20, wire.SpareLink, r.kin)...)...)
		r.want(r.reasons[reason.DialStarved] == 3 && r.reasons[reason.CloseUseless] == 3, "it has not swapped three links")
	})
}

func TestPhoneOnFullAirWaitsLongerBeforeItIsStarved(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare)
		r.tree.SetLoad(r.now, tree.Load{Scarcity: 1, Interval: 2 * time.Second})
		crowd := naming(7, several(20, wire.SpareLink, r.kin)...)
		r.scans(8, crowd...)
		r.want(r.reasons[reason.DialStarved] == 0, "it has taken delay for failure")
		r.scans(6, crowd...)
		r.want(r.reasons[reason.DialStarved] > 0, "it has not noticed")
	})
}

func TestPhoneIsNotStarved(t *testing.T) {
	for name, because := range map[string]func(r *rig, crowd []*phone){
		"by a few liars":            func(r *rig, crowd []*phone) { naming(r.get(nil), crowd[8:]...) },
		"of what is on its disk":    func(r *rig, _ []*phone) { r.stored = []message.Key{{Tag: 7}} },
		"of a message that is late": func(r *rig, crowd []*phone) { r.scans(1, crowd...); r.Got(r.now, 0, message.Key{Tag: 7}, r.now) },
		"of an old message": func(_ *rig, crowd []*phone) {
			for _, p := range crowd {
				p.Flags &^= wire.Fresh
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachRig(t, 4, func(r *rig) {
				r.neighbours(asParent, asSpare, asSpare, asSpare)
				crowd := naming(7, several(20, wire.SpareLink, r.kin)...)
				because(r, crowd)
				r.scans(10, crowd...)
				r.want(r.Dials() == 0, "it has dialled")
			})
		})
	}
}

func TestLinkThatWithholdsIsReplaced(t *testing.T) {
	eachRig(t, 3, func(r *rig) {
		links, other := r.neighbours(asParent, asLeaf, asLeaf), r.kin(wire.SeveralSlots)
		for range 20 {
			r.get(links[0])
		}
		r.get(links[1])
		r.want(r.Brings(links[0].slot) && !r.Brings(links[1].slot), "a trickle counts as a fair share")
		r.Unserved(links[2].slot, 20)
		r.scans(1, other)
		r.wantDial(other, reason.DialFill)
		r.want(links[2].closed && r.Closed()[0].Why == reason.CloseUseless, "it has kept the link")
	})
}

func TestTrickleFromALinkThatWithholdsIsNoFood(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		dripper, crowd := r.neighbours(asParent, asSpare, asSpare, asSpare)[0], naming(7, several(20, wire.SpareLink, r.kin)...)
		for range 3 {
			r.Unserved(dripper.slot, 10)
			r.get(dripper)
			r.scans(1, crowd...)
		}
		r.want(r.reasons[reason.DialStarved] > 0, "it has not noticed")
	})
}

func TestCrowdKeepsTheLinkThatFeedsIt(t *testing.T) {
	eachRig(t, 3, func(r *rig) {
		links, crowd, other := r.neighbours(asLoop, asLoop, asParent), several(20, wire.NoRoom, r.kin), r.foreigner(wire.OneSlot)
		r.scans(2, crowd...)
		r.get(links[0])
		r.get(links[0])
		r.scans(1, append(crowd, other)...)
		r.want(!links[0].closed && links[1].closed, "it has closed the wrong link")
	})
}

func TestFilterFindsALoneStrangerAndChangesSeldom(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		parent, crowd, filtered := r.neighbours(asParent, asSpare, asSpare)[0], several(200, wire.NoRoom, r.kin), 0
		for second := range 300 {
			r.random.Shuffle(len(crowd), func(i, j int) { crowd[i], crowd[j] = crowd[j], crowd[i] })
			if r.now += time.Second / 2; second < 100 || r.random.IntN(4) > 0 { // traffic that comes and goes
				r.Got(r.now+time.Second/2, parent.slot, message.Key{Tag: 7}, r.now)
			}
			r.now -= time.Second / 2
			r.scans(1, crowd[:24]...)
			if raw := crowd[0].Encode(); second < 100 && !r.filter.Passes(raw[:]) {
				filtered++
			}
		}
		r.want(filtered > 55 && filtered < 80, "scans are hardly ever filtered, or hardly ever open")
		for i, at := range r.filterAt[5:] {
			r.want(at > r.filterAt[i]+30*time.Second, "the filter has changed six times in 30 s")
		}
	})
}

func TestFilterInSilenceLetsAMessageShow(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare)
		crowd := naming(r.get(nil), several(60, wire.SpareLink, r.kin)...)
		for i := 0; r.filter.Mask == nil && i < 20; i++ {
			r.scans(1, crowd[i%3*20:][:20]...)
		}
		r.want(r.filter.Mask != nil, "no filter is set")
		r.scans(3, naming(crowd[0].Mark+1, slices.Clone(crowd[:20])...)...)
		r.want(r.reasons[reason.DialStarved] > 0, "it has not noticed")
	})
}

func TestBeaconChangesEveryFewSecondsUnderTraffic(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		parent, before := r.neighbours(asParent, asSpare, asSpare)[0], r.beacons
		for range 30 {
			for range 20 {
				r.get(parent)
				r.Advertise(r.now)
			}
			r.scans(1)
		}
		r.want(r.beacons-before <= 16 && r.beacons-before >= 10, "the beacon has changed too often, or too seldom")
	})
}

func TestStarvedChainStaysWhole(t *testing.T) {
	eachRig(t, 2, func(r *rig) {
		r.neighbours(asParent, asLeaf)
		r.scans(5, naming(7, several(20, wire.SpareLink, r.kin)...)...)
		r.want(r.Closed() == nil, "it has closed a link")
	})
}

func TestStarvedPhoneKeepsItsParent(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		parent := r.neighbours(asParent, asSpare, asSpare, asLeaf)[0]
		r.scans(2, naming(7, several(20, wire.SpareLink, r.kin)...)...)
		r.want(r.reasons[reason.DialStarved] == 3 && !parent.closed, "it has closed its way to the root")
	})
}
