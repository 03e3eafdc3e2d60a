//go:build full

package portal

import (
	"testing"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// The pages' policy allows no script, and a breach of it fails the test.
func TestSheCallsAndReadsHerAnswerOnASmallScreen(t *testing.T) {
	t.Parallel()
	for _, say := range []words{english, spanish} {
		t.Run(say.Language, func(t *testing.T) {
			p := newPoint(t)
			must(p.desk.SendNotice(t.Context(), client.Order{Topic: "levee", Text: "Leave the lower town now"}))
			tab := browsertest.Open(t, p.url+Path+"?lang="+say.Language, browsertest.Narrow)
			tab.See("#notices", "Leave the lower town now")
			tab.Look("portal-form-" + say.Language)
			tab.Fill("textarea", "Dos en el tejado, Peñasco 12")
			tab.Click("[name=life]")
			tab.Click("#send")
			tab.SeeLoaded(".call", "Dos en el tejado, Peñasco 12")
			p.say(p.calls()[0].Code, client.Intent{Act: call.Close, Text: "Walk to the school"})
			tab.SeeLoaded(".call", "Walk to the school")
			tab.Look("portal-answer-" + say.Language)
			tab.Click("#more")
			tab.SeeLoaded("#full", "https://127.0.0.1/")
			tab.Look("portal-more-" + say.Language)
		})
	}
}
