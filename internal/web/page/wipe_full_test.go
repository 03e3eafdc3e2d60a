//go:build full

package page_test

import (
	"os"
	"testing"

	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestAnAlertOfHerOpenSOSGoesWithAWipe(t *testing.T) {
	const open, lost = "You have an open SOS", "may have reached nobody else"
	mesh := newMesh(t)
	home := newPhone(t, mesh, "home", "")
	her := home.open(browsertest.Desktop)
	checkIn(her, "Ann Lee")
	sendSOS(her, "14 Mill Lane")
	her.See("#alerts", open)
	her.See("#own", "14 Mill Lane")
	home.restart(mesh, "home", os.RemoveAll)
	her.See("#alerts", lost)
	her.Until(`!document.querySelector("#alerts").textContent.includes("` + open + `")`)
}
