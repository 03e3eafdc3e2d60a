//go:build full

package page_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestASentenceThatIsTypedIntoNoFieldSendsNothing(t *testing.T) {
	_, p := newDesk(t)
	code := call.CodeOf(p.say(call.Body{Text: "On the roof", Device: guest("hers")})).String()
	desk := p.openDesk(laptop)
	desk.See("#rows", code)
	choose(desk, code)
	for _, sentence := range []string{"Can you hear me?", "no boats yet", "CALL ME"} {
		desk.Keys(sentence + "\r")
		desk.See("#run-on", "Nothing was sent")
		desk.Fill("#note", "")
		desk.Keys(kb.Escape)
		desk.Until(`!document.body.matches(".sheet-open")`)
	}
	desk.Keys("cboth are out\r")
	desk.See("#run-on", "Nothing was sent")
	desk.Click("#choices .primary")
	desk.See("#chosen", "Closed by")
	for _, said := range p.said() {
		if said.Act == call.Note || said.Act == call.Close && said.Text != "both are out" {
			t.Errorf("the desk has sent %+v", said)
		}
	}
}
