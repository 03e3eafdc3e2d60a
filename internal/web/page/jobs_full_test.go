//go:build full

package page_test

import (
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/support/knownbug"
	"floodlight.example/floodlight/internal/web/api"
)

// assign gives a call to the only crew.
func assign(desk *browsertest.Tab, id floodlight.ID) {
	desk.See("#panels [name=crews]", "1")
	desk.Click(deskRow(id))
	desk.See("#chosen", call.CodeOf(id).String())
	desk.Keys("a\r")
}

// giveJob signs a crew on, and has the desk assign it a call.
func giveJob(p *phone, crew *browsertest.Tab) (desk *browsertest.Tab) {
	id := p.say(call.Body{Text: "On the roof", Place: "14 Mill Lane", Device: "hers"})
	signOn(crew, "Boat 7")
	desk = p.openDesk(laptop)
	assign(desk, id)
	acknowledgeAbout(crew, "A job for you")
	return desk
}

func TestJobsOutlastAReloadOutOfReach(t *testing.T) {
	_, p := newDesk(t)
	boat := p.openAs("crew", browsertest.Narrow)
	desk := giveJob(p, boat)
	boat.Until(`await caches.match("/") && (await navigator.serviceWorker.ready).active.state === "activated"`)
	p.meddle.Store(new(hangUp))
	reload(boat)
	boat.See("#jobs-note", "may have changed")
	boat.Look("jobs-away-narrow")
	boat.Click("#going .row")
	boat.See("#sheet", "14 Mill Lane")
	boat.Click("#choices [name=on_my_way]")
	boat.See("#outbox", "is not sent yet")
	p.serveRoles()
	desk.See("#rows", "on the way: Boat 7")
}

// crewPastTheWarning has a job, under the node's own certificate. What it downloads is left in window.saved.
func crewPastTheWarning(t *testing.T) *browsertest.Tab {
	_, p := newDesk(t)
	shelter := httptest.NewUnstartedServer(api.WithRoles(api.Tokens{api.Crew: "crew"}, *p.handler.Load()))
	shelter.TLS, shelter.Config.ErrorLog = newCertificate(t), log.New(io.Discard, "", 0)
	shelter.StartTLS()
	t.Cleanup(shelter.Close)
	boat := browsertest.Open(t, "about:blank", browsertest.Narrow, `URL.createObjectURL = (blob) => (window.saved = blob, ""); HTMLAnchorElement.prototype.click = () => {}`)
	boat.OpenPastWarning(shelter.URL + "/?token=crew")
	giveJob(p, boat)
	boat.See("#jobs-note", "cannot open the page again out of reach")
	return boat
}

func TestKnownBugJobsDoNotOutlastAReloadUnderTheNodesOwnCertificate(t *testing.T) {
	boat := crewPastTheWarning(t)
	var symptom error
	if !browsertest.Eval[bool](boat, `navigator.serviceWorker.getRegistration().then(Boolean, () => false)`) {
		symptom = errors.New("the browser keeps nothing that could open the page")
	}
	knownbug.Shows(t, symptom)
}

func TestCrewUnderTheNodesOwnCertificateIsOfferedAFile(t *testing.T) {
	boat := crewPastTheWarning(t)
	boat.Click("#save-jobs")
	boat.Until(`/On the roof\n.*14 Mill Lane/.test(await saved.text())`)
	boat.Look("jobs-file-narrow")
	browsertest.Eval[bool](boat, "delete window.saved")
	answer(boat, "#going ", call.OnMyWay)
	boat.Until(`/On the roof\n.*14 Mill Lane/.test(await window.saved?.text())`)
}

func TestCallerCrewAndDeskAgreeOnARecall(t *testing.T) {
	_, p := newDesk(t)
	desk, her, boat := p.openDesk(laptop), p.openAs("", browsertest.Narrow), p.openAs("crew", browsertest.Narrow)
	signOn(boat, "Boat 7")
	pressSOS(her)
	id := ownID(her)
	assign(desk, id)
	acknowledgeAbout(boat, "A job for you")
	answer(boat, "#going ", call.OnMyWay)
	acknowledgeAbout(her, "Boat 7")
	desk.See("#chosen", "Boat 7: on the way")
	boat.See("#going .job", "Your job")
	desk.Click("#chosen .unassign")
	desk.See(deskRow(id), "waiting")
	her.See("#alerts", "The desk has called them back")
	her.See("#own .steps", "Nobody is on the way")
	her.Look("recalled-narrow")
	acknowledgeAbout(boat, "is no longer your job")
	gone(boat, "#alerts .ok")
	answer(boat, "#going ", call.Withdraw)
	desk.Keys("8")
	desk.See("#crews", "Boat 7 free")
}

func TestAJoinWorksFromTheCallThatHasTheCrew(t *testing.T) {
	_, p := newDesk(t)
	sister, boat := p.openAs("", browsertest.Narrow), p.openAs("crew", browsertest.Narrow)
	desk := giveJob(p, boat)
	answer(boat, "#going ", call.OnMyWay)
	desk.See("#chosen", "Boat 7: on the way")
	sister.Fill("#sos-text", "Ann is deaf")
	pressSOS(sister)
	main := ownID(sister)
	boat.Fill("#filter", "untaken")
	boat.See(row(main), "Nobody is on the way")
	desk.Keys("j" + call.CodeOf(main).String())
	desk.See("#sheet-subject", "Ann is deaf")
	desk.Keys("\r")
	acknowledgeAbout(boat, "Ann is deaf")
	acknowledgeAbout(sister, "Boat 7")
	desk.See(deskRow(main), "14 Mill Lane")
	boat.Fill("#search", "deaf")
	boat.See("#calls .empty", "")
	if text := textOf(sister, "body"); strings.Contains(text, "Mill Lane") {
		t.Errorf("a resident reads another's call:\n%s", text)
	}
}

func TestCrewCanBeSentToACallThatItMade(t *testing.T) {
	_, p := newDesk(t)
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Narrow)
	signOn(boat, "Boat 7")
	pressSOS(boat)
	id := ownID(boat)
	assign(desk, id)
	boat.See("#alerts", "A job for you")
	boat.Click("#alerts .see")
	boat.Click("#choices [name=on_my_way]")
	desk.See(deskRow(id), "on the way: Boat 7")
}

func TestCrewIsNotSentBackByANodeThatLostItsJob(t *testing.T) {
	mesh := newMesh(t)
	p := newPhone(t, mesh, "desk", "")
	trustAll([]*phone{p}, p)
	boat := p.openAs("crew", browsertest.Narrow)
	giveJob(p, boat)
	answer(boat, "#going ", call.OnMyWay)
	boat.See("#going .job", "Your job")
	allSaved(boat)
	p.restart(mesh, "desk", os.RemoveAll)
	boat.See("#alerts", "Ask the desk before you turn back")
	boat.See("#alerts", "14 Mill Lane")
}

func TestCrewIsPlacedOnlyByItsChoiceAndLeavesTheBoard(t *testing.T) {
	_, p := newDesk(t)
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Narrow)
	boat.Locate(38.314, -76.421)
	signOn(boat, "Boat 7")
	desk.Keys("8")
	desk.See("#crews", "Boat 7 free")
	if text := textOf(desk, "#crews"); strings.Contains(text, "18S") {
		t.Errorf("the crew did not choose to be placed: %s", text)
	}
	boat.Click("#duty")
	boat.Click("#crew-tracked")
	boat.Look("sign-on-narrow")
	boat.Click("#choices [name=on]")
	desk.See("#crews", "18S UH")
	boat.Click("#duty")
	boat.Click("#choices [name=off]")
	desk.See("#crews", "off duty")
	desk.Click("#crews .remove")
	desk.Click("#choices [name=do]")
	desk.See("#crews", "No crew has signed on")
}

func TestAnOpenAssignDialogFollowsTheCrews(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	duty := func(name string, off bool) {
		p.clock.ahead.Add(int64(time.Second))
		p.say(call.Body{Act: call.SignOn, Call: call.NoCall, Name: name, Device: name, DeskKeys: call.DeskKeys{Off: off}})
	}
	desk := p.openDesk(laptop)
	choose(desk, call.CodeOf(id).String())
	desk.Click("#acts [name=assign]")
	desk.See("#sheet-effect", "No crew is on duty")
	duty("Truck", false)
	desk.See("#options", "Truck · free")
	desk.See("#sheet-effect", "The crew is alerted")

	// Neither a newcomer nor a leaver moves a row, or the choice.
	duty("Boat", false)
	desk.See("#options :nth-child(2)", "Boat")
	desk.See("#options :checked", "Truck")
	duty("Truck", true)
	desk.See("#options :first-child", "Truck · off duty")
	desk.See("#choices [name=do]:disabled", "Assign")

	pickOption(desk, "Boat")
	desk.Click("#choices [name=do]:enabled")
	desk.See("#chosen .entry", "Boat")
}

func TestTheDeskDoesNotCallItselfAPhone(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	p.say(call.Body{Act: call.SignOn, Call: call.NoCall, Name: "Boat 7", Device: "boat"})
	desk := p.openDesk(laptop)
	p.refusePosts(http.StatusInsufficientStorage)
	assign(desk, id)
	desk.See("#outbox", "This node's disk is full")
	p.serveRoles()
	desk.See("#announcer", "The assignment of "+call.CodeOf(id).String()+" is saved on this node.")
}
