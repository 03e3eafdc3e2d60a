package membership_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestCensusCountsMorePhonesThanAScanShows(t *testing.T) {
	for _, phones := range []int{30, 80, 300} {
		t.Run(strconv.Itoa(phones), func(t *testing.T) {
			eachRig(t, 4, func(r *rig) {
				crowd, random := several(phones, wire.NoRoom, r.kin), rand.New(rand.NewPCG(1, 2))
				for range 40 {
					random.Shuffle(phones, func(i, j int) { crowd[i], crowd[j] = crowd[j], crowd[i] })
					r.scans(1, crowd[:24]...)
				}
				if count := r.Census() / float64(phones); count < 0.7 || count > 1.4 {
					t.Errorf("it counts %.0f of %d", r.Census(), phones)
				}
			})
		})
	}
}
