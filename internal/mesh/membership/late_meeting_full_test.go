//go:build full

package membership_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugSurroundedPhoneDoesNotCallOneThatGotAMessageLate(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare)
		ahead := naming(7, r.kin(wire.NoRoom))
		ahead[0].Flags &^= wire.Fresh
		var symptom error
		if r.scans(120, ahead...); r.Dials() == 0 {
			symptom = errors.New("in two minutes it has not called the only phone that names the message")
		}
		knownbug.Shows(r.t, symptom)
	})
}
