package main

import (
	"context";"flag";"fmt";"os";"sort";"strconv";"strings";"sync";"time";"runtime/debug";"math"
	"floodlight.example/floodlight/internal/knob"
	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/worlds"
	"floodlight.example/floodlight/internal/lab/scenario"
)

type iv struct{ a, b int; from, to float64 }

func links(r *judge.Result) (out []iv) {
	type st struct{ a, b, ups int; from, to float64 }
	m := map[uint64]*st{}
	for p, l := range r.Run.Phones {
		for _, e := range l.Links {
			s := m[e.Link]
			if s == nil { s = &st{a: p, b: int(e.Peer), to: 1e9}; m[e.Link] = s }
			switch e.Change {
			case judge.Up: s.ups++; s.from = max(s.from, e.At.Seconds())
			case judge.Free: s.to = min(s.to, e.At.Seconds())
			}
		}
	}
	for _, s := range m { if s.ups == 2 && s.to > s.from { out = append(out, iv{s.a, s.b, s.from, s.to}) } }
	sort.Slice(out, func(i, j int) bool { return out[i].from < out[j].from })
	return
}
func foremost(n int, ls []iv, o int, t, hop float64) ([]float64, []int) {
	at, via := make([]float64, n), make([]int, n)
	for i := range at { at[i] = 999 }
	at[o] = t; via[o] = -1
	for ch := true; ch; {
		ch = false
		for _, l := range ls {
			for _, d := range [2][2]int{{l.a, l.b}, {l.b, l.a}} {
				if x := max(at[d[0]], l.from+3*hop) + hop; x <= l.to && x < at[d[1]] { at[d[1]], via[d[1]], ch = x, d[0], true }
			}
		}
	}
	return at, via
}

func main() {
	debug.SetGCPercent(400)
	cores, draws, first, out, only := flag.Int("c", 21, ""), flag.Int("d", 1, ""), flag.Int("f", 0, ""), flag.String("o", "", ""), flag.Int("class", -1, "")
	verbose := flag.Bool("v", false, "")
	flag.Parse()
	var seeds []int
	for _, a := range flag.Args() {
		if b, err := os.ReadFile(a); err == nil { a = string(b) }
		for _, f := range strings.Fields(a) {
			lo, hi, ok := strings.Cut(f, "-")
			x, _ := strconv.Atoi(lo); y := x
			if ok { y, _ = strconv.Atoi(hi) }
			for ; x <= y; x++ { seeds = append(seeds, x) }
		}
	}
	jobs := make(chan [2]int)
	var wg sync.WaitGroup
	var mu sync.Mutex
	for range *cores {
		wg.Go(func() {
			for j := range jobs {
				w := worlds.Random(int64(j[0]))
				lo, hi := 99, 0
				for _, p := range w.Phones { lo, hi = min(lo, p.Cap), max(hi, p.Cap) }
				if *only >= 0 && (hi == 2 && lo == 2) != (*only == 2) { continue }
				w.Seed += int64(j[1]) * 1000003
				if knob.B("Xnofault", 0) { w.Faults = nil; w.Prepare() }
				if knob.B("Xnolife", 0) { w.Radio.LinkMeanLifeS = 0 }
				if knob.B("Xfast", 0) { w.Radio.DeviceMbitS = 20 }
				if knob.B("Xscan", 0) { w.Radio.ScanS, w.Radio.ScanBeacons = 1, 24 }
				if knob.B("Xnofail", 0) { w.Radio.DialFailure = 0 }
				opt := sim.Options{Cores: 1, Dir: *out}
				if knob.Trace {
					var now time.Duration
					opt.ObserveEvery = time.Millisecond
					opt.Observe = func(v sim.View) { now = v.Now }
					m := map[uint64]int{}
					for i := range w.Phones { m[uint64(air.AddrOf(i))] = i }
					knob.Now = func(a uint64) (int, float64) { return m[a], now.Seconds() }
				}
				if knob.B("oracle", 0) || knob.B("oracle2", 0) {
					var now time.Duration
					opt.Observe = func(v sim.View) { now = v.Now }
					m := map[uint64]int{}
					for i := range w.Phones { m[uint64(air.AddrOf(i))] = i }
					knob.Near = func(a uint64) (out []uint64) { for _, q := range w.AppendNeighbours(nil, m[a], now) { out = append(out, uint64(air.AddrOf(int(q)))) }; return }
				}
				if *out != "" { w.Write(*out + "/sc") }
				r, err := sim.Run(context.Background(), w, opt)
				if err != nil { fmt.Println(j, "ERR", err); continue }
				worst, phone, send, owed := r.Slowest()
				ls := links(r.Result)
				var s scenario.Send
				if len(w.Sends) > 0 { s = w.Sends[send] }
				at, via := foremost(len(w.Phones), ls, s.Phone, s.At.Seconds(), w.Radio.HopS())
				mu.Lock()
				rd := w.Radio
				fail := 0
				if r.Err() != nil { fail = 1 }
				fmt.Printf("%d %d %d %.1f topo=%.1f %s cap=%d-%d n=%d slots=%.0f ref=%d mbit=%g dial=%v/%g scan=%g/%d life=%g hop=%.3f loss=%g faults=%d sends=%d sp=%.1f %v | p%d>p%d t=%.1f owed=%.0f air=%.3f\n", j[0], j[1], fail, worst.Seconds(), at[phone]-owed.Seconds()+30,
					w.Name[strings.LastIndex(w.Name, "-")+1:], lo, hi, len(w.Phones), r.SlotsPerPhone, r.Refused, rd.DeviceMbitS, strings.ReplaceAll(fmt.Sprint(rd.DialS), " ", ","), rd.DialFailure, rd.ScanS, rd.ScanBeacons, rd.LinkMeanLifeS, rd.HopS(), rd.LossEdge, len(w.Faults), len(w.Sends), min(r.SpreadMaxS, 60), s.Kind, s.Phone, phone, s.At.Seconds(), owed.Seconds(), r.AirtimeRatio)
				if *verbose {
					fmt.Println(r.Err(), s)
					var path []string
					for p := phone; p >= 0 && at[p] < 999; p = via[p] {
						path = append([]string{fmt.Sprintf("p%d(c%d,h%d)@%.1f/%.1f", p, w.Phones[p].Cap, len(w.AppendNeighbours(nil, p, owed-15*time.Second)), at[p], min(r.HandedAt(p, send).Seconds(), 999))}, path...)
					}
					fmt.Println(strings.Join(path, " "))
					for t := math.Floor(max(0, s.At.Seconds()-4)); t < owed.Seconds()+2; t++ {
						up := make([]int, len(w.Phones)); deg := make([]int, len(up))
						for i := range up { up[i] = i }
						var find func(int) int
						find = func(x int) int { if up[x] != x { up[x] = find(up[x]) }; return up[x] }
						for _, l := range ls { if l.from <= t && t < l.to { up[find(l.a)] = find(l.b); deg[l.a]++; deg[l.b]++ } }
						g := map[int][]int{}; has := 0
						for i := range up { g[find(i)] = append(g[find(i)], i); if r.HandedAt(i, send).Seconds() <= t { has++ } }
						var ps []string
						for _, m := range g {
							x := fmt.Sprint(len(m)); h := 0
							var ends []string
							for _, i := range m { if deg[i] < w.Phones[i].Cap && len(ends) < 4 { ends = append(ends, fmt.Sprint(i)) }; if r.HandedAt(i, send).Seconds() <= t { h++ } }
							if h > 0 { x += "*" }
							ps = append(ps, fmt.Sprintf("%03d%s(%s)", m[0], x, strings.Join(ends, ",")))
						}
						sort.Strings(ps)
						for i := range ps { ps[i] = ps[i][3:] }
						fmt.Printf("t=%.0f has=%d pieces=%d %s\n", t, has, len(ps), strings.Join(ps[:min(len(ps), 16)], " "))
					}
				}
				mu.Unlock()
			}
		})
	}
	for d := *first; d < *first+*draws; d++ { for _, s := range seeds { jobs <- [2]int{s, d} } }
	close(jobs); wg.Wait()
}
