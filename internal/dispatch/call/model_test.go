package call_test

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/call/calltest"
)

var histories = flag.Uint64("histories", 500, "how many to play against the model")

// world gives its nodes any of the messages, in any order.
type world struct {
	*rand.Rand
	nodes   [calltest.Nodes]*node
	backups [calltest.Nodes][][]floodlight.Message
}

func (w *world) Do(i int, in call.Intent, clock time.Duration) (floodlight.ID, error) {
	n := w.nodes[i]
	n.Now = noon.Add(clock)
	m, err := n.try(in, "")
	n.Now = noon
	return m.ID, err
}

func (w *world) Hear(i int)    { w.hear(w.nodes[i], 0.6) }
func (w *world) HearAll(i int) { w.hear(w.nodes[i], 1) }
func (w *world) BackUp(i int)  { w.backups[i] = append(w.backups[i], slices.Clone(w.nodes[i].log)) }
func (w *world) Restore(i int) { w.nodes[i].restore(w.backups[i][w.IntN(len(w.backups[i]))]...) }

func (w *world) hear(n *node, share float64) {
	for _, i := range w.Perm(len(n.sent)) {
		if m := n.sent[i]; w.Float64() < share && !slices.ContainsFunc(n.log, func(had floodlight.Message) bool { return had.ID == m.ID }) {
			n.hear(m)
		}
	}
}

func (w *world) Look(i int) (held []floodlight.ID, version string, shown map[string]calltest.Shown) {
	for _, m := range w.nodes[i].log {
		held = append(held, m.ID)
	}
	c := w.nodes[i].call()
	got := calltest.Shown{State: c.State, Coming: c.Coming}
	for _, d := range append(c.Rivals, c.Details) {
		got.Add(cmp.Or(d.At, new(call.Position)).Lon, d.People)
	}
	got.Directed = &calltest.Directed{Danger: c.Danger, Jobs: map[call.Crew]call.Job{}}
	if c.JoinedTo != (floodlight.ID{}) {
		got.JoinedTo = c.JoinedTo.String()
	}
	for _, a := range c.Assignments {
		got.Jobs[a.Crew] = a.State
	}
	return held, c.Version, map[string]calltest.Shown{"Fold": got}
}

func TestFoldAgreesWithThePlainModel(t *testing.T) {
	play(t, calltest.County{}, "open", "cancelled", "resolved", "closed", "with a crew", "with rivals")
	play(t, calltest.County{Resolves: true}, "with a crew")
}

func TestDispatchAgreesWithThePlainModel(t *testing.T) {
	county := calltest.County{Crews: map[int]call.Crew{}, Calls: []string{floodlight.ID{1}.String(), floodlight.ID{2}.String()}}
	for _, node := range []int{calltest.Crew, calltest.OtherCrew} {
		county.Crews[node] = call.CrewOf(keyOf(node), "")
	}
	play(t, county, "life", "low", "joined", "waiting", "accepted", "declined", "overdue", "ended")
	county.Resolves = true
	play(t, county, "done")
}

func play(t *testing.T, county calltest.County, kinds ...string) {
	seen := map[string]int{}
	for seed := range *histories {
		w, m := &world{Rand: rand.New(rand.NewPCG(seed, 0))}, &mesh{t: t}
		for i := range w.nodes {
			w.nodes[i] = m.node(i)
		}
		looks, err := calltest.Play(w, county, w.Rand, 5+w.IntN(45))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, got := range looks {
			seen[string(got.State)]++
			seen["with a crew"] += min(got.Coming, 1)
			seen["with rivals"] += min(len(got.Lons)-1, 1)
			seen["joined"] += min(len(got.JoinedTo), 1)
			seen[string(got.Danger)]++
			for _, job := range got.Jobs {
				seen[string(job)]++
			}
		}
	}
	t.Log(seen)
	for _, kind := range kinds {
		if seen[kind] == 0 {
			t.Errorf("no call was ever %s", kind)
		}
	}
}
