package node_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/radio"
)

// marking is a node whose operator has marked its lines as thin.
type marking struct{ sim.Node }

func (m marking) Radio(now time.Duration, event *radio.Event) {
	event.Thin = event.Kind == radio.Up && event.Medium != 0
	m.Node.Radio(now, event)
}

func markedAt(end int) sim.Factory {
	return func(phone int, now time.Duration, cfg node.Config) (sim.Node, error) {
		n, err := untoldNodes(true)(phone, now, cfg)
		if phone == end {
			n = marking{n}
		}
		return n, err
	}
}

// lastStatuses runs two LANs, and also returns the first line as each of its ends last saw it.
func lastStatuses(t *testing.T, s *scenario.Scenario, factory sim.Factory) (*record.Report, []node.Status, [2]node.LinkStatus) {
	t.Helper()
	statuses := make([]node.Status, len(s.Phones))
	report := simulate(t, s, sim.Options{Factory: factory, Observe: func(view sim.View) {
		for phone := range statuses {
			n, now := view.Node(phone)
			statuses[phone] = n.Status(now)
		}
	}})
	var line [2]node.LinkStatus
	for end := range line {
		for _, l := range statuses[end*lanNodes].Links {
			if l.Peer == air.AddrOf((1-end)*lanNodes) {
				line[end] = l
			}
		}
	}
	t.Logf("SOS p99 %.1f s, %d refused, broken %v; the line is %+v", report.SOSSpreadP99S, report.Refused, report.Broken, line)
	return report, statuses, line
}

func wantOwnStatusAndAllSOS(t *testing.T, s *scenario.Scenario, statuses []node.Status) {
	t.Helper()
	var owed [2]uint64
	for _, send := range s.Sends {
		if owed[send.Phone/lanNodes]++; send.Kind == message.SOS {
			owed[1-send.Phone/lanNodes]++
		}
	}
	for _, send := range s.Sends {
		statuses[send.Phone].Received++
	}
	for phone, status := range statuses {
		if status.Received != owed[phone/lanNodes] || status.CatchingUp || status.CutOff != lanNodes {
			t.Errorf("node %d has %d of %d, lags by %d, and counts %d beyond the line", phone, status.Received, owed[phone/lanNodes], status.Lag, status.CutOff)
		}
	}
}

func busyBesideALine(seed int64, kbit float64) *scenario.Scenario {
	s := twoLANs(seed, kbit, 0, 60)
	pour(s, message.Status, 200, 100, 30, 90, all(s)...)
	pour(s, message.SOS, 80, 0.5, 30, 90, all(s)...)
	for range 12 { // which wait for the line, and must not pass for a full mesh
		pour(s, message.SOS, 80, 1, 50, 50.001, 3)
	}
	return s
}

func TestThinLineCarriesSOSAloneAndHoldsBackNoStatus(t *testing.T) {
	for name, c := range map[string]struct {
		kbit           float64
		markedAt       int
		want           link.Thinness
		mayMiss, draws int
	}{"by its rate": {3, -1, link.ThinByRate, 4, 14}, "by one end's mark": {20_000, lanNodes, link.ThinByMark, 0, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			draws.Usually(t, c.mayMiss, c.draws, func(t *testing.T, draw int64) error {
				s := busyBesideALine(draw+1, c.kbit)
				report, statuses, line := lastStatuses(t, s, markedAt(c.markedAt))
				if report.SOSSpreadP99S > 25 {
					t.Error("an SOS is late")
				}
				if err := savedAtLeast(report, len(s.Sends)); err != nil { // it was not taken for thin
					return err
				}
				if report.SaveP99S > 1 {
					t.Errorf("status waited %.1f s to be saved", report.SaveP99S)
				}
				for _, l := range line {
					if l.Thinness != c.want || l.Beyond != lanNodes {
						t.Error("an end describes the line wrongly")
					}
				}
				wantOwnStatusAndAllSOS(t, s, statuses)
				return nil
			})
		})
	}
}

func TestOldSOSCrossAThinLineThatComesUpToHundreds(t *testing.T) {
	t.Parallel()
	draws.Usually(t, 2, 8, func(t *testing.T, draw int64) error {
		s := twoLANs(draw+1, 2, 0, 135)
		s.LongLinks[0].From = 70 * time.Second
		pour(s, message.SOS, 100, 20, 30, 60, 0, 1, 2, 3)
		_, statuses, _ := lastStatuses(t, s, routedNodes)
		if crossed := statuses[lanNodes].Received; crossed < 20 {
			return fmt.Errorf("%d crossed in 130 s", crossed)
		}
		return nil
	})
}

func TestStatusThatAThinLineLeftBehindCrossesByAWiderOne(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		s := twoLANs(seed, 3, 0, 100)
		pour(s, message.Status, 200, 2, 30, 130, all(s)...)
		addLine(s, 1, 50, 70*time.Second)
		report, statuses, line := lastStatuses(t, s, untoldNodes(true))
		if report.Coverage < 1 || line[0].Eager || statuses[3].CutOff != 0 {
			t.Errorf("the coverage is %v, and %d are said to be cut off", report.Coverage, statuses[3].CutOff)
		}
	})
}

func TestLineThatIsNoLongerThinBringsTheStatusThatItLeft(t *testing.T) {
	r := newRig(t, wifi)
	p := r.link(0)
	p.say(wire.TypeFlow, []byte{byte(wire.FlowThin), byte(link.ThinByRate)})
	must(t, p.disk.Append(r.message(message.Status, 50)))
	r.run(time.Second)
	must(t, r.send(message.Status))
	must(t, r.send(message.SOS))
	if r.run(time.Minute); r.status().Received != 0 || p.held() != 2 {
		t.Fatalf("it got %d over a thin line, and the neighbour has %d", r.status().Received, p.held())
	}
	p.say(wire.TypeFlow, []byte{byte(wire.FlowThin), byte(link.NotThin)})
	if r.run(3 * time.Second); r.status().Received != 1 {
		t.Error("it has not fetched the status")
	}
}
