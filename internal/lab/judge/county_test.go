package judge_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/packet"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// twoIslands moves phones 3 and 4 away before the SOS, and joins 2 to 3 by packet radio. The SOS gets to the last at 140 s.
func twoIslands() *stage {
	s := newStage()
	s.world.DurationS, s.handedS[3], s.handedS[4] = 1000, 139, 140
	for _, phone := range []int{3, 4} {
		s.move(phone, 2, 100*float64(phone), 0)
		s.move(phone, 3, 100*float64(phone), 5000)
	}
	s.world.PacketLinks = []scenario.PacketLink{{Contact: scenario.Contact{Span: scenario.Span{To: at(1000)}, A: 2, B: 3}, Loss: 0.5}}
	return s
}

func TestCountyFigures(t *testing.T) {
	type county = judge.County
	timed := county{CountyMessages: 1, CountyP50S: 100, CountyP99S: 100}
	for name, c := range map[string]struct {
		change func(s *stage)
		want   county
	}{
		"in time":   {func(*stage) {}, timed},
		"late":      {func(s *stage) { s.handedS[3], s.handedS[4] = 699, 700 }, county{1, 660, 660, 1, 0}},
		"never":     {func(s *stage) { delete(s.handedS, 3); delete(s.handedS, 4) }, county{1, 1000, 1000, 1, 0}},
		"too lossy": {func(s *stage) { s.world.PacketLinks[0].Loss = 0.51 }, county{}},
		"too brief": {func(s *stage) { s.world.PacketLinks[0].To = at(339) }, county{}},
		"in two rows": {func(s *stage) {
			s.world.PacketLinks = append(s.world.PacketLinks, s.world.PacketLinks[0])
			s.world.PacketLinks[0].From, s.world.PacketLinks[1].To = at(200), at(200)
		}, timed},
		"the last was away": {func(s *stage) { s.faults(4, 300, scenario.Pause, scenario.Resume) }, county{1, 99, 99, 0, 0}},
		"idle packets": {func(s *stage) {
			s.more = func(r *record.Recorder) { r.Packets([]packet.Sent{{At: at(10), Phone: 2, Bytes: 135}}) }
		}, county{1, 100, 100, 0, 0.01}},
		"a talker's": {func(s *stage) {
			for i := range 5 {
				s.world.Sends = append(s.world.Sends, scenario.Send{At: at(41 + float64(i)), Kind: message.SOS, Bytes: 9})
			}
			s.more = func(r *record.Recorder) {
				for row := 1; row <= 5; row++ {
					r.Saved(row, at(46), message.ID{byte(row)})
					for phone := range 5 {
						r.Handed(phone, at(map[bool]float64{false: 50, true: 900}[row == 5 && phone > 2]), message.ID{byte(row)}, r.Body(row))
					}
				}
			}
		}, county{5, 8, 100, 0, 0}},
	} {
		s := twoIslands()
		c.change(s)
		if report := s.judge(t); *report.County != c.want || report.Err() != nil {
			t.Errorf("%s: got %+v, want %+v: %v", name, *report.County, c.want, report.Err())
		}
	}
	if newStage().judge(t).County != nil {
		t.Error("a run with no packet radio has a county")
	}
}
