package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/message"
)

// The box that a plot's data fills, in the units of its SVG element.
const plotLeft, plotRight, plotTop, plotBottom = 52, 466, 24, 220

// mostPoints bounds one series.
const mostPoints = 600

type plot struct {
	Title, Caption, X, Y string
	XTicks, YTicks       []tick
	Series               []series // none if there is nothing to show
}

type tick struct {
	At    int
	Label string
}

type series struct {
	Name, Class string // the class is a colour, followed by "line" or "dots"
	Path        string
	points      []point
}

func plots(result *judge.Result, m *movie) []plot {
	world := result.Run.World
	var sos, status []point
	var sosTook, statusTook, sent, received []float64
	for _, s := range result.Spreads {
		send, took := world.Sends[s.Send], s.All.Took.Seconds()
		if send.Kind == message.SOS {
			sos, sosTook = append(sos, point{send.At.Seconds(), took}), append(sosTook, took)
		} else {
			status, statusTook = append(status, point{send.At.Seconds(), took}), append(statusTook, took)
		}
	}
	var floor []point
	if len(result.Spreads) > 0 {
		floor = []point{{0, result.FloorP99S}, {world.DurationS, result.FloorP99S}}
	}
	for _, log := range result.Run.Phones {
		const bytesPerMbit = 125_000
		sent = append(sent, float64(log.SentBytes)/bytesPerMbit/world.DurationS)
		received = append(received, float64(log.ReceivedBytes)/bytesPerMbit/world.DurationS)
	}
	var on, largest []point
	for i, f := range m.Frames {
		t := m.DurationS * float64(i) / float64(len(m.Frames)-1)
		on, largest = append(on, point{t, float64(f.On)}), append(largest, point{t, float64(f.Largest)})
	}
	return []plot{
		plot{
			Title: "Spread time through the run", X: "sent at (s)", Y: "seconds to the last phone",
			Caption: fmt.Sprintf("A dot is a message. Past %d of a kind, it is the slowest of a few sent together.", mostPoints),
		}.of(series{Name: "status", Class: "blue dots", points: peaks(status)}, series{Name: "SOS", Class: "amber dots", points: peaks(sos)},
			series{Name: "the radio's floor, p99", Class: "grey line", points: floor}),
		plot{
			Title: "Spread time, fastest to slowest", X: "share of messages (%)", Y: "seconds to the last phone",
			Caption: "A message that never arrived counts as the length of the run.",
		}.of(series{Name: "status", Class: "blue line", points: ranked(statusTook)}, series{Name: "SOS", Class: "amber line", points: ranked(sosTook)}),
		plot{
			Title: "Airtime, quietest phone to busiest", X: "share of phones (%)", Y: "Mbit/s",
			Caption: fmt.Sprintf("Each phone's mean over the whole run, with overhead and retries. Its radio has %g Mbit/s for both together.", world.Radio.DeviceMbitS),
		}.of(series{Name: "received", Class: "blue line", points: ranked(received)}, series{Name: "sent", Class: "amber line", points: ranked(sent)}),
		plot{
			Title: "One mesh, or many", X: "time (s)", Y: "phones",
			Caption: "Where the lines meet, links join every phone that is on the air.",
		}.of(series{Name: "on the air", Class: "grey line", points: on}, series{Name: "in the largest cluster", Class: "blue line", points: largest}),
	}
}

// peaks thins points by keeping the highest of each few, so that thinning never flatters.
func peaks(points []point) []point {
	var kept []point
	for few := range slices.Chunk(points, max(1, (len(points)+mostPoints-1)/mostPoints)) {
		highest := few[0]
		for _, p := range few {
			if p.y >= highest.y {
				highest = p
			}
		}
		kept = append(kept, highest)
	}
	return kept
}

// ranked sorts values, and plots each against its percentile.
func ranked(values []float64) []point {
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	points := make([]point, len(values))
	for i, value := range values {
		points[i] = point{100 * float64(i+1) / float64(len(values)), value}
	}
	return append([]point{{0, values[0]}}, peaks(points)...)
}

// of scales the series that have points into the plot's box. Both axes begin at zero.
func (p plot) of(all ...series) plot {
	p.Series = slices.DeleteFunc(all, func(s series) bool { return len(s.points) == 0 })
	var most point
	for _, s := range p.Series {
		for _, at := range s.points {
			most = point{max(most.x, at.x), max(most.y, at.y)}
		}
	}
	var x, y func(float64) float64
	p.XTicks, x = axis(most.x, plotLeft, plotRight)
	p.YTicks, y = axis(most.y, plotBottom, plotTop)
	for i, s := range p.Series {
		var path strings.Builder
		for j, at := range s.points {
			format := "L%.1f %.1f"
			if j == 0 || strings.HasSuffix(s.Class, "dots") {
				format = "M%.1f %.1fh0"
			}
			fmt.Fprintf(&path, format, x(at.x), y(at.y))
		}
		p.Series[i].Path = path.String()
	}
	return p
}

// axis chooses round ticks from zero to most or just past it, and returns the scale that goes with them.
func axis(most, start, end float64) ([]tick, func(float64) float64) {
	if most <= 0 {
		most = 1
	}
	const mostIntervals = 6
	step := math.Pow(10, math.Floor(math.Log10(most/mostIntervals)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most/step > mostIntervals {
			step *= factor
		}
	}
	intervals := math.Ceil(most/step - 1e-9)
	scale := func(value float64) float64 { return start + (end-start)*value/(intervals*step) }
	var ticks []tick
	for i := range int(intervals) + 1 {
		value := float64(i) * step
		ticks = append(ticks, tick{int(math.Round(scale(value))), strconv.FormatFloat(value, 'f', -1, 32)})
	}
	return ticks, scale
}
