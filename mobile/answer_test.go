package mobile

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestTheRetryOfAnUpdateGetsItsIDAfterHerCancel(t *testing.T) {
	p := newPhone(t)
	id, news := must(p.CallForHelp(millLane(), "")), &Draft{Text: "Rising", Key: "news"}
	first := must(p.Answer(must(p.Call(id)), ActUpdate, news))
	must(p.Answer(must(p.Call(id)), ActCancel, nil))
	if again, err := p.Answer(must(p.Call(id)), ActUpdate, news); again != first {
		t.Errorf("the retry gives %q, %v", again, err)
	}
}

func TestAnAppsCloseLeavesOpenTheDuplicatesThatItIsNotShown(t *testing.T) {
	p := newPhone(t)
	if err := p.station.EditTrust(func(keys call.Trust) { keys[[32]byte(p.station.Node.Status().Identity)] = "County" }); err != nil {
		t.Fatal(err)
	}
	main, hers := must(p.CallForHelp(millLane(), "")), must(p.CallForHelp(NewDraft("Trapped"), ""))
	must(p.station.Writer.Act(t.Context(), must(p.Call(hers)).id, call.Speaker{}, call.Intent{Act: call.Join, Into: main}, ""))
	if must(p.Answer(must(p.Call(main)), ActClose, nil)); must(p.Call(main)).State != "closed" || must(p.Call(hers)).State != "open" {
		t.Error("it did not close just the call that it showed")
	}
}
