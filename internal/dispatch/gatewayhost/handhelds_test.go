package gatewayhost_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/modem/meshtastic"
	"floodlight.example/floodlight/internal/modem/modemtest"
)

func reads(t *testing.T, handheld *modemtest.Device, want string) (text string) {
	t.Helper()
	await(t, "the handheld read "+want, func() bool {
		select {
		case text = <-handheld.Texts:
		default:
		}
		return strings.Contains(text, want)
	})
	return text
}

func TestHandheldsSOSBecomesACallAndTheAnswerGoesBack(t *testing.T) {
	t.Parallel()
	var mesh modemtest.Meshtastic
	ann := mesh.Add(0xa11, "Ann's radio")
	near, desk := newIsland(t, through(t, mesh.Add(1, "School"))), newIsland(t, through(t, mesh.Add(2, "Courthouse")))
	near.trust(desk)
	near.trust(near)
	desk.trust(desk)
	if err := desk.Herald.Set(t.Context(), roll.Setting{Name: "Courthouse", Kind: roll.Desk}); err != nil { // which then has a key to seal calls to
		t.Fatal(err)
	}
	await(t, "it would seal a call", func() bool {
		return slices.ContainsFunc(must(near.Node.History(floodlight.Start, 0)).Entries, func(e floodlight.Entry) bool { return call.Parse(e.Body).Act == call.Key })
	})
	ann.Move(38.3141, -76.4217, 16)
	ann.Type(1, "Sosa here, all well")
	ann.Type(1, "sos! Two on the roof")
	if first := reads(t, ann, " SOS"); !strings.Contains(first, "Your SOS is saved") && !strings.Contains(first, "has your SOS.") {
		t.Errorf("the first answer is %q", first)
	}
	await(t, "the desk had the call", func() bool { return len(desk.calls()) > 0 })
	c := near.calls()[0]
	if c.First.Text != "sos! Two on the roof (Unsigned: a Meshtastic text from Ann's radio !00000a11)" || c.First.Sealed != "" || c.First.Verified != "" ||
		c.At == nil || math.Abs(c.At.Lat-38.3141) > 1e-6 || c.First.WithinM != 364 {
		t.Fatalf("the call is %+v", c.First)
	}
	id := c.First.Message.ID
	must(desk.Writer.Act(t.Context(), id, call.Speaker{}, call.Intent{Act: call.Note, Text: "How many? " + strings.Repeat("é", 120) + " Over."}, ""))
	if first := reads(t, ann, "County EOC: How many?"); strings.Count(first+reads(t, ann, "Over."), "é") != 120 {
		t.Errorf("the long note began %q, and lost something", first)
	}

	// She is out of range for an answer, and the gateway restarts. Her next text brings it.
	ann.SetAway(true)
	near.gets(must(desk.Writer.Act(t.Context(), id, call.Speaker{}, call.Intent{Act: call.Note, Text: "Stay put"}, "")).ID)
	near.restart()
	ann.SetAway(false)
	ann.Type(1, "Three now. CANCEL")
	reads(t, ann, "County EOC: Stay put")
	await(t, "the desk had her news", func() bool { return len(desk.calls()[0].Updates) > 0 })
	if all := desk.calls(); len(all) != 1 || all[0].State != call.StateOpen {
		t.Errorf("there are %d calls, and the first is %s", len(all), all[0].State)
	}
}

func TestTextToAllIsACallOnEveryIslandThatHearsIt(t *testing.T) {
	t.Parallel()
	var mesh modemtest.Meshtastic
	bob := mesh.Add(0xb0b, "")
	bob.Keyless = true
	a, b := newIsland(t, through(t, mesh.Add(1, ""))), newIsland(t, through(t, mesh.Add(2, "")))
	a.hears(1)
	b.hears(1)
	bob.Type(meshtastic.Everyone, "Is there an SOS drill today?")
	bob.Type(meshtastic.Everyone, "SOS")
	reads(t, bob, "!00000b0b: Your SOS is saved")
	for _, i := range []*island{a, b} {
		await(t, "it had the call", func() bool { return len(i.calls()) > 0 })
		for _, c := range i.calls() {
			if c.First.Text != "SOS (Unsigned: a Meshtastic text from !00000b0b to all)" || c.At != nil {
				t.Errorf("it has the call %+v", c.First)
			}
		}
	}
}

func TestTextThatAnotherGatewayHasCarriedDoesNotCrossAgain(t *testing.T) {
	t.Parallel()
	var mesh modemtest.Meshtastic
	bob, first, second := mesh.Add(0xb0b, ""), mesh.Add(1, ""), mesh.Add(2, "")
	a, b := newIsland(t, through(t, first)), newIsland(t, through(t, second))
	b.hears(1)
	a.hears(1)
	second.SetAway(true)
	bob.Type(meshtastic.Everyone, "SOS")
	second.SetAway(false)
	await(t, "it had crossed", func() bool { return len(b.calls()) == 1 })
	first.SetAway(true)
	bob.Type(meshtastic.Everyone, "SOS") // as if it had come late
	first.SetAway(false)
	await(t, "the second had saved its own", func() bool { return len(b.calls()) == 2 })
	b.restart() // which offers at once whatever it has held back
	if held := b.gateway.Status().Held; held != 1 || len(a.calls()) != 1 {
		t.Errorf("the second carries %d calls, and the first has %d", held, len(a.calls()))
	}
}
