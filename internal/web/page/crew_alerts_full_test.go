//go:build full

package page_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestAReopenedJobIsOnItsCrewsList(t *testing.T) {
	_, boat, desk, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	desk.See("#chosen", "Boat 7: on the way")
	desk.Keys("c\r")
	acknowledge(boat, call.CodeOf(id).String())
	boat.Click("#going .dismiss")
	desk.See("#acts", "Reopen")
	desk.Keys("r\r")
	acknowledge(boat, "open again")
	reload(boat)
	boat.See("#calls-title", "1 open call")
	boat.See("#going", "Your job")
}

func TestACrewHearsTheDeskBeforeAndAfterItsJob(t *testing.T) {
	p, boat, desk, id := withJob(t)
	desk.Keys("nThe bridge is out\r")
	acknowledge(boat, "The bridge is out")
	desk.Keys("d\r")
	acknowledge(boat, "County EOC: a life is in danger")
	pick(boat, call.Withdraw, "Is there another way in?")
	desk.See("#chosen .replies", "Is not coming")
	p.say(call.Body{Act: call.Note, Call: id, Seq: 1, Text: "By the farm track", Device: "hers"})
	acknowledge(boat, "By the farm track")
}

func TestACrewHearsOfTheRecallOfAJobThatItOnlyRead(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers", Danger: call.Life})
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Phone)
	signOn(boat, "Boat 7")
	assign(desk, id)
	boat.Click("#going .row")
	desk.Click("#chosen .unassign")
	boat.See("#alerts", "is no longer your job")
	desk.Keys("d")
	pickOption(desk, "Low")
	desk.Keys("\r")
	boat.See("#sheet .facts", "The caller says that a life is in danger")

	truck := p.openAs("crew", browsertest.Phone)
	truck.Click("#duty")
	truck.Fill("#crew-name", "boat 7")
	truck.See("#sheet", "A crew of this name is on duty already")
	truck.Click("#back")
	signOn(truck, "Truck")
	desk.See("#panels [name=crews]", "2")
	desk.Keys("a")
	desk.See("#options :checked", "Truck")
}

func TestAFinishedJobDoesNotComeBackAsNew(t *testing.T) {
	p, boat, desk, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	answer(boat, "#going ", call.Resolved)
	desk.See(deskRow(id), "says done")
	gone(boat, "#going li")
	p.clock.ahead.Add(int64(call.ClaimTime + time.Minute))
	boat.Click("#going .row")
	absent(t, boat, "#alerts li")
	boat.See("#choices", "Mark resolved")
}

func TestACrewHearsHowTheCallsJoinedToItsJobStand(t *testing.T) {
	p, boat, desk, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	code := call.CodeOf(p.say(call.Body{Text: "Bleeding", Device: "his", Danger: call.Life})).String()
	join := func() {
		desk.See("#rows", code)
		choose(desk, code)
		desk.Keys("j" + call.CodeOf(id).String())
		desk.Click("#choices [name=do]:enabled")
		acknowledge(boat, code+" for one emergency. A life is in danger. Bleeding")
	}
	join()
	boat.See("#going .life", "LIFE")
	desk.Click("#chosen .main")
	desk.Click("#chosen .split")
	acknowledge(boat, code+" is no longer joined")
	join()
	p.say(call.Body{Act: call.Cancel, Call: id, Seq: 1, Device: "hers"})
	acknowledge(boat, code+", which was joined to this one, is still open")
}
