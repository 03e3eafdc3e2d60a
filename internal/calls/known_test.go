package calls

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/calls/callstest"
	"floodlight.example/floodlight/internal/knownbug"
)

func TestADeskThatHasGivenUpTheLatestUpdateClosesTheCallEverywhere(t *testing.T) {
	help := sos(1, 10, "help")
	news := send(1, 20, Body{Text: "Rising", Act: Update, Call: help.ID})
	full := &thinned{Log: callstest.Log{help, news}, gone: map[floodlight.ID]bool{news.ID: true}, since: time.Unix(25, 0)}
	c, _ := (&rig{t: t, index: NewIndex(full, Options{})}).view().Call(help.ID, 0)
	v := newRig(t, 0, help, news, send(county, 30, Body{Act: Close, Call: help.ID, Seen: c.Seen, Heard: c.Heard})).view()
	var symptom error
	if elsewhere, _ := v.Call(help.ID, 0); elsewhere.State == StateOpen {
		symptom = fmt.Errorf("the desk has closed it, and will never get what keeps it %s", summary(v, help))
	}
	knownbug.Shows(t, symptom)
}
