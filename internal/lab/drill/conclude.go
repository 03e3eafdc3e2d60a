//go:build unix

package drill

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	json "github.com/go-json-experiment/json/v1"
	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight/internal/lab/drill/fleet"
	"floodlight.example/floodlight/internal/lab/drill/timesheet"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// A machine kept up with real time if it stayed within all three.
const (
	mostRadioLateS  = 0.010 // one hop, at the default latency
	mostScriptLateS = 0.100
	mostBusyShare   = 0.95 // nodes yield to the radio, so they starve before it is late
)

// conclude replays the journals, which are in order, and writes and judges the record.
func conclude(options Options, homes []int, journals []fleet.Journal) (*Outcome, error) {
	options.say("Judging the run.")
	recorder := record.New(options.World, record.Options{Harness: "drill", Protocol: options.Protocol, Watch: options.Watch, RealFaults: true})
	machines := make([]*history, options.machines())
	var replays errgroup.Group
	replays.SetLimit(runtime.NumCPU())
	for index := range machines {
		machines[index] = newHistory(options.World, homes, index, recorder)
		replays.Go(func() error { return machines[index].replay(journals) })
	}
	if err := replays.Wait(); err != nil {
		return nil, err
	}
	faults, notes := realFaults(options.World, homes, machines)
	for _, fault := range faults {
		recorder.Fault(fault)
	}
	outcome, figures := &Outcome{Troubles: idleness(options.World, machines)}, []Figures{}
	for _, h := range machines {
		outcome.Troubles = append(outcome.Troubles, h.troubles...)
		if h.figures != nil {
			figures = append(figures, *h.figures)
		}
	}
	for _, note := range slices.Concat(paceNotes(figures), refusalNotes(figures), abridge(notes), abridge(outcome.Troubles)) {
		recorder.Note(note)
	}
	text, err := json.MarshalIndent(figures, "", "  ")
	if err == nil {
		err = os.WriteFile(filepath.Join(options.Out, "machines.json"), append(text, '\n'), 0o644)
	}
	if err == nil {
		outcome.Report, err = recorder.Finish(options.Out)
	}
	if err != nil {
		return nil, err
	}
	outcome.Timesheet = timesheet.Write(timesheet.Run{Result: outcome.Result, Homes: homes, Machines: forTimesheet(machines)})
	return outcome, os.WriteFile(filepath.Join(options.Out, timesheet.FileName), []byte(outcome.Timesheet), 0o644)
}

func forTimesheet(histories []*history) (machines []timesheet.Machine) {
	for _, h := range histories {
		m := timesheet.Machine{Phones: len(h.phones), Failed: len(h.down)+len(h.frozen) > 0}
		if h.figures != nil {
			m.Samples = h.figures.Samples
		}
		machines = append(machines, m)
	}
	return machines
}

// idleness fails a run that has tested nothing, since that breaks no promise.
func idleness(world *scenario.Scenario, machines []*history) (troubles []string) {
	switch {
	case !slices.ContainsFunc(machines, func(h *history) bool { return h.started }):
		return []string{"no phone ran, so the drill shows nothing"}
	case len(world.Sends) > 0 && !slices.ContainsFunc(machines, func(h *history) bool { return h.answered }):
		return []string{"none of the scenario's sends was answered, so the drill shows nothing"}
	}
	return nil
}

func abridge(notes []string) []string {
	const most = 20
	if len(notes) <= most {
		return notes
	}
	return append(notes[:most:most], fmt.Sprintf("More befell machines or nodes than these notes list: %d more things.", len(notes)-most))
}

// paceNotes says whether the run kept up with real time, and what it cost.
func paceNotes(machines []Figures) []string {
	var worst, sum Figures
	behind := 0
	for _, f := range machines {
		if f.RadioLateP99S > mostRadioLateS || f.ScriptLateP99S > mostScriptLateS || f.BusiestShare > mostBusyShare {
			behind++
		}
		worst.RadioLateP99S, worst.ScriptLateP99S = max(worst.RadioLateP99S, f.RadioLateP99S), max(worst.ScriptLateP99S, f.ScriptLateP99S)
		worst.BusiestShare, worst.MostNodeResidentMB = max(worst.BusiestShare, f.BusiestShare), max(worst.MostNodeResidentMB, f.MostNodeResidentMB)
		sum.HandOvers, sum.NodesCPUS, sum.HarnessCPUS = sum.HandOvers+f.HandOvers, sum.NodesCPUS+f.NodesCPUS, sum.HarnessCPUS+f.HarnessCPUS
		sum.FailedHandOvers, sum.FirstHandOverFailure = sum.FailedHandOvers+f.FailedHandOvers, cmp.Or(sum.FirstHandOverFailure, f.FirstHandOverFailure)
	}
	pace := "The run kept up with real time."
	if behind > 0 {
		pace = fmt.Sprintf("The run DID NOT KEEP UP with real time on %d of %d machines, so its times are too long.", behind, len(machines))
	}
	notes := []string{fmt.Sprintf("%s At worst, the radio was %.1f ms late at p99, sends and faults %.1f ms, and the CPU %.0f%% busy.",
		pace, 1000*worst.RadioLateP99S, 1000*worst.ScriptLateP99S, 100*worst.BusiestShare)}
	if count := float64(sum.HandOvers); count > 0 {
		notes = append(notes, fmt.Sprintf("Over the whole run, a hand-over cost %.0f µs of CPU in the nodes, and %.0f µs in the radio and the applications.",
			1e6*sum.NodesCPUS/count, 1e6*sum.HarnessCPUS/count))
	}
	if sum.FailedHandOvers > 0 {
		notes = append(notes, fmt.Sprintf("%d requests for a hand-over failed and were made again, such as: %s", sum.FailedHandOvers, sum.FirstHandOverFailure))
	}
	return notes
}

func describe(span scenario.Span) string {
	return fmt.Sprintf("from %.1f s to %.1f s", span.From.Seconds(), span.To.Seconds())
}
