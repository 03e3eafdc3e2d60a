// County times the gateway protocol on many kinds of ground, with gateways alone and islands that take no time.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight/internal/lab/county"
)

type ground struct {
	name  string
	build func(*county.Builder)
}

// steady is the traffic for ground that could not carry the flood: a call every 90 s.
func steady(b *county.Builder) { b.Scatter(15, 180*time.Second, 1500*time.Second) }

func grounds() []ground {
	return []ground{
		{"valley", func(b *county.Builder) { b.Valley().Flood() }},
		{"valley, steady", func(b *county.Builder) { steady(b.Valley()) }},
		{"drifting", func(b *county.Builder) { b.Drifting().Flood() }},
		{"plain of 4 by 4", func(b *county.Builder) { b.Plain(4, 4).Flood() }},
		{"plain of 7 by 7, steady", func(b *county.Builder) { steady(b.Plain(7, 7)) }},
		{"chain of 6", func(b *county.Builder) { b.Chain(6, 0.15).Flood() }},
		{"chain of 4 at 50% loss, steady", func(b *county.Builder) { steady(b.Chain(4, 0.5)) }},
		{"star of 10", func(b *county.Builder) { b.Star(10, 0.15).Flood() }},
		{"crowd of 20", func(b *county.Builder) { b.Crowd(20, 0.15).Flood() }},
		{"pair", func(b *county.Builder) { b.Chain(2, 0.2).Flood() }},
		{"valley, duty 10%", func(b *county.Builder) { b.Valley().Flood().Packet.Duty = 0.1 }},
		{"valley, duty 1%, steady", func(b *county.Builder) { steady(b.Valley()); b.Packet.Duty = 0.01 }},
		{"valley, 100-byte packets", func(b *county.Builder) { b.Valley().Flood().Packet.PacketBytes = 100 }},
		{"valley, 51-byte packets, steady", func(b *county.Builder) { steady(b.Valley()); b.Packet.PacketBytes = 51 }},
		{"valley, 9,600 bit/s", func(b *county.Builder) { b.Valley().Flood().Packet.BitS = 9600 }},
		{"valley, 300 bit/s, steady", func(b *county.Builder) { steady(b.Valley()); b.Packet.BitS = 300 }},
	}
}

func main() {
	first, seeds := flag.Int64("seed", 1, "the first seed"), flag.Int("seeds", 9, "how many seeds for each ground")
	only := flag.String("only", "", "play only the grounds whose names have this `text`")
	flag.Parse()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ground\tp50 s\tp99 s\tworst p99 s\tmissed in all\tidle %\tworst idle %\tpackets a call")
	for _, g := range grounds() {
		if strings.Contains(g.name, *only) {
			fmt.Fprintf(table, "%s\t%s\n", g.name, summarise(g.play(*first, max(*seeds, 1))))
		}
	}
	table.Flush()
}

func (g ground) play(first int64, seeds int) []*county.Result {
	results := make([]*county.Result, seeds)
	var trials errgroup.Group
	trials.SetLimit(runtime.GOMAXPROCS(0))
	for i := range results {
		trials.Go(func() error {
			b := county.NewBuilder(first + int64(i))
			g.build(b)
			results[i] = b.Play(first + int64(i))
			return nil
		})
	}
	_ = trials.Wait() // none fails
	return results
}

// summarise gives medians over the seeds, but where a column says otherwise.
func summarise(results []*county.Result) string {
	var p50, p99, idle, packets []float64
	missed := 0
	for _, r := range results {
		p50, p99 = append(p50, r.Percentile(0.5).Seconds()), append(p99, r.Percentile(0.99).Seconds())
		idle, packets, missed = append(idle, 100*r.Idle), append(packets, float64(len(r.Sent))/float64(len(r.Got))), missed+r.Missed
	}
	median := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
	return fmt.Sprintf("%.0f\t%.0f\t%.0f\t%d\t%.1f\t%.1f\t%.1f", median(p50), median(p99), slices.Max(p99), missed, median(idle), slices.Max(idle), median(packets))
}
