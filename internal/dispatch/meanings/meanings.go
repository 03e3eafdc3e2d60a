// Package meanings tells a node which bodies are notices, and which are a caller's word on her own call.
package meanings

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/store/segment"
)

// Calls implements floodlight.Meanings for a node that trusts the keys which this function returns.
type Calls func() call.Trust

// Order takes anyone's notice, since a relay may not trust the desk that the phones beyond it do.
func (Calls) Order(raw []byte) (floodlight.Order, bool) {
	if !bytes.Contains(raw, []byte(`"topic"`)) && !bytes.Contains(raw, []byte(`"holder"`)) && !bytes.Contains(raw, []byte(`"does":"key"`)) && !bytes.HasSuffix(raw, []byte(`"first":true}`)) &&
		!bytes.HasSuffix(raw, []byte(`"kind":"here"}`)) { // which spares nearly every body the parsing
		return floodlight.Order{}, false
	}
	body := call.Parse(raw)
	if body.Act == call.Here && body.First {
		// A full node keeps this after all orders in force, so that a silent station never just leaves its list.
		return floodlight.Order{Topic: "\x1estation", Seq: body.Seq, Ended: true}, true
	}
	if body.Act == call.Strike && body.Kind == string(call.Here) { // which must last as long
		return floodlight.Order{Topic: "\x1estrike " + body.Crew.String(), Seq: body.Seq, Ended: true}, true
	}
	if body.Grants() { // so a full node gives up a grant before its revocation, and both before an order in force
		return floodlight.Order{Topic: "\x1eholder " + body.Grant.Holder.String(), Seq: body.Grant.Edition(), Ended: true}, true
	}
	if body.Act == call.Key && body.Call == call.NoCall { // every caller needs the county's, and only its reader any other
		c := body.Cipher
		topic := fmt.Sprintf("\x1ekey %s %x %x", body.Kind, c.Holder[:], c.Tags[:min(len(c.Tags), 1)])
		if body.Kind == call.KeyOfCounty {
			topic = "\x1ecounty"
		}
		return floodlight.Order{Topic: topic, Seq: body.Seq, Ended: body.Kind != call.KeyOfCounty}, true
	}
	order := floodlight.Order{Topic: body.Topic, Seq: body.Seq, UntilS: body.UntilS, Ended: body.Act == call.Withdraw}
	order.Group, order.About = notice.Ties(body)
	return order, body.Topic != ""
}

// Trusted implements floodlight.Meanings.
func (c Calls) Trusted() map[[ed25519.PublicKeySize]byte]string { return c() }

// Amends takes the acts that count for more from the caller, if they are hers. A device shows that wherever she
// called. A program with none speaks only for what its own folder sent, and resolves only its own calls.
func (Calls) Amends(raw, first []byte, sentHere bool) bool {
	body, caller := call.Parse(raw), call.Parse(first).Device
	switch {
	case body.Act == call.Sealed:
		return body.Seen != floodlight.ID{}
	case body.After != floodlight.ID{}:
		return body.GoesOn(call.Parse(first), sentHere)
	case body.Act != call.Update && body.Act != call.Cancel && body.Act != call.Resolved && body.Act != call.Note && body.Act != call.Strike:
		return false
	case body.Device != "":
		return body.Device == caller
	}
	return sentHere && (caller == "" || body.Act == call.Update || body.Act == call.Cancel)
}

// Answers takes the acts that anyone may say, where no device tells the speaker from the caller.
func (Calls) Answers(raw, first []byte) bool {
	body := call.Parse(raw)
	return (body.Act.Claims() || body.Act == call.Withdraw) && !body.Hers && body.Device == "" && call.Parse(first).Device == ""
}

// About takes every act on a call, and a strike. A station's word is about nothing, so a full node gives it up early.
func (Calls) About(raw []byte) floodlight.ID {
	body := call.ParseIfAct(raw)
	if body.Call == call.NoCall {
		return body.Seen
	}
	return body.Call
}

// Pleads takes an update, which stands in for a call whose first message has gone.
func (Calls) Pleads(raw []byte) bool { return call.ParseIfAct(raw).Act == call.Update }

// Effect errs towards a call that is open. So it takes no guest's word for an end, which a revocation can undo.
func (Calls) Effect(raw []byte) (_ segment.Effect, device string) {
	body, effect := call.Parse(raw), segment.NoEffect
	switch guest := call.IsGuest(body.Device); {
	case body.Reopen, slices.Contains([]call.Act{call.Update, call.Note, call.Join, call.Split, call.Parted}, body.Act):
		effect = segment.Revives
	case body.Act == call.Withdraw, body.Act == call.OnMyWay:
		effect = segment.Retracts
	case body.Act == call.Close && !guest && !body.MissedFirst():
		effect = segment.Closes
	case (body.Act == call.Cancel || body.Act == call.Resolved) && !guest:
		effect = segment.Cancels
	}
	return effect, body.Device
}

var _ floodlight.Pleader = Calls(nil)
