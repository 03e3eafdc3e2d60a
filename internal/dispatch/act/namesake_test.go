package act_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestACrewElsewhereWithHerDevicesNameEndsNothing(t *testing.T) {
	shelter, boat := newNode(t, 8), newNode(t, 9)
	made, err := shelter.Call(t.Context(), resident, call.Intent{}, "")
	check(t, err)
	crew := call.Speaker{Devices: []string{resident.Secret}, Secret: resident.Secret}
	_, err = boat.hear(shelter).Act(t.Context(), made.Call, crew, call.Intent{Act: call.Resolved}, "")
	check(t, err)
	if c := shelter.hear(boat).group(made.Call); c.State != call.StateOpen || c.SaidResolved != 1 {
		t.Errorf("it is %s, and %d say that it is resolved", c.State, c.SaidResolved)
	}
}
