// Package dbg traces the slowest hand-overs of a simulated run. It is for trials only.
package dbg

import (
	"fmt"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/radio"
)

func On(name string) bool { return slices.Contains(strings.Split(os.Getenv("TRY"), ","), name) }

var Margin = On("margin")
var GivenUp [6]atomic.Int64

var Lenient = On("lenient")

type Rec struct {
	Got, Born, Offer, Ask, LastAsk float32
	From                           int16
	Word, Asks, Lane, Offers       int8
	Pulled, Fresh                  bool
}

type Node struct {
	Phone         int
	Shift         time.Duration
	Verbose       bool
	Slow, SOSOnly bool
	Rate          float64
	recs          []Rec
	Away          float32
}

var (
	mu    sync.RWMutex
	index = map[message.Key]int{}
	keys  []message.Key
	saved []float32
	odd   []bool
	addrs = map[radio.Addr]int{}
	nodes = map[int]*Node{}
)

func New(phone int, addr radio.Addr, shift, now time.Duration) *Node {
	if os.Getenv("TRACE") == "" {
		return nil
	}
	mu.Lock()
	defer mu.Unlock()
	if nodes[phone] == nil {
		nodes[phone] = &Node{Phone: phone, Verbose: slices.Contains(strings.Split(os.Getenv("TRACE"), ","), strconv.Itoa(phone))}
	}
	n := nodes[phone]
	n.Shift, addrs[addr], n.Away = shift, phone, float32(now.Seconds())
	return n
}

func Phone(a radio.Addr) int { mu.RLock(); defer mu.RUnlock(); return addrs[a] }

func (n *Node) T(t time.Duration) float32 { return float32((t - n.Shift).Seconds()) }

func (n *Node) Publish(now time.Duration, k message.Key, rejoining bool) {
	i := Index(k)
	mu.Lock()
	saved[i], odd[i] = n.T(now), rejoining
	mu.Unlock()
}

func Index(k message.Key) int {
	mu.RLock()
	i, ok := index[k]
	mu.RUnlock()
	if !ok {
		mu.Lock()
		if i, ok = index[k]; !ok {
			i = len(keys)
			index[k], keys, saved, odd = i, append(keys, k), append(saved, 0), append(odd, true)
		}
		mu.Unlock()
	}
	return i
}

func (n *Node) Rec(k message.Key) *Rec {
	i := Index(k)
	for len(n.recs) <= i {
		n.recs = append(n.recs, Rec{})
	}
	return &n.recs[i]
}

func (n *Node) Log(now time.Duration, f string, a ...any) {
	if n != nil && n.Verbose {
		fmt.Printf("V %d %.2f %s\n", n.Phone, n.T(now), fmt.Sprintf(f, a...))
	}
}

func Dump() {
	if len(nodes) == 0 {
		return
	}
	type late struct {
		p, i int
		d    float32
	}
	// Messages that took over 12 s to reach 300 phones began outside the mesh.
	soon := make([]int, len(keys))
	for _, n := range nodes {
		for i, r := range n.recs {
			if r.Got != 0 && r.Fresh && r.Got-saved[i] < 12 {
				soon[i]++
			}
		}
	}
	var worst []late
	var over [3]int
	blame := map[string]float32{}
	for p, n := range nodes {
		w := late{p: p}
		for i, r := range n.recs {
			d := r.Got - saved[i]
			if r.Got == 0 || odd[i] || soon[i] < 300 || saved[i] < n.Away && r.Got > n.Away-15 || d < 15 {
				continue
			}
			for j := range over {
				if d > float32(15+5*j) {
					over[j]++
				}
			}
			if d > w.d {
				w.i, w.d = i, d
			}
			for hops := 0; d > 20 && r.From >= 0 && hops < 500; hops++ {
				up := nodes[int(r.From)].recs[i]
				if !r.Pulled {
					blame[fmt.Sprint("push fresh=", r.Fresh)] += r.Got - up.Got
				} else {
					k := fmt.Sprint("pull word=", r.Word, " lane=", r.Lane)
					o, a := max(r.Offer, up.Got), max(r.Ask, up.Got)
					blame[k+" unoffered"] += o - up.Got
					blame[k+" unasked"] += a - o
					blame[k+" unserved"] += r.Got - a
				}
				r = up
			}
		}
		worst = append(worst, w)
	}
	var slow [4]int
	for _, n := range nodes {
		for i, b := range []bool{n.Rate < 1e6, n.Rate < 47000, n.Slow, n.SOSOnly} {
			if b {
				slow[i]++
			}
		}
	}
	var ph [3]int
	for _, w := range worst {
		for j := range ph {
			if w.d > float32(15+5*j) {
				ph[j]++
			}
		}
	}
	var stuck [3]int
	for _, n := range nodes {
		for i, r := range n.recs {
			for j := range stuck {
				if r.Got != 0 && r.Offer != 0 && !odd[i] && soon[i] >= 300 && saved[i] > n.Away && r.Got-r.Offer > float32(6+4*j) {
					stuck[j]++
				}
			}
		}
	}
	fmt.Println("HAND", over, "phones", ph, "offered6/10/14", stuck, "slow", slow, "gaveup", GivenUp[0].Load(), GivenUp[1].Load(), GivenUp[2].Load())
	for k, v := range blame {
		fmt.Printf("BLAME %.2f %s\n", v/float32(over[1]), k)
	}
	sort.Slice(worst, func(a, b int) bool { return worst[a].d > worst[b].d })
	seen := map[int]bool{}
	for _, w := range worst {
		if seen[w.i] || len(seen) == 25 || w.d == 0 {
			continue
		}
		seen[w.i] = true
		fmt.Printf("LATE phone %d msg %d %v saved %.1f took %.1f\n", w.p, w.i, keys[w.i].Kind(), saved[w.i], w.d)
		for p, hops := w.p, 0; hops < 500; hops++ {
			r := nodes[p].recs[w.i]
			if r.From < 0 {
				break
			}
			if up := nodes[int(r.From)].recs[w.i]; r.Got-up.Got > 1.5 {
				fmt.Printf("  HOP %d: %d<-%d %.1f..%.1f born %.1f fresh %v pulled %v offer %.1f x%d word %d ask %.1f..%.1f x%d lane %d\n", hops, p, r.From, up.Got, r.Got, r.Born, r.Fresh, r.Pulled, r.Offer, r.Offers, r.Word, r.Ask, r.LastAsk, r.Asks, r.Lane)
			}
			p = int(r.From)
		}
	}
}
