package membership_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestFullPhoneJoinsAnotherPieceAtTheLeastCost(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		links := r.neighbours(asParent, asLeaf, asLoop, asSpare)
		for _, i := range []int{3, 2} {
			other := r.foreigner(wire.SpareLink)
			r.scans(1, other)
			r.connect(r.wantDial(other, reason.DialJoin), asLeaf).busy = true
			r.want(links[i].closed && !links[1].closed, "it has closed the wrong link")
			r.scans(2)
		}
	})
}

func TestCrowdLeavesABoatToCall(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare)
		crowd := several(23, wire.NoRoom, r.kin)
		for range 50 {
			boat := r.foreigner(wire.SeveralSlots)
			boat.Rivals = 64
			r.refusing(1, append(crowd, boat)...)
		}
		r.want(r.Dials() < 10, "it calls too many of the boats that everyone hears")
	})
}

func TestLotGoesToEveryoneInTheEnd(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare)
		crowd, other := several(23, wire.NoRoom, r.kin), r.foreigner(wire.SeveralSlots)
		other.Rivals = 64
		r.want(r.refusing(100, append(crowd, other)...) > 0, "it has never called")
	})
}

func TestFalseBeaconsCostACrowdFewDials(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare)
		crowd, dials := several(20, wire.NoRoom, r.kin), 0
		for i := range 8 {
			if made := r.refusing(30, slices.Concat(crowd, several(10, wire.SeveralSlots, r.foreigner))...); i >= 4 {
				dials += made
			}
		}
		r.want(dials > 10 && dials < 60, "it dials liars all the time, or nobody any more")
	})
}

func TestBeaconsThatLagBehindAMergeAreNotAnotherPiece(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare)
		lagging := several(12, wire.SpareLink, r.kin)
		r.scans(1, lagging...)
		r.label = wire.Label{Rank: 10, Root: abroad}
		r.scans(5, lagging...)
		r.want(r.Dials() == 0, "it has called its own piece")
		r.want(r.refusing(10, lagging...) > 0, "it never calls those that have stayed behind")
	})
}

func TestFullPhoneCutsABridgeOnlyForOneThatCannotCall(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asLeaf, asLeaf, asLeaf, asLeaf)
		roomy, full := r.foreigner(wire.SeveralSlots), r.foreigner(wire.NoRoom)
		naming(7, roomy, full)
		r.scans(7, roomy, full)
		r.want(r.Dials() == 0, "it has not waited to be called")
		r.scans(4, roomy, full)
		r.wantDial(full, reason.DialJoin)
	})
}

func TestCallerThatScansMissIsBelievedInTheEnd(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asLeaf, asLeaf, asLeaf, asLeaf)
		unheard := r.foreigner(wire.OneSlot)
		for range 4 {
			r.want(r.call(unheard).closed, "a bridge has gone for a caller that has hardly waited")
			r.scans(1)
		}
		r.scans(1)
		r.want(!r.call(unheard).closed, "it is still refused")
	})
}

// hub makes the node one, with a leaf in each slot, and returns those in the order in which their turns will end.
func (r *rig) hub(slots int) []*end {
	links, first := r.neighbours(slices.Repeat([]wire.Advert{asLeaf}, slots)...), r.foreigner(wire.OneSlot)
	r.scans(6, first)
	links = append(links[1:], r.connect(r.call(first), asLeaf))
	r.scans(1)
	r.want(r.Hub(r.now) && r.reasons[reason.CloseTurnOver] == 1, "it is no hub")
	return links
}

func TestTurnEndsWhenItsExchangeDoesOrTimeIsUp(t *testing.T) {
	eachRig(t, 1, func(r *rig) {
		only, waiter := r.hub(1)[0], r.foreigner(wire.OneSlot)
		only.busy = true
		r.scans(1, waiter)
		r.want(r.call(waiter).closed, "a turn has ended with more to exchange")
		r.scans(2, waiter)
		r.want(!r.call(waiter).closed && only.closed, "a turn goes on for ever")
	})
}

func TestHubGivesUpANewDialForABetterClaim(t *testing.T) {
	for name, better := range map[string]func(r *rig, p *phone){
		"a longer wait": func(r *rig, p *phone) { r.scans(3, p) },
		"news":          func(_ *rig, p *phone) { naming(7, p) },
		"a large piece": func(_ *rig, p *phone) { p.Piece = 8 },
		"another hub":   func(_ *rig, p *phone) { p.Flags |= wire.IsHub },
	} {
		t.Run(name, func(t *testing.T) {
			eachRig(t, 1, func(r *rig) {
				r.hub(1)[0].busy = true
				plain, best := r.foreigner(wire.OneSlot), r.foreigner(wire.OneSlot)
				better(r, best)
				r.scans(1, plain, best)
				r.at(0).busy = false
				first := r.call(plain)
				r.want(!first.closed, "the slot waits for a better caller")
				r.want(!r.call(best).closed && first.closed && r.call(plain).closed, "the better claim has not won")
			})
		})
	}
}

func TestTurnOfADistantDependantGoesByItsOwnRoundTrip(t *testing.T) {
	eachRig(t, 1, func(r *rig) {
		only, waiter := r.hub(1)[0], r.foreigner(wire.OneSlot)
		only.busy, only.trip = true, time.Second
		r.scans(8, waiter)
		r.want(r.call(waiter).closed, "a turn has ended within ten round trips")
		r.scans(3, waiter)
		r.want(!r.call(waiter).closed && only.closed, "a turn goes on for ever")
	})
}

func TestHubEndsTheTurnsOfNearDependantsFirst(t *testing.T) {
	eachRig(t, 2, func(r *rig) {
		links, waiter := r.hub(2), r.foreigner(wire.OneSlot)
		distant, near := links[0], links[1]
		distant.trip, near.trip, near.busy = time.Second, time.Millisecond, true
		r.scans(1, waiter)
		r.want(r.call(waiter).closed, "the distant one has been cut off, though the near one's turn will soon end")
		near.trip = time.Second
		r.want(!r.call(waiter).closed && distant.closed, "no slot takes turns where all are distant")
	})
}

func TestHubKeepsADialThatIsNearlyDone(t *testing.T) {
	eachRig(t, 1, func(r *rig) {
		r.hub(1)
		plain, best := r.foreigner(wire.OneSlot), naming(7, r.foreigner(wire.OneSlot))[0]
		r.scans(1, plain, best)
		r.call(plain)
		r.scans(1, plain, best)
		r.want(r.call(best).closed, "a second of dialling has been thrown away")
	})
}

func TestHubKeepsItsLinkToAnotherWhileASlotRotates(t *testing.T) {
	eachRig(t, 2, func(r *rig) {
		links, waiter := r.hub(2), r.foreigner(wire.OneSlot)
		links[0].advert.Hubs, links[1].busy = wire.Hub(5), true
		r.scans(1, waiter)
		r.want(r.call(waiter).closed, "the way to another hub has been cut")
		links[1].advert.Hubs = wire.Hub(6)
		r.scans(1, waiter)
		r.want(!r.call(waiter).closed, "no slot takes turns")
	})
}

func TestHubKeepsItsAnchorWhileASlotRotates(t *testing.T) {
	eachRig(t, 2, func(r *rig) {
		links, waiter := r.hub(2), r.foreigner(wire.OneSlot)
		links[0].anchor, links[1].busy = true, true
		r.scans(1, waiter)
		r.want(r.call(waiter).closed && !links[0].closed, "the anchor has been cut")
		links[0].anchor = false
		r.scans(1, waiter)
		r.want(!r.call(waiter).closed, "no slot takes turns")
	})
}

func TestHubCallsAnotherAtOnce(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.hub(4)
		other := r.foreigner(wire.NoRoom)
		other.Flags, other.Rivals = other.Flags|wire.IsHub, 8
		r.scans(1, other)
		r.wantDial(other, reason.DialJoin)
	})
}

func TestHubKeepsItsDialToAnotherWhenADependantCalls(t *testing.T) {
	eachRig(t, 1, func(r *rig) {
		r.hub(1)
		other, waiter := r.foreigner(wire.NoRoom), r.foreigner(wire.OneSlot)
		other.Flags, other.Rivals = other.Flags|wire.IsHub, 8
		r.scans(1, other, waiter)
		dial := r.wantDial(other, reason.DialJoin)
		r.want(r.call(waiter).closed && !dial.closed, "the dial to another hub has been given up")
	})
}

func TestHubGoesOnCallingAnotherThatScansMiss(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.hub(4)
		other := r.foreigner(wire.NoRoom)
		other.Flags, other.Rivals = other.Flags|wire.IsHub, 8
		r.scans(1, other)
		r.want(r.refusing(6) == 6, "it has given up")
	})
}

func TestDependantRestsAndCallsOnlyWithSomethingToExchange(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		hub := r.foreigner(wire.NoRoom)
		hub.Flags, hub.Rivals = hub.Flags|wire.IsHub, 32
		turn := func() {
			r.t.Helper()
			e := r.connect(r.wantDial(hub, reason.DialJoin), asParent)
			r.get(e)
			r.end(e)
		}
		r.want(r.refusing(9, hub) >= 9, "it does not keep calling")
		turn()
		hub.Mark++
		r.want(r.refusing(2, hub) == 0, "it has not rested")
		for _, change := range []func(){func() {}, func() { r.get(nil) }, func() { hub.Mark++ }, func() { r.scans(600, hub) }} {
			change()
			r.scans(1, hub)
			turn()
			r.want(r.refusing(60, hub) == 0, "it calls with nothing to exchange")
		}
	})
}

func TestPhoneWithANewAddressKeepsItsPlaceInTheQueue(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asLeaf, asLeaf, asLeaf, asLeaf)
		waiter := r.foreigner(wire.OneSlot)
		r.scans(6, waiter)
		r.now += time.Millisecond
		raw := waiter.Encode()
		r.want(!r.callWith(waiter.addr+50, raw[:]).closed, "its wait has begun again")
	})
}

func TestSoleWayInIsNotHeldBackByTheBudget(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare)
		r.refusing(60, r.foreigner(wire.NoRoom))
		r.refusing(20)
		other := r.foreigner(wire.NoRoom)
		r.scans(1, other)
		r.wantDial(other, reason.DialJoin)
	})
}

func TestFullPhoneThatNobodyElseHereHearsIsCalledUntilItAnswers(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare)
		full := r.foreigner(wire.NoRoom)
		full.Rivals = 32
		r.want(r.refusing(30, append(several(8, wire.NoRoom, r.kin), full)...) == 30, "it has waited, or backed off")
	})
}

func TestPhoneThatIsNoLongerHeardIsLeftAlone(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare)
		r.scans(1, r.foreigner(wire.SeveralSlots))
		r.want(r.Dials() == 1 && r.refusing(15) <= 1, "it goes on trying")
	})
}

func TestWhereManyCouldJoinTwoPiecesNoBridgeIsCut(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asLeaf, asLeaf, asLeaf, asLeaf)
		others := naming(7, several(8, wire.NoRoom, r.foreigner)...)
		for _, p := range others {
			p.Rivals = 8
		}
		r.scans(45, others...)
		r.want(r.Dials() == 0, "it has split its own piece")
	})
}

func TestPhoneThatIsCutOffSaysThatManyHearIt(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		parent := r.neighbours(asParent)[0]
		r.scans(1, several(20, wire.NoRoom, r.kin)...)
		r.end(parent)
		r.Advertise(r.now)
		r.want(r.beacon.Root != home && r.beacon.Rivals == 16, "the whole crowd would call it")
	})
}

func TestBridgeIsDialledAgainBeforeAnyBeaconShowsTheSplit(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		leaf := r.neighbours(asParent, asSpare, asSpare, asLeaf)[3]
		r.get(nil)
		r.Broken(r.now, leaf.slot)
		r.Plan(r.now)
		r.wantDial(&phone{addr: leaf.addr}, reason.DialJoin)
	})
}

func TestFalseCallersCostACrowdFewLinks(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare)
		crowd := several(20, wire.NoRoom, r.kin)
		for range 60 {
			liar := r.foreigner(wire.NoRoom)
			liar.Flags, liar.Rivals = liar.Flags|wire.IsHub, 64
			r.scans(1, append(crowd, liar)...)
			for _, e := range append(r.dialling(), r.call(liar)) {
				if !e.closed {
					r.connect(e, asSpare)
				}
			}
		}
		r.want(r.reasons[reason.CloseSwapped] < 12+60/3, "it has made room for more than its budget, and then one in 3 s")
	})
}

func TestCrowdWhoseBudgetIsSpentStillMakesRoomNowAndThen(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare)
		crowd, taken := several(20, wire.NoRoom, r.kin), 0
		for second := range 60 {
			r.scans(1, crowd...)
			if e := r.call(r.kin(wire.OneSlot)); !e.closed {
				if r.connect(e, asSpare); second >= 30 {
					taken++
				}
			}
		}
		r.want(taken >= 10 && taken < 20, "it takes too few callers, or too many")
	})
}

func TestFullPhoneThatManyCouldCallIsSeldomCalled(t *testing.T) {
	eachRig(t, 2, func(r *rig) {
		r.neighbours(asLeaf)
		dials := 0
		for range 1000 {
			others := several(24, wire.NoRoom, r.foreigner)
			for _, p := range others {
				p.Rivals = 32
			}
			dials += r.refusing(1, others...)
		}
		r.want(dials < 60, "its free slot is always dialling")
	})
}

func TestFullPhoneWithANewLabelSaysThatManyHearIt(t *testing.T) {
	eachRig(t, 2, func(r *rig) {
		r.neighbours(asParent, asLeaf)
		crowd := several(20, wire.NoRoom, r.kin)
		r.scans(1, crowd...)
		r.label = wire.Label{Rank: 10, Root: abroad}
		r.scans(1, crowd...)
		r.want(r.beacon.Root == abroad && r.beacon.Rivals >= 16, "any that have stayed behind would all call it")
	})
}

func TestChainDoesNotCloseIntoARing(t *testing.T) {
	eachRig(t, 2, func(r *rig) {
		r.neighbours(asParent)
		r.scans(5, r.kin(wire.OneSlot))
		r.want(r.Dials() == 0, "it has dialled its own piece")
		other := r.foreigner(wire.OneSlot)
		other.Rivals = 32
		r.scans(1, other)
		r.wantDial(other, reason.DialFirstLinks)
	})
}

func TestNoBridgeIsCutWhileADialIsUnderWay(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asLeaf, asLeaf, asLeaf)
		first, second := naming(7, r.foreigner(wire.OneSlot))[0], naming(8, r.foreigner(wire.OneSlot))[0]
		dial := r.call(first)
		r.scans(5, second)
		r.want(r.call(second).closed && r.Closed() == nil, "a bridge has gone")
		r.connect(dial, asLeaf)
		r.want(!r.call(second).closed && r.Closed() != nil, "no bridge has gone")
	})
}

func TestOneLinkEndsTheWaitOfAWholePiece(t *testing.T) {
	eachRig(t, 6, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare)
		piece := several(2, wire.SpareLink, r.foreigner)
		piece[1].Root = piece[0].Root
		r.scans(1, piece...)
		r.connect(r.dialling()[0], asLeaf)
		for _, e := range r.dialling() {
			r.end(e)
		}
		r.Plan(r.now + time.Second)
		r.want(r.dialling() == nil, "it still calls the other phone")
	})
}

func TestNoBridgeIsSoonCutToCallAFullCrowd(t *testing.T) {
	eachRig(t, 2, func(r *rig) {
		r.neighbours(asLeaf, asLeaf)
		r.scans(14, naming(7, several(20, wire.NoRoom, r.foreigner)...)...)
		r.want(r.Dials() == 0, "it has split its own piece")
	})
}
