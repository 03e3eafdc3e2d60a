package act_test

import (
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/station"
)

// BenchmarkSealing saves, reads and answers a typical call at a node with a real disk, with no county and with one.
func BenchmarkSealing(b *testing.B) {
	in := call.Intent{
		Text: "Two of us are in the attic, and the water is at the stairs", Name: "Ann Lee", Phone: "555 0100",
		Private: "She needs insulin. The key is under the heron", People: 2, At: &call.Position{Lat: 38.31415, Lon: -76.42123},
	}
	answer := call.Intent{Act: call.OnMyWay, Text: "On our way, Mrs Lee. We will use the key"}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for _, way := range []string{"open", "sealed"} {
		s, err := station.Open(floodlight.Config{Dir: b.TempDir()}, 0)
		must(err)
		if way == "sealed" {
			must(s.EditTrust(func(keys call.Trust) { keys[[32]byte(s.Node.Status().Identity)] = "County" }))
			must(s.Herald.Set(b.Context(), roll.Setting{Name: "Desk", Kind: roll.Desk}))
			for end := floodlight.Start; len(s.Index.County().Keys) == 0; end = s.Node.Status().End {
				must(s.Node.Wait(b.Context(), end))
			}
		}
		var id floodlight.ID
		b.Run("save/"+way, func(b *testing.B) {
			for b.Loop() {
				saved, err := s.Writer.Call(b.Context(), call.Speaker{}, in, call.NewRun()+call.NewRun())
				id = saved.Call
				must(err)
			}
		})
		b.Run("read/"+way, func(b *testing.B) {
			must(s.Index.ReadAll(b.Context(), func(v *index.View) {
				for b.Loop() {
					v.Call(id, 0)
				}
				for i, p := range v.Posts(id) {
					b.ReportMetric(float64(len(p.Message.Body)), []string{"first-B", "part-B"}[i])
				}
			}))
		})
		b.Run("answer/"+way, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				saved, err := s.Writer.Call(b.Context(), call.Speaker{}, in, "")
				must(err)
				must(s.Index.ReadAll(b.Context(), func(*index.View) {}))
				b.StartTimer()
				id = saved.Call
				_, err = s.Writer.Act(b.Context(), id, call.Speaker{Devices: []string{"boat"}}, answer, "")
				must(err)
			}
			must(s.Index.ReadAll(b.Context(), func(v *index.View) {
				for _, p := range v.Posts(id) {
					if p.Act == call.OnMyWay {
						b.ReportMetric(float64(len(p.Message.Body)), "act-B")
					} else if p.Act == call.Sealed && p.Cipher.Pieces == 0 {
						b.ReportMetric(float64(len(p.Message.Body)), "part-B")
					}
				}
			}))
		})
		must(s.Close())
	}
}
