package record

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	json "github.com/go-json-experiment/json/v1"
	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/report"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// AsRunDir is the folder, inside a record made with Options.RealFaults, that holds the scenario with
// the faults that really struck.
const AsRunDir = "as-run"

// aboutAir says how far the run's figures can be trusted where phones are near each other.
func aboutAir(world *scenario.Scenario) string {
	if !world.Air.Shared() {
		return "Interference between different phones' links is not modelled."
	}
	return "Phones share the air by a model with no collisions and no capture, in which dials take no air. " +
		"It is good to about a factor of two."
}

// Report is report.json, and the way to everything else about a finished run.
type Report struct {
	Scenario  string   `json:"scenario"`
	Seed      int64    `json:"seed"`
	Harness   string   `json:"harness"`
	Protocol  string   `json:"protocol"`
	Phones    int      `json:"phones"`
	DurationS float64  `json:"duration_s"`
	Watch     int      `json:"watch"`
	Notes     []string `json:"notes"`
	*judge.Result
	report.Findings     // empty unless the record is written
	Diagnostics     any `json:"diagnostics,omitempty"`

	dir string // where the record was written, if anywhere
}

// MakeDir makes the folder for a record. Call it before a run, so that a bad --out costs no time.
func MakeDir(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, "scenario.toml")); err == nil {
		return fmt.Errorf("%s holds a scenario; give the record a folder of its own", dir)
	}
	return os.MkdirAll(dir, 0o755)
}

// Finish judges the run and writes its record to dir, or nowhere if dir is empty. No other call may
// be under way or follow. A broken promise is no error here: see Report.Err.
func (r *Recorder) Finish(dir string) (*Report, error) {
	run := r.run()
	slices.Sort(r.notes)
	verdict := &Report{
		Scenario: r.world.Name, Seed: r.world.Seed, Harness: r.options.Harness, Protocol: r.options.Protocol,
		Phones: len(r.phones), DurationS: r.world.DurationS, Watch: r.options.Watch,
		Notes: slices.Concat(r.world.Notes, slices.Compact(r.notes), []string{aboutAir(r.world)}), Diagnostics: r.diagnostics,
	}
	if dir == "" {
		verdict.Result = judge.Judge(run)
		return verdict, nil
	}
	if err := MakeDir(dir); err != nil {
		return nil, err
	}
	var files errgroup.Group
	for _, write := range []func(string, *judge.Run) error{writeSaves, writeHanded, writeHeld, writeLinks, writeAirtime, writeAir, writePackets} {
		files.Go(func() error { return write(dir, run) })
	}
	if r.options.RealFaults {
		files.Go(func() error {
			return errors.Join(run.World.WriteFaults(dir), run.World.Write(filepath.Join(dir, AsRunDir)))
		})
	}
	verdict.Result = judge.Judge(run)
	var err error
	verdict.Findings, err = report.Write(dir, report.Run{
		Harness: verdict.Harness, Protocol: verdict.Protocol, Notes: verdict.Notes[len(r.world.Notes):], Result: verdict.Result,
	})
	err = errors.Join(err, writeSpreads(dir, verdict.Result), writeHeals(dir, verdict.Result), writeCalls(dir, verdict.Result), verdict.write(dir), files.Wait())
	if err != nil {
		return nil, err
	}
	verdict.dir = dir
	return verdict, nil
}

func (r *Report) write(dir string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "report.json"), append(text, '\n'), 0o644)
}

func (r *Recorder) run() *judge.Run {
	run := &judge.Run{
		World: r.world, Watch: r.options.Watch, Clock: r.clock, Saves: r.saves,
		Columns: r.columns.copies, Phones: make([]*judge.PhoneLog, len(r.phones)), AirUsed: r.airUsed, Idle: r.idle, Packets: r.packets,
	}
	if r.options.RealFaults {
		asRun := *r.world
		asRun.Faults = append([]scenario.Fault{}, r.faults...)
		slices.SortStableFunc(asRun.Faults, func(a, b scenario.Fault) int {
			return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Phone, b.Phone))
		})
		run.World = &asRun
	}
	for send := range r.saves {
		r.saves[send].Digest = judge.DigestOf(r.Body(send))
	}
	for i := range r.phones {
		log := &r.phones[i].PhoneLog
		slices.SortFunc(log.Held, compareIDs)
		log.Held = slices.Compact(log.Held)
		run.Phones[i] = log
	}
	return run
}
