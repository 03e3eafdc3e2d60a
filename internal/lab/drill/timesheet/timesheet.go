// Package timesheet says where the time of a drill went: how long each phase's messages took, what the machines did
// meanwhile, and which of them were last.
package timesheet

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// FileName is that of the sheet, in a drill's record.
const FileName = "time.md"

// Run is a drill that has been judged.
type Run struct {
	*judge.Result
	Homes    []int // each phone's machine
	Machines []Machine
}

// Write returns the sheet, as Markdown.
func Write(run Run) string {
	if len(run.Spreads) == 0 {
		return "# Where the time went\n\nNo message was timed.\n"
	}
	s := sheet{Run: run}
	s.say("# Where the time went")
	s.say("At p99 a message took %s s to the last phone. The limit is %s s, for the fewest hops on idle radios.",
		seconds(run.SpreadP99S), seconds(run.FloorP99S))
	phases := s.phases()
	s.messages(phases)
	s.healing()
	s.machines(phases)
	s.last(phases)
	return strings.TrimSuffix(s.text.String(), "\n")
}

type sheet struct {
	Run
	text strings.Builder
}

func (s *sheet) say(format string, args ...any) { fmt.Fprintf(&s.text, format+"\n\n", args...) }

// table takes the heading first.
func (s *sheet) table(rows [][]string) {
	w := tabwriter.NewWriter(&s.text, 0, 0, 1, ' ', 0)
	for _, row := range slices.Insert(rows, 1, slices.Repeat([]string{"---"}, len(rows[0]))) {
		fmt.Fprintf(w, "| %s\t|\n", strings.Join(row, "\t| "))
	}
	_ = w.Flush() // a strings.Builder cannot fail
	s.text.WriteString("\n")
}

// phases divides the sends at the moment when most phones came back, if several did.
func (s *sheet) phases() []scenario.Span {
	const several = 3
	sends, returns := s.Run.Run.World.Sends, map[time.Duration]int{}
	all := scenario.Span{From: sends[0].At.Truncate(time.Second), To: sends[len(sends)-1].At.Truncate(time.Second) + time.Second}
	for _, h := range s.Heals {
		returns[h.Away.To.Round(time.Second)]++
	}
	if at := byCount(returns); len(at) > 0 && returns[at[0]] >= several && all.From < at[0] && at[0] < all.To {
		return []scenario.Span{{From: all.From, To: at[0]}, {From: at[0], To: all.To}}
	}
	return []scenario.Span{all}
}

func (s *sheet) messages(phases []scenario.Span) {
	s.say("## Each phase")
	s.say("Seconds from the send, until it was saved, and until half, 90%% and the last of the phones had it. " +
		"Half and 90%% are of the watched phones that had no fault. Each column has its own percentile.")
	rows, steady := [][]string{{"sent", "message", "saved", "half", "90%", "last", "long tail"}}, s.steadyPhones()
	for _, phase := range phases {
		for _, kind := range []message.Kind{message.SOS, message.Status} {
			var columns [5][]float64
			for _, spread := range s.Spreads {
				if send := s.Run.Run.World.Sends[spread.Send]; send.Kind == kind && phase.From <= send.At && send.At < phase.To {
					for i, took := range s.steps(spread, steady) {
						columns[i] = append(columns[i], took)
					}
				}
			}
			if len(columns[0]) == 0 {
				continue
			}
			for i, share := range []float64{0.5, 0.99} {
				row := []string{during(phase), [...]string{"typical ", "p99 "}[i] + kind.String()}
				for _, column := range columns {
					row = append(row, seconds(quantile(column, share)))
				}
				rows = append(rows, row)
			}
		}
	}
	s.table(rows)
}

// steadyPhones is a sample of the watched phones that had no fault.
func (s *sheet) steadyPhones() (phones []int) {
	const enough = 400
	world, faulty := s.Run.Run.World, map[int]bool{}
	for _, fault := range world.Faults {
		faulty[fault.Phone] = true
	}
	watch := s.Run.Run.Watch
	for phone := 0; phone < len(world.Phones); phone += watch * max(len(world.Phones)/watch/enough, 1) {
		if !faulty[phone] {
			phones = append(phones, phone)
		}
	}
	return phones
}

// steps is one message's figures, in the order of the columns.
func (s *sheet) steps(spread judge.Spread, phones []int) [5]float64 {
	sentAt, last := s.Run.Run.World.Sends[spread.Send].At, inSeconds(spread.All.Took)
	var took []float64
	for _, phone := range phones {
		if at := s.HandedAt(phone, spread.Send); at != scenario.Never {
			took = append(took, min((at-sentAt).Seconds(), last)) // one that was out of reach is no part of its spread
		}
	}
	if len(took) == 0 {
		took = []float64{last}
	}
	half, most := quantile(took, 0.5), quantile(took, 0.9)
	tail := last
	if !math.IsInf(last, 0) {
		tail -= most
	}
	return [...]float64{(s.Run.Run.Saves[spread.Send].Done - sentAt).Seconds(), half, most, last, tail}
}

func (s *sheet) healing() {
	var took []float64
	for _, h := range s.Heals {
		took = append(took, inSeconds(h.Took))
	}
	if len(took) > 0 {
		s.say("Of %d phones that came back, half had healed in %s s, 90%% in %s s, and the last in %s s.",
			len(took), seconds(quantile(took, 0.5)), seconds(quantile(took, 0.9)), seconds(quantile(took, 1)))
	}
}

func during(span scenario.Span) string {
	return fmt.Sprintf("%.0f to %.0f s", span.From.Seconds(), span.To.Seconds())
}

func inSeconds(d time.Duration) float64 {
	if d == scenario.Never {
		return math.Inf(1)
	}
	return d.Seconds()
}

func seconds(value float64) string {
	if value >= scenario.Never.Seconds()/2 {
		return "never"
	}
	return fmt.Sprintf("%.2f", value)
}

// quantile sorts some values, of which there is at least one.
func quantile(values []float64, share float64) float64 {
	slices.Sort(values)
	return values[min(int(share*float64(len(values))), len(values)-1)]
}

// byCount lists the commonest first.
func byCount[K cmp.Ordered](counts map[K]int) []K {
	return slices.SortedFunc(maps.Keys(counts), func(a, b K) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
}
