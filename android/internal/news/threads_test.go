package news

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/talk"
)

func TestTheDesksLineSoundsOnceAndGoesWhenRead(t *testing.T) {
	inTown(t, func(w *town) {
		id := call.Crew(w.enrol(w.phone).Tag())
		w.expect(0)
		sent := must(w.desk.Talk.Say(w.t.Context(), "", id, talk.Draft{Text: "Come back to refuel"}, ""))
		w.expect(1, "Message from County|Come back to refuel")
		w.expect(1)
		must(0, w.phone.Talk.MarkRead(w.t.Context(), "", 0, []talk.LineID{sent.ID}))
		w.expect(0)
	})
}
