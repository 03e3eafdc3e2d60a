package judge

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// timeline is what the faults did to one phone.
type timeline struct {
	down       []scenario.Span // crashed or paused; they may overlap
	absent     []scenario.Span // down, or with its radio off
	crashes    []time.Duration
	wipes      []time.Duration
	diskLosses []time.Duration // wipes and restores
}

func timelines(world *scenario.Scenario) []timeline {
	type cause struct {
		phone int
		kind  scenario.FaultKind
	}
	lines := make([]timeline, len(world.Phones))
	open := map[cause][2]int{} // where its span is in absent, and in down unless that is -1
	finish := func(f scenario.Fault, kind scenario.FaultKind) {
		if place, ok := open[cause{f.Phone, kind}]; ok {
			if lines[f.Phone].absent[place[0]].To = f.At; place[1] >= 0 {
				lines[f.Phone].down[place[1]].To = f.At
			}
			delete(open, cause{f.Phone, kind})
		}
	}
	for _, f := range world.Faults {
		line := &lines[f.Phone]
		switch f.Kind {
		case scenario.Crash, scenario.Pause, scenario.RadioOff:
			if f.Kind == scenario.Crash {
				line.crashes = append(line.crashes, f.At)
			}
			if _, already := open[cause{f.Phone, f.Kind}]; !already {
				open[cause{f.Phone, f.Kind}] = line.leave(f)
			}
		case scenario.Start:
			finish(f, scenario.Crash)
			finish(f, scenario.Pause)
		case scenario.Resume:
			finish(f, scenario.Pause)
		case scenario.RadioOn:
			finish(f, scenario.RadioOff)
		case scenario.Wipe:
			line.wipes, line.diskLosses = append(line.wipes, f.At), append(line.diskLosses, f.At)
		case scenario.Restore:
			line.diskLosses = append(line.diskLosses, f.At)
		case scenario.Backup, scenario.Clock:
		}
	}
	for phone := range lines {
		if !world.Phones[phone].Honest() { // as good as switched off: owed nothing, and no way through
			lines[phone].leave(scenario.Fault{Kind: scenario.Crash})
		}
	}
	return lines
}

// Absences gives, by phone, the periods for which it is crashed, paused or has its radio off. A stranger is always absent.
func Absences(world *scenario.Scenario) (spans [][]scenario.Span) {
	for _, line := range timelines(world) {
		spans = append(spans, line.absent)
	}
	return spans
}

// leave begins an absence with no end yet, and returns where it stands in absent and in down.
func (l *timeline) leave(f scenario.Fault) [2]int {
	span := scenario.Span{From: f.At, To: scenario.Never}
	if l.absent = append(l.absent, span); f.Kind == scenario.RadioOff {
		return [2]int{len(l.absent) - 1, -1}
	}
	l.down = append(l.down, span)
	return [2]int{len(l.absent) - 1, len(l.down) - 1}
}

// A phone is gone from the instant of a fault, and is back at the instant of its return.
func untouched(gaps []scenario.Span, from, to time.Duration) bool {
	for _, gap := range gaps {
		if gap.From <= to && from < gap.To {
			return false
		}
	}
	return true
}

func anyBetween(times []time.Duration, from, to time.Duration) bool {
	return slices.ContainsFunc(times, func(t time.Duration) bool { return from <= t && t <= to })
}

func (l *timeline) running(from, to time.Duration) bool  { return untouched(l.down, from, to) }
func (l *timeline) present(from, to time.Duration) bool  { return untouched(l.absent, from, to) }
func (l *timeline) crashed(from, to time.Duration) bool  { return anyBetween(l.crashes, from, to) }
func (l *timeline) lostDisk(from, to time.Duration) bool { return anyBetween(l.diskLosses, from, to) }
