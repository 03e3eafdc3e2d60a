//go:build full

package floodlight_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

type trialSent struct {
	id   floodlight.ID
	size int
	sos  bool
}

func trials(t *testing.T, world func(*meshtest.Mesh, *rand.Rand, func(*floodlight.Node, bool, int), *[]trialSent) string) {
	from, _ := strconv.Atoi(os.Getenv("FROM"))
	count, _ := strconv.Atoi(os.Getenv("WORLDS"))
	for seed := from; seed < from+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
				var sent []trialSent
				say := func(n *floodlight.Node, sos bool, size int) {
					kind := floodlight.KindStatus
					if sos {
						kind = floodlight.KindSOS
					}
					if id, err := n.Send(t.Context(), kind, fmt.Appendf(nil, "%*d", size, len(sent)), ""); err == nil {
						sent = append(sent, trialSent{id, size + 220, sos})
					}
				}
				fmt.Println("world", seed, world(mesh, rand.New(rand.NewPCG(uint64(seed), 1)), say, &sent))
			})
		})
	}
}

func trialSmall(cfg *floodlight.Config) { cfg.MaxBytes = 1_000_000 }

// It prints how much status a relay never had, of the newest quarter of its room.
func TestTrialNewest(t *testing.T) {
	trials(t, func(mesh *meshtest.Mesh, r *rand.Rand, say func(*floodlight.Node, bool, int), sent *[]trialSent) string {
		boat, town := must(mesh.Add("boat")), must(mesh.Add("town"))
		time.Sleep(40 * time.Second)
		size, every := 1000+r.IntN(1000), 2+r.IntN(4)
		for i := range (1_500_000 + r.IntN(1_000_000)) / size {
			say(boat, i%every == 0, size)
			time.Sleep(40 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		older := len(*sent)
		for range 5 + r.IntN(40) {
			say(town, false, 10+r.IntN(500))
		}
		time.Sleep(40 * time.Second)
		relay := must(mesh.Add("relay", trialSmall))
		var has []floodlight.ID // ever
		at := floodlight.Start
		watch := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
				page := must(relay.History(at, 0))
				for _, e := range page.Entries {
					has = append(has, e.ID)
				}
				at = page.Next
			}
		}
		live := func(count int, gap time.Duration) {
			for range count {
				say(boat, false, 20)
				watch(gap)
			}
		}
		gap := time.Duration(20+r.IntN(150)) * time.Millisecond
		mesh.Connect("boat", "relay")
		live(1+r.IntN(5), gap)
		mesh.Connect("relay", "town")
		if live(r.IntN(30), gap); r.IntN(3) == 0 {
			relay = must(mesh.Restart("relay"))
		}
		live(r.IntN(100), gap)
		watch(reachDeadline)
		room, lacks, ofTown := 200_000, 0, 0
		for i, m := range slices.Backward(*sent) {
			if room -= m.size; room > 0 && !m.sos && !slices.Contains(has, m.id) {
				if lacks++; i >= older {
					ofTown++
				}
			}
		}
		return fmt.Sprint(lacks, ofTown, relay.Status().CatchingUp)
	})
}

// It prints how many SOS of three brief visitors reach a desk behind two full relays.
func TestTrialVisitors(t *testing.T) {
	trials(t, func(mesh *meshtest.Mesh, r *rand.Rand, say func(*floodlight.Node, bool, int), sent *[]trialSent) string {
		boats := []*floodlight.Node{must(mesh.Add("0")), must(mesh.Add("1")), must(mesh.Add("2"))}
		time.Sleep(40 * time.Second)
		for _, boat := range boats {
			size, every := 1000+r.IntN(1000), 2+r.IntN(4)
			for i := range (600_000 + r.IntN(1_400_000)) / size {
				say(boat, i%every == 0, size)
				time.Sleep(40 * time.Millisecond)
			}
		}
		time.Sleep(40 * time.Second)
		must(mesh.Add("near", trialSmall))
		must(mesh.Add("far", trialSmall))
		desk := must(mesh.Add("desk"))
		mesh.Connect("near", "far", "desk")
		time.Sleep(5 * time.Second)
		for _, boat := range r.Perm(3) {
			mesh.Connect(fmt.Sprint(boat), "near")
			time.Sleep(time.Duration(300+r.IntN(2000)) * time.Millisecond)
			mesh.Cut(fmt.Sprint(boat), "near")
			time.Sleep(time.Duration(r.IntN(3000)) * time.Millisecond)
		}
		time.Sleep(2 * reachDeadline)
		has, lacks := history(desk), map[bool]int{}
		for _, m := range *sent {
			if !slices.Contains(has, m.id) {
				lacks[m.sos]++
			}
		}
		return fmt.Sprint(lacks[true], lacks[false], desk.Status().CatchingUp)
	})
}
