package rescue_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/dispatch/talk"
)

// BenchmarkThreads is a desk with 150 threads of 100 sealed lines each, of which a tenth have something unread.
func BenchmarkThreads(b *testing.B) {
	s, ctx := must(station.Open(floodlight.Config{Dir: b.TempDir()}, 0)), b.Context()
	defer s.Close()
	must(0, s.EditTrust(func(keys call.Trust) { keys[[32]byte(s.Node.Status().Identity)] = "County" }))
	var last call.Crew
	for crew := range 150 {
		device := fmt.Sprint("~crew", crew)
		last = must(s.Writer.SignOn(ctx, speaker(device), device, nil, false))
		var asked, answers []talk.LineID
		for range 50 {
			asked = append(asked, must(s.Talk.Say(ctx, device, 0, talk.Draft{Text: cots}, "")).ID)
			answers = append(answers, must(s.Talk.Say(ctx, "", last, talk.Draft{Text: cots}, "")).ID)
		}
		if must(0, s.Talk.MarkRead(ctx, device, 0, answers)); crew%10 > 0 {
			must(0, s.Talk.MarkRead(ctx, "", last, asked))
		}
	}
	for name, read := range map[string]func(*index.View){
		"list":   func(v *index.View) { talk.NewReader(v, "").Threads() },
		"thread": func(v *index.View) { must(talk.NewReader(v, "").Thread(last, 50)) },
		"log":    func(v *index.View) { desk.Log(v, time.Time{}, time.Time{}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(0, s.Index.ReadAll(ctx, read))
			}
		})
	}
}
