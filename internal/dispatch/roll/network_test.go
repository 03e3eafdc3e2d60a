package roll

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/power"
)

var noon = time.Unix(1_800_000_000, 0)

func stationsOf(count int) []Station {
	all := make([]Station, count)
	for i := range all {
		all[i] = Station{ID: fmt.Sprint(i), short: short(i), Own: i == 0, Heard: noon}
	}
	return all
}

func (s *Station) says(p peer) { s.vitals.peers = append(s.vitals.peers, p) }

func TestASoleLinkIsOneWhoseLossCutsOffJustThoseThatItNames(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 8))
	for range 300 {
		count, pairs := 2+random.IntN(10), map[[2]int]bool{}
		for range random.IntN(2 * count) {
			if a, b := random.IntN(count), random.IntN(count); a < b {
				pairs[[2]int{a, b}] = true
			}
		}
		build := func(cut [2]int) []Station {
			all := stationsOf(count)
			for pair := range pairs {
				if pair != cut {
					all[pair[0]].says(peer{who: short(pair[1])})
					all[pair[1]].says(peer{who: short(pair[0])})
				}
			}
			return all
		}
		whole := newGraph(build([2]int{}), noon)
		links := NetworkOf(whole.stations, noon).Links
		for pair := range pairs {
			left := newGraph(build(pair), noon).reach(0)
			want := whole.ids(slices.DeleteFunc(whole.reach(0), func(i int) bool { return slices.Contains(left, i) }))
			ends := whole.ids(pair[:])
			l := links[slices.IndexFunc(links, func(l Link) bool { return slices.Contains(ends, l.From) && slices.Contains(ends, l.To) })]
			if got := slices.Sorted(slices.Values(l.SoleFor)); !slices.Equal(got, slices.Sorted(slices.Values(want))) || want != nil && !slices.Contains(want, l.To) {
				t.Fatalf("among %v, %+v is the only way to %v", pairs, l, want)
			}
		}
	}
}

func TestAStationThatIsNotBelievedCannotDrawOrCutAnothersLink(t *testing.T) {
	all := stationsOf(4)
	all[0].says(peer{who: 1})
	all[0].says(peer{who: 2})
	all[1].says(peer{who: 0})
	for i := 2; i < 4; i++ {
		all[i].Role, all[i].Heard = call.RoleNeighbour, noon.Add(5*time.Minute)
	}
	all[2].says(peer{who: 0, lost: true, lostFor: 2 * time.Minute})
	all[2].says(peer{who: 1})
	all[3].short = 1
	all[3].says(peer{who: 0, lost: true, lostFor: 2 * time.Minute})
	want := Network{[]Link{{"0", "1", "", Up, []string{"1"}}, {"0", "2", "", Up, []string{"2"}}}, []Cut{}}
	if got := NetworkOf(all, noon.Add(5*time.Minute)); !reflect.DeepEqual(got, want) {
		t.Errorf("the network is %+v", got)
	}
}

func TestALostGatewayIsACutOnlyOnceItsStationIsSilent(t *testing.T) {
	all := stationsOf(2)
	all[0].says(peer{1, Gateway, true, 2 * time.Minute})
	all[1].says(peer{who: 0, way: Gateway})
	all[1].Heard = noon.Add(-3 * time.Minute)
	for _, silent := range []bool{false, true} {
		if all[1].Silent = silent; (len(NetworkOf(all, noon).Cuts) == 1) != silent {
			t.Errorf("silent is %v, and the network %+v", silent, NetworkOf(all, noon))
		}
	}
}

func TestVitalsAreReadAsTheyWereWritten(t *testing.T) {
	for _, v := range []vitals{
		{linkID: 1},
		{power.Of(-1, false), new(0), time.Hour, 3, 7, 9, []peer{{5, Thin, true, time.Minute}, {6, Gateway, false, 0}}},
		{power: power.Of(0, false), inside: new(call.MaxPeople)},
	} {
		text := v.encode()
		if got, ok := parseVitals(text + "later"); !ok || !reflect.DeepEqual(got, v) {
			t.Errorf("%+v is read as %+v", v, got)
		}
		for i := range text {
			if _, ok := parseVitals(text[:i]); ok {
				t.Errorf("%d bytes of %+v are enough", i, v)
			}
		}
	}
}

func TestAStationTellsOfItsPowerAndPeople(t *testing.T) {
	w := newTown(t)
	want := func(text string) {
		t.Helper()
		s := w.desk.stations()[0]
		if got := fmt.Sprint(s.Power, " ", *s.Battery, " ", s.Low, " ", *s.Inside, " ", s.CountedS/60); got != text {
			t.Errorf("the desk has %s, want %s", got, text)
		}
	}
	w.herald.SetPower(power.Of(50, false))
	w.check(w.herald.Count(t.Context(), new(212)))
	w.talk(time.Second)
	want("battery 50 false 212 0")
	w.herald.SetPower(power.Of(40, false))
	w.talk(time.Second)
	want("battery 50 false 212 0")
	w.herald.SetPower(power.Of(14, false))
	w.talk(time.Second)
	want("battery 14 true 212 0")
	w.herald = NewHerald(w.shelter, w.shelter.index, w.herald.dir)
	w.herald.SetPower(power.Of(9, false))
	w.talk(time.Hour)
	want("battery 9 true 212 60")
}
