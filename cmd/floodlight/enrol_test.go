package main

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestEnrollingAtTheCommandLine(t *testing.T) {
	u := newCounty(t)
	boat, school := call.Holder{7}.String(), call.Holder{8}.String()
	own := u.prints(`█.*0m\n(\w{4}(?:-\w{4}){4})$`, "enrol", "code", "--qr")
	u.fails(exitFailed, "code of a desk", "enrol", "add", own, "Me")
	u.fails(exitUsage, "wrong character", "enrol", "add", "1"+boat[1:], "Boat", "7")
	u.fails(exitFailed, "only a station", "enrol", "add", "--enrols", boat, "Boat", "7")
	u.prints("crew +Boat 7, by County EOC", "enrol", "add", strings.ToLower(boat), "Boat", "7")
	u.prints("station +School, by County EOC, may enrol", "enrol", "add", "--role", "station", "--enrols", school, "School")
	u.fails(exitFailed, "0 nodes", "enrol", "revoke", "Boat 8")
	u.run("enrol", "revoke", "boat", "7")
	u.prints("station +School.*revoked +Boat 7", "enrol", "list")
	u.fails(exitFailed, "revoked", "enrol", "add", boat, "Boat 7")
	u.prints("crew +Boat 7", "enrol", "add", "--again", boat, "Boat 7")
}
