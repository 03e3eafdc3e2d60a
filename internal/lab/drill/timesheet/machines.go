package timesheet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// Machine is one machine's part of a drill.
type Machine struct {
	Phones  int
	Failed  bool     // it lost power or stood still
	Samples []Sample // since its last start
}

// Sample is what a machine has spent so far. Only Linux gives the figures of its cores and threads.
type Sample struct {
	AtS float64 `json:"t_s"`
	// Of the cores that the drill may use, whoever used them.
	ProgramsS float64 `json:"programs_s"`
	KernelS   float64 `json:"kernel_s"`
	StolenS   float64 `json:"stolen_s"`
	IdleS     float64 `json:"idle_s"`
	// Of all its nodes. ReadyS is summed over their threads, and DiskS over all that the machine has.
	ComputingS float64 `json:"computing_s"`
	ReadyS     float64 `json:"ready_s"`
	DiskS      float64 `json:"disk_s"`
	SendingS   float64 `json:"sending_s"` // on their simulated radios
	HandOvers  float64 `json:"hand_overs"`
}

// measure is one figure of a machine, between two samples: a part over a whole.
type measure struct {
	name, format string
	part         func(Sample) float64
	whole        func(s Sample, phones int) float64
}

func cores(s Sample, _ int) float64      { return (s.ProgramsS + s.KernelS + s.StolenS + s.IdleS) / 100 }
func nodes(s Sample, phones int) float64 { return s.AtS * float64(phones) / 100 }

var (
	stolen = measure{"cores: taken by the host", "%.0f%%", func(s Sample) float64 { return s.StolenS }, cores}
	idle   = measure{"cores: idle", "%.0f%%", func(s Sample) float64 { return s.IdleS }, cores}
	ready  = measure{"a node: waiting for a core", "%.1f%%", func(s Sample) float64 { return s.ReadyS }, nodes}
	disk   = measure{"a node: waiting for the disk", "%.1f%%", func(s Sample) float64 { return s.DiskS }, nodes}
	cost   = measure{"µs a hand-over", "%.0f", func(s Sample) float64 { return 1e6 * s.ComputingS }, func(s Sample, _ int) float64 { return s.HandOvers }}

	measures = []measure{
		{"cores: in programs", "%.0f%%", func(s Sample) float64 { return s.ProgramsS }, cores},
		{"cores: in the kernel", "%.0f%%", func(s Sample) float64 { return s.KernelS }, cores},
		stolen, idle,
		{"a node: computing", "%.1f%%", func(s Sample) float64 { return s.ComputingS }, nodes},
		{"a node: sending", "%.1f%%", func(s Sample) float64 { return s.SendingS }, nodes},
		ready, disk, cost,
	}
)

// of goes by the samples that are nearest to the ends of a span.
func (m measure) of(machine Machine, span scenario.Span) (value float64, known bool) {
	if len(machine.Samples) == 0 {
		return 0, false
	}
	nearest := func(at time.Duration) Sample {
		off := func(s Sample) float64 { return math.Abs(s.AtS - at.Seconds()) }
		return slices.MinFunc(machine.Samples, func(a, b Sample) int { return cmp.Compare(off(a), off(b)) })
	}
	from, to := nearest(span.From), nearest(span.To)
	whole := m.whole(to, machine.Phones) - m.whole(from, machine.Phones)
	return (m.part(to) - m.part(from)) / whole, whole > 0
}

// among gives the median, the ninth in ten and the worst, or just the one.
func (m measure) among(machines []Machine, span scenario.Span) string {
	var values []float64
	for _, machine := range machines {
		if value, known := m.of(machine, span); known {
			values = append(values, value)
		}
	}
	shares := []float64{0.5, 0.9, 1}
	if m.name == idle.name {
		shares = []float64{0.5, 0.1, 0}
	}
	var figures []string
	for _, share := range shares[:min(len(shares), len(values)*len(values))] {
		figures = append(figures, fmt.Sprintf(m.format, quantile(values, share)))
	}
	return cmp.Or(strings.Join(figures, ", "), "-")
}

func (s *sheet) machines(phases []scenario.Span) {
	s.say("## What the machines did")
	if len(s.Machines) > 1 {
		s.say("The median machine, the ninth in ten, and the worst. Those that failed are left out.")
	}
	sound := slices.DeleteFunc(slices.Clone(s.Machines), func(m Machine) bool { return m.Failed || m.Phones == 0 })
	rows := [][]string{{""}}
	for _, m := range measures {
		rows = append(rows, []string{m.name})
	}
	for _, phase := range phases {
		rows[0] = append(rows[0], during(phase))
		for i, m := range measures {
			rows[i+1] = append(rows[i+1], m.among(sound, phase))
		}
	}
	s.table(rows)
	s.say("For the rest of its time a node waits for a frame or a timer.")
}

// last names the machines whose phones were last for the slowest messages.
func (s *sheet) last(phases []scenario.Span) {
	const slowest, mostRows = 0.9, 5
	if len(s.Machines) < 2 {
		return
	}
	var took []float64
	for _, spread := range s.Spreads {
		took = append(took, inSeconds(spread.All.Took))
	}
	from, slow, counts := quantile(took, slowest), 0, map[int]int{}
	for _, spread := range s.Spreads {
		if inSeconds(spread.All.Took) >= from && spread.All.LastPhone >= 0 {
			slow++
			counts[s.Homes[spread.All.LastPhone]]++
		}
	}
	phase, shown := phases[len(phases)-1], []measure{cost, stolen, idle, ready, disk}
	s.say("## Why the last were last")
	s.say("The slowest %d messages came last to these machines. Their figures are from %s. One that is like the median lies at a far end, or waited for others.",
		slow, during(phase))
	rows := [][]string{{"machine", "last for", "phones", "failed"}}
	for _, m := range shown {
		rows[0] = append(rows[0], m.name)
	}
	for _, index := range byCount(counts)[:min(len(counts), mostRows)] {
		machine, failed := s.Machines[index], "no"
		if machine.Failed {
			failed = "yes"
		}
		row := []string{fmt.Sprint(index), fmt.Sprint(counts[index]), fmt.Sprint(machine.Phones), failed}
		for _, m := range shown {
			row = append(row, m.among([]Machine{machine}, phase))
		}
		rows = append(rows, row)
	}
	s.table(rows)
}
