//go:build full

package page_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// holdToCamera has a tab's camera see the code on another's screen, small and askew.
func holdToCamera(scanner, holder *browsertest.Tab) {
	holder.Until(`document.querySelector("#sheet .qr")`)
	dark := browsertest.Eval[string](holder, `((qr) => JSON.stringify([qr.width, [...qr.getContext("2d").getImageData(0, 0, qr.width, qr.width).data].filter((_, i) => i % 4 === 3)]))(document.querySelector("#sheet .qr"))`)
	browsertest.Eval[bool](scanner, fmt.Sprintf(`!!(navigator.mediaDevices.getUserMedia = async () => {
		const [side, dark] = %s, canvas = Object.assign(document.createElement("canvas"), {width: 640, height: 480}), pen = canvas.getContext("2d");
		setInterval(() => {
			pen.resetTransform(); pen.fillStyle = "#555"; pen.fillRect(0, 0, 640, 480);
			pen.translate(280, 110); pen.rotate(0.3); pen.fillStyle = "#ddd"; pen.fillRect(0, 0, 6 * side, 6 * side); pen.fillStyle = "#222";
			dark.forEach((is, i) => is && pen.fillRect(6 * (i %% side), 6 * Math.floor(i / side), 6.5, 6.5));
		}, 100);
		return window.camera = canvas.captureStream();
	})`, dark))
}

func TestADeskEnrolsByCameraAndRevokes(t *testing.T) {
	v, desk := newDesk(t)
	boat, false7, home := v.laptop("boat", roll.Setting{}), v.laptop("false", roll.Setting{}), v.laptop("home", roll.Setting{})
	trustOnly([]*phone{boat, home}, desk)
	clerk := browsertest.Open(t, desk.url+"/desk", laptop, asIOS15)
	crew, caller := boat.open(browsertest.Phone), home.open(browsertest.Phone)

	view(crew, "calls")
	crew.Click("#duty")
	crew.See(".own-code", "others see you as a neighbour")
	holdToCamera(clerk, crew)
	crew.Look("enrol-code")
	clerk.Click("#panels [name=crews]")
	clerk.Click("#enrol")
	clerk.Click("#enrol-scan")
	clerk.Until(fmt.Sprintf(`document.querySelector("#enrol-code").value === %q && !camera.active`, call.HolderOf(boat.Status().Identity)))
	clerk.Fill("#enrol-name", "Boat 7")
	clerk.Click("#choices [name=enrol]")
	clerk.See("#alerts", "Boat 7 is enrolled")

	v.Connect("boat", "desk", "false", "home")
	crew.See(".own-code", "Others see you as: ✓ Boat 7, crew of County EOC")
	crew.Fill("#crew-name", "Seven")
	crew.Click("#choices [name=on]")
	pressSOS(caller)
	id := ownID(caller)
	false7.say(call.Body{Act: call.SignOn, Call: call.NoCall, Name: "Boat 7"})
	false7.say(call.Body{Act: call.OnMyWay, Call: id, Name: "Boat 7"})
	clerk.See(deskRow(id), "waiting, with a neighbour going")
	clerk.See("#crews", "a neighbour, NOT ENROLLED")
	caller.See("#own .steps", "No crew yet · 1 neighbour on the way")
	caller.See("#own .replies", "a neighbour")
	answer(crew, row(id), call.OnMyWay)
	clerk.See(deskRow(id), "on the way: Boat 7")
	caller.See("#own .replies .enrolled", "✓ Boat 7, crew of County EOC")
	clerk.Look("enrol-desk")
	caller.Look("enrol-caller")

	clerk.Click("#enrol")
	clerk.See("#sheet-subject", "Boat 7")
	clerk.Look("enrol-form")
	clerk.Click("#sheet-subject .revoke")
	clerk.See("#sheet-title", "Revoke Boat 7?")
	clerk.Look("enrol-revoke")
	clerk.Click("#choices [name=revoke]")
	clerk.See("#alerts", "Boat 7 is revoked. Waiting again: "+call.CodeOf(id).String())
	clerk.See(deskRow(id), "waiting")
	crew.See("#conditions", "The county has revoked this phone")
	caller.See("#alerts", "The desk has called them back")
	caller.See("#own .steps", "No crew yet")
	clerk.Look("enrol-returned")
}

func TestAStationEnrolsAVolunteerInSpanishAndVouchesForItsSheet(t *testing.T) {
	v, desk := newDesk(t)
	school, boat := v.laptop("school", roll.Setting{Name: "Escuela", Kind: roll.Shelter}), v.laptop("boat", roll.Setting{})
	trustOnly([]*phone{school, boat}, desk)
	v.Connect("desk", "school", "boat")
	desk.say(call.Body{Act: call.Enrol, Call: call.NoCall, Name: "Escuela", Grant: &call.Grant{Holder: call.HolderOf(school.Status().Identity), Role: call.RoleStation, Enrols: true}})
	id := desk.say(call.Body{Text: "En el tejado"})
	owner, volunteer := school.open(browsertest.Phone), boat.open(browsertest.Phone)
	for _, tab := range []*browsertest.Tab{owner, volunteer} {
		tab.Click("#language")
		view(tab, "calls")
	}
	answer(volunteer, row(id), call.OnMyWay)
	owner.See(row(id), "Aún sin equipo · 1 vecino en camino")
	volunteer.Click("#enrol")
	volunteer.See(".own-code", "Usted no está acreditado")
	code := textOf(volunteer, ".own-code .code")

	owner.See("#enrol", "Acreditar y revocar")
	owner.Click("#enrol")
	owner.Fill("#enrol-code", "U"+code[1:])
	owner.Fill("#enrol-name", "Lancha de José")
	owner.Click("#choices [name=enrol]")
	owner.See("#enrol-trouble", "Ese código tiene un error")
	owner.Look("enrol-spanish")
	owner.Fill("#enrol-code", call.HolderScheme+code) // as a phone's camera app copies it
	owner.Click("#choices [name=enrol]")
	volunteer.See(".own-code", "Lancha de José, voluntario de Escuela")
	owner.See(row(id), "1 en camino")

	school.serveRoles()
	guest := browsertest.Open(t, school.url+"/?token=crew", browsertest.Phone, asIOS15)
	view(guest, "calls")
	guest.Click("#duty")
	guest.See(".own-code", "A crew of Escuela")
	absent(t, guest, "#enrol:not([hidden])")
}
