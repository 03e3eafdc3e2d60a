package tak

import (
	"context"
	"encoding/xml"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// repeater stands in for TAK Server 5.5, which keeps the first alert of a uid until that is cancelled.
type repeater struct {
	cancelsLag time.Duration

	mu      sync.Mutex
	alerts  map[string]event
	cancels int
}

func (r *repeater) dial(context.Context) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		for in := xml.NewDecoder(far); ; {
			var e event
			switch {
			case in.Decode(&e) != nil:
				return
			case e.Type == cancelType && r.cancelsLag > 0:
				time.AfterFunc(r.cancelsLag, func() { r.take(e) })
			default:
				r.take(e)
			}
		}
	}()
	return near, nil
}

func (r *repeater) take(e event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, held := r.alerts[e.UID]; e.Type == cancelType {
		delete(r.alerts, e.UID)
		r.cancels++
	} else if e.Type == alertType && !held {
		r.alerts[e.UID] = e
	}
}

func TestAServerThatKeepsTheFirstAlertShowsTheLatest(t *testing.T) {
	for _, lag := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s, server := must(station.Open(floodlight.Config{Dir: t.TempDir()}, 0)), &repeater{cancelsLag: lag, alerts: map[string]event{}}
			defer s.Close()
			start := func() (stop func()) {
				ctx, cancel := context.WithCancel(t.Context())
				var running sync.WaitGroup
				running.Go(func() { t.Log((&Sender{Feed: feedOf(s), Note: t.Log, Dial: server.dial}).Run(ctx)) })
				return func() { cancel(); running.Wait() }
			}
			id := must(s.Writer.Call(t.Context(), call.Speaker{}, call.Intent{}, "")).Call
			moveTo := func(lat float64) {
				update := call.Intent{Act: call.Update}
				update.At = &call.Position{Lat: lat, Lon: -76}
				must(s.Writer.Act(t.Context(), id, call.Speaker{}, update, ""))
			}
			expect := func(after time.Duration, lat string, cancels int) {
				t.Helper()
				time.Sleep(after)
				server.mu.Lock()
				defer server.mu.Unlock()
				if got := server.alerts["floodlight-"+id.String()].Point.Lat; got != lat || server.cancels != cancels {
					t.Errorf("with a lag of %v the call is at %q after %d cancels, want %q after %d", lag, got, server.cancels, lat, cancels)
				}
			}
			stop := start()
			expect(10*time.Second, "0", 0)
			moveTo(38)
			expect(10*time.Second, "38.000000", 1)
			expect(2*repeatTime, "38.000000", 1)
			stop()

			moveTo(39)
			defer start()()
			expect(10*time.Second, "39.000000", 2)
		})
	}
}

func TestAnAlertLinksToItsOwnMarker(t *testing.T) {
	e := eventOf(&schema.Call{State: call.StateOpen}, time.Now())
	if got, want := string(must(xml.Marshal(e))), `<link uid="`+e.UID+`" type="b-a-o-tbl" relation="p-p">`; !strings.Contains(got, want) {
		t.Errorf("there is no %s in %s", want, got)
	}
}

func TestLongRemarksKeepTheCallersLatestNote(t *testing.T) {
	c := schema.Call{Replies: []schema.Reply{{Post: schema.Post{Act: call.Note, Text: "We are sinking"}, ByCaller: true}}}
	for range 9 {
		c.Updates = append(c.Updates, schema.Post{Act: call.Update, Text: strings.Repeat("x", mostRemarkRunes/8)})
	}
	if !strings.Contains(remarks(&c), "We are sinking") {
		t.Error("her note was cut off")
	}
}

func TestANewConnectionReplacesAnAlertWhoseTriageWasUndone(t *testing.T) {
	s := must(station.Open(floodlight.Config{Dir: t.TempDir()}, 0))
	defer s.Close()
	if err := s.EditTrust(func(keys call.Trust) { keys[[32]byte(s.Node.Status().Identity)] = "County" }); err != nil {
		t.Fatal(err)
	}
	id := must(s.Writer.Call(t.Context(), call.Speaker{Devices: []string{"her"}}, call.Intent{}, "")).Call
	for _, danger := range []call.Danger{call.Minor, ""} {
		triage := call.Intent{Act: call.Triage}
		triage.Danger = danger
		must(s.Writer.Act(t.Context(), id, call.Speaker{}, triage, ""))
	}
	c := must(feedOf(s)(t.Context(), "start", index.Filter{}, 0)).Calls[0]
	if events := newShown().eventsFor(&c, time.Now()); len(events) != 2 || events[0].Type != cancelType {
		t.Errorf("it sends %+v", events)
	}
}
