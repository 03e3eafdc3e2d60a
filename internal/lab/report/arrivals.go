package report

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
)

const mostStranded = 100

// Arrivals says which of the saved SOS reached the main cluster. One has, once over half of the phones
// that are in that cluster at some look have it. A few would not do: they may be just leaving.
type Arrivals struct {
	Reached int `json:"sos_reached"`
	Never   int `json:"sos_never_reached"`
	// Recent is how many of the latter may still have been on the way: their senders were in it, and the run ended soon after.
	Recent int `json:"sos_on_the_way"`
	Phones int `json:"phones_p50"` // in it, over the looks
	// From the send, over those that reached it.
	P50S float64 `json:"p50_s"`
	MaxS float64 `json:"max_s"`
	// Places counts where the others' senders were at the end, and Stranded lists those with the most SOS.
	Places   int        `json:"places"`
	Stranded []Stranded `json:"stranded"`

	each []arrival // in the order of the sends
}

type arrival struct {
	judge.Call
	at time.Duration // or scenario.Never
}

// Stranded is the SOS that never reached the main cluster, of the senders that ended the run in one cluster.
type Stranded struct {
	SOS     int     `json:"sos"`
	Senders []int   `json:"senders"` // by number, ascending
	FirstS  float64 `json:"first_s"` // of the sends
	LastS   float64 `json:"last_s"`
	InMain  bool    `json:"in_main"`     // it is the main cluster itself, and then View is nil
	Off     bool    `json:"off_the_air"` // it is one phone, which was off the air
	View    *View   `json:"cluster,omitempty"`

	First scenario.Send `json:"-"`
}

func (s *survey) arrivals(result *judge.Result) *Arrivals {
	all, last := &Arrivals{}, mainCluster{root: none}
	var sizes []int
	for _, main := range s.mains {
		if main.root != none {
			last, sizes = main, append(sizes, main.size)
		}
	}
	if slices.Sort(sizes); len(sizes) > 0 {
		all.Phones = sizes[len(sizes)/2]
	}
	// Everyone is only the phones that still run, and so may be none of the main cluster.
	inLast := func(h holder) bool { return last.root == none || last.has(h.phone) }
	for _, call := range result.SOS.Each {
		if call.Fate != judge.NotSaved {
			all.each = append(all.each, arrival{Call: call})
		}
	}
	var group sync.WaitGroup
	for some := range slices.Chunk(all.each, len(all.each)/runtime.GOMAXPROCS(0)+1) {
		group.Go(func() {
			var holders []holder
			for i := range some {
				a := &some[i]
				holders = appendHolders(holders[:0], result, a.Send)
				if a.at = s.arrival(holders); a.Fate == judge.Everyone && a.at == scenario.Never && slices.ContainsFunc(holders, inLast) {
					a.at = s.world.Sends[a.Send].At + a.Last.Took // though no look saw it
				}
			}
		})
	}
	group.Wait()
	var tookS []float64
	var never []scenario.Send
	for _, a := range all.each {
		if send := s.world.Sends[a.Send]; a.at == scenario.Never {
			if never = append(never, send); send.At > s.world.Duration()-judge.Deadline && s.mains[len(s.mains)-1].has(send.Phone) {
				all.Recent++
			}
		} else {
			tookS = append(tookS, float64(max(a.at-send.At, 0))/1e9)
		}
	}
	if slices.Sort(tookS); len(tookS) > 0 {
		all.P50S, all.MaxS = tookS[len(tookS)/2], tookS[len(tookS)-1]
	}
	all.Reached, all.Never = len(tookS), len(never)
	all.Stranded, all.Places = s.stranded(never)
	return all
}

type holder struct {
	since time.Duration
	phone int
}

// appendHolders adds the phones that were handed a message, the earliest first.
func appendHolders(to []holder, result *judge.Result, send int) []holder {
	for phone, at := range result.Handed(send) {
		to = append(to, holder{at, phone})
	}
	slices.SortFunc(to, func(a, b holder) int { return cmp.Compare(a.since, b.since) })
	return to
}

// arrival is when a message with these holders reached the main cluster.
func (s *survey) arrival(holders []holder) time.Duration {
	if len(holders) == 0 {
		return scenario.Never
	}
	for look := s.lookAfter(holders[0].since); look < len(s.mains); look++ {
		main, now := &s.mains[look], s.timeOf(look)
		needed := main.size/2 + 1
		if main.root == none || needed > len(holders) || holders[needed-1].since > now {
			continue
		}
		for _, h := range holders {
			if h.since > now {
				break
			}
			if !main.has(h.phone) {
				continue
			}
			if needed--; needed > 0 {
				continue
			}
			if look > 0 && h.since <= s.timeOf(look-1) { // they had it before, and have only now joined
				return now
			}
			return h.since
		}
	}
	return scenario.Never
}

// stranded groups some sends, which are in order of time, by their senders' clusters at the end.
func (s *survey) stranded(sends []scenario.Send) (rows []Stranded, places int) {
	if len(sends) == 0 {
		return []Stranded{}, 0
	}
	end, groups := s.instant(len(s.mains)-1), map[int32][]scenario.Send{}
	for _, send := range sends {
		root := end.root(int32(send.Phone))
		groups[root] = append(groups[root], send)
	}
	roots := slices.SortedFunc(maps.Keys(groups), func(a, b int32) int {
		return cmp.Or(len(groups[b])-len(groups[a]), cmp.Compare(a, b))
	})
	for _, root := range roots[:min(len(roots), mostStranded)] {
		group := groups[root]
		row := Stranded{
			SOS: len(group), FirstS: group[0].At.Seconds(), LastS: group[len(group)-1].At.Seconds(),
			InMain: root == end.main, Off: end.off[root], First: group[0],
		}
		for _, send := range group {
			row.Senders = append(row.Senders, s.world.Number(send.Phone))
		}
		slices.Sort(row.Senders)
		if row.Senders = slices.Compact(row.Senders); row.Off {
			row.View = new(s.instant(s.lookAfter(s.offSince(int(root)))).view(root))
		} else if !row.InMain {
			row.View = new(end.view(root))
		}
		rows = append(rows, row)
	}
	return rows, len(roots)
}

// offSince is when a phone that is off the air at the end left it. It may have drifted far since.
func (s *survey) offSince(phone int) (since time.Duration) {
	var state absence
	for _, fault := range s.world.Faults {
		if fault.Phone != phone || fault.At >= s.world.Duration() {
			continue
		}
		if state == (absence{}) {
			since = fault.At
		}
		state.apply(fault.Kind)
	}
	return since
}

// Who says whose SOS they are.
func (s *Stranded) Who() string {
	when := fmt.Sprintf("at %.1f s", s.FirstS)
	if s.LastS > s.FirstS {
		when = fmt.Sprintf("from %.1f to %.1f s", s.FirstS, s.LastS)
	}
	return fmt.Sprintf("%s SOS from %s, sent %s", count(s.SOS), who(s.Senders), when)
}

// Where says what stood between the senders and the main cluster at the end.
func (s *Stranded) Where() string {
	switch {
	case s.InMain:
		return "In the main cluster at the end, but most of it had not heard. There is no gap to close."
	case s.Off && s.View.InRangeOfMain:
		return sentences("Off the air at the end, though within range of the main cluster.", s.View.place())
	case s.Off:
		return sentences("Off the air at the end.", s.View.place(), s.View.gap())
	case len(s.View.Phones) == 1:
		return "Alone at the end. " + s.View.Where()
	}
	return fmt.Sprintf("At the end, in a cluster of %s. %s", many(len(s.View.Phones), "phone"), s.View.Where())
}
