package page

import "floodlight.example/floodlight/internal/dispatch/talk"

// thread is the reader's with the desk, as a list has it.
type thread struct {
	talk.Thread
	Staff bool `json:"staff,omitzero"` // she speaks for a station
}

// thread is nil for a desk, and for one who is neither a station's staff nor a crew, unless the desk has written to her.
func (r reader) thread() *thread {
	if !r.seesAll() || r.role.Guest() && r.device == "" {
		return nil
	}
	device := ""
	if r.role.Guest() {
		device = r.role.Device(r.device)
	}
	talker := talk.NewReader(r.view, device)
	if talker.AtDesk() {
		return nil
	}
	for _, own := range talker.Threads() {
		station, is := r.view.OwnStation()
		crew, signedOn := r.view.Crew(r.crew, 0)
		t := &thread{own, is && !station.Off && device == ""}
		if t.Staff || signedOn && !crew.Off || !own.Last.IsZero() || device == "" && own.Believed() {
			return t
		}
	}
	return nil
}
