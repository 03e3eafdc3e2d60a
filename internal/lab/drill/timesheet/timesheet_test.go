package timesheet_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/drill/timesheet"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// steady is a machine of ten phones, with a hundred hand-overs a second at each.
func steady(idle, costUS float64) timesheet.Machine {
	m := timesheet.Machine{Phones: 10}
	for at := 0.0; at <= 100; at += 5 {
		m.Samples = append(m.Samples, timesheet.Sample{
			AtS: at, ProgramsS: at * (1 - idle), IdleS: at * idle, HandOvers: 1000 * at, ComputingS: at * costUS / 1000, ReadyS: at * (1 - idle),
		})
	}
	return m
}

func TestSheetNamesTheTailAndTheMachineThatMadeIt(t *testing.T) {
	world, homes := scenario.New(), []int{}
	for phone := range 30 {
		world.Phones, homes = append(world.Phones, scenario.Phone{X: float64(phone), Cap: 5, Role: scenario.Resident}), append(homes, phone/10)
	}
	for i := range 20 {
		world.Sends = append(world.Sends, scenario.Send{At: time.Duration(40+i) * time.Second, Kind: message.SOS, Bytes: 10})
	}
	world.DurationS = 100
	if err := world.Prepare(); err != nil {
		t.Fatal(err)
	}
	recorder := record.New(world, record.Options{})
	for row, send := range world.Sends {
		id := message.ID{byte(row + 1)}
		recorder.Saved(row, send.At+10*time.Millisecond, id)
		for phone := range world.Phones {
			took := time.Duration(phone+1) * 100 * time.Millisecond
			if phone == 12 {
				took = 9 * time.Second
			}
			recorder.Handed(phone, send.At+took, id, recorder.Body(row))
		}
	}
	report, err := recorder.Finish("")
	if err != nil {
		t.Fatal(err)
	}
	machines := []timesheet.Machine{steady(0.5, 100), steady(0.1, 250), steady(0.6, 80)}
	sheet := regexp.MustCompile(` +`).ReplaceAllString(timesheet.Write(timesheet.Run{Result: report.Result, Homes: homes, Machines: machines}), " ")
	for _, line := range []string{
		"At p99 a message took 9.00 s",
		"| 40 to 60 s | typical sos | 0.01 | 1.70 | 2.90 | 9.00 | 6.10 |",
		"| cores: idle | 50%, 10%, 10% |",
		"| µs a hand-over | 100, 250, 250 |",
		"| 1 | 20 | 10 | no | 250 | 0% | 10% | 9.0% | 0.0% |",
	} {
		if !strings.Contains(sheet, line) {
			t.Errorf("it lacks %q:\n%s", line, sheet)
		}
	}
}
