//go:build full

package page_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestTheReportAndTheCardLeaveNothingOutInSilence(t *testing.T) {
	v, p := newDesk(t)
	id, w := p.say(call.Body{Text: "On the roof", Device: guest("hers")}), act.NewWriter(p.Node, p.index)
	var hers, answers []string
	do := func(device string, in call.Intent, into *[]string, printed string) {
		v.pass(time.Second)
		if _, err := w.Act(t.Context(), id, call.Speaker{Devices: []string{device}}, in, ""); err != nil {
			t.Fatal(err)
		}
		*into = append(*into, printed)
	}
	for i := range 35 {
		news, note := fmt.Sprintf("Water at step %d.", i), fmt.Sprintf("Question %d?", i)
		do(guest("hers"), call.Intent{Act: call.Update, Text: news}, &hers, news)
		do("clerk", call.Intent{Act: call.Note, Text: note}, &answers, note)
	}
	do(guest("hers"), call.Intent{Act: call.Update, Danger: call.Life}, &hers, "LIFE IN DANGER")
	do("clerk", call.Intent{Act: call.Triage, Danger: call.Minor}, &answers, "triage low by")
	do("clerk", call.Intent{Act: call.Close, Text: "No answer"}, &answers, "No answer")
	do("clerk", call.Intent{Act: call.Reopen, Text: "A slip"}, &answers, "A slip")
	do("clerk", call.Intent{Act: call.Close, Text: "Fetched"}, &answers, "Fetched")
	do(guest("hers"), call.Intent{Act: call.Update}, &hers, "still needs help")
	do("clerk", call.Intent{Act: call.Close, Text: "Fetched at last"}, &answers, "Fetched at last")
	do(guest("boat"), call.Intent{Act: call.Note, Text: "All ashore"}, &answers, "All ashore")

	desk := p.openDesk(laptop)
	report := browsertest.Eval[string](desk, `fetch("/v1/report?token=desk").then((answer) => answer.text())`)
	for _, inOrder := range [][]string{hers, answers, {"LOW", "The caller says: LIFE"}} {
		rest := report
		for _, want := range inOrder {
			_, after, found := strings.Cut(rest, want)
			if !found {
				t.Errorf("the report lacks %q, or has it out of turn", want)
				continue
			}
			rest = after
		}
	}
	desk.Keys("6")
	desk.Click(deskRow(id))
	desk.See("#chosen .story", "15 earlier updates are not shown")
}

func TestACrewCanUndoResolvedHoweverMuchHasBeenSaid(t *testing.T) {
	p, boat, _, id := withJob(t)
	pick(boat, call.OnMyWay, "")
	allSaved(boat)
	for i := range 31 {
		p.say(call.Body{Act: call.Note, Call: id, Text: fmt.Sprint("Note ", i), Device: guest("other"), Seq: int64(999 + i)})
	}
	boat.See("#alerts", "Note 30")
	pick(boat, call.Resolved, "")
	allSaved(boat)
	boat.Click(row(id) + ".row")
	boat.See("#choices [name=on_my_way]", "Undo")
}
