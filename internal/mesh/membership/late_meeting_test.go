package membership_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// The only message is sent while strangers hold all of the phone's slots, and honest phones come in range much later.
func TestSurroundedPhoneExchangesAnOldMessageWithPhonesThatItMeets(t *testing.T) {
	for _, way := range []string{"lure", "dangle", "usurp-again", "tease"} {
		for _, own := range []bool{false, true} {
			t.Run(fmt.Sprint(way, " own ", own), func(t *testing.T) {
				eachSeed(t, func(t *testing.T, seed int64) {
					const meetS = 90
					s := newStage(seed, meetS+70)
					victim, crowd := s.surroundUntil(meetS, 6, way)
					sender := crowd[0]
					if own {
						sender = victim
					}
					s.send(25, sender, message.SOS, 100)
					s.run(t)
				})
			})
		}
	}
}

// A beacon calls its message fresh for 30 s, of which only 5 are left when the two meet.
func TestSurroundedPhoneCallsOneThatItMeetsLongAfterAMessage(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare)
		ahead := naming(7, r.kin(wire.NoRoom))
		ahead[0].Flags |= wire.WasFresh
		r.scans(5, ahead...)
		ahead[0].Flags &^= wire.Fresh
		r.scans(7, ahead...)
		r.want(r.Dials() > 0, "it has not called the only phone that names the message")
	})
}

// The node may have the message, and not know it by its mark.
func TestDialsForAnOldMessageThatNeverComesGrowRare(t *testing.T) {
	eachRig(t, 7, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare, asSpare, asSpare, asSpare)
		crowd := naming(7, several(8, wire.NoRoom, r.kin)...)
		for _, p := range crowd {
			p.Flags = p.Flags&^wire.Fresh | wire.WasFresh
		}
		r.answerFor(1200, crowd)
		early := r.Dials()
		r.answerFor(1200, crowd)
		if later := r.Dials() - early; early == 0 || later > 6 {
			r.t.Errorf("it dialled %d times in twenty minutes, and %d in the next twenty", early, later)
		}
	})
}

// answerFor has some phones take every dial for so many scans.
func (r *rig) answerFor(scans int, phones []*phone) {
	for range scans {
		for _, e := range r.dialling() {
			r.connect(e, asSpare)
		}
		r.scans(1, phones...)
	}
}
