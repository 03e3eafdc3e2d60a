package call

import (
	"crypto/ed25519"
	"slices"
)

// A crew is named by its node's key and its device. So once the node has another key, a crew goes on under the former
// one. Its body names an earlier word of its own in After, and the node signs it as that was signed.

// crewsAct reports whether readers weigh a body against its sender's earlier words as a crew.
func (b Body) crewsAct() bool {
	return b.Call != (Body{}).Call && !b.Reopen && slices.Contains([]Act{OnMyWay, Withdraw, Resolved, SignOn}, b.Act)
}

// GoesOn reports whether a body is from the crew that wrote an earlier one. A guest's device shows that wherever she
// spoke. A copy of the folder may run the same program, so any other goes on only from what its own folder saved.
func (b Body) GoesOn(earlier Body, sentHere bool) bool {
	return b.crewsAct() && earlier.crewsAct() && CrewOf(nil, b.Device) == CrewOf(nil, earlier.Device) && (sentHere || IsGuest(b.Device))
}

// Keys are the node's own, the present one first.
func (r Reader) Keys() []ed25519.PublicKey {
	return append([]ed25519.PublicKey{r.Identity}, r.Former...)
}

// helpersPast is the word whose key the speaker has as a helper on this call, or nil if it is the node's present one.
func (d *draft) helpersPast() *Post {
	if len(d.Former) == 0 || !d.body.crewsAct() {
		return nil
	}
	var past []*Post
	for _, w := range d.words {
		if w.by != d.caller && d.signsAs(w.Message.Origin) && slices.ContainsFunc(d.who.devices(), func(device string) bool {
			return Body{Act: d.body.Act, Call: d.id, Device: device}.GoesOn(w.Body, !w.Late)
		}) {
			past = append(past, w.Post)
		}
	}
	for _, assigned := range []bool{true, false} {
		for i := range d.who.SignOns {
			if p := &d.who.SignOns[i]; assigned == (d.directions[topicOf(Assign, p.Speaker())] != nil) {
				past = append(past, p)
			}
		}
	}
	past = slices.DeleteFunc(past, func(p *Post) bool { return d.who.Crew != 0 && p.Speaker() != d.who.Crew })
	if len(past) == 0 || past[0].Message.Origin.Equal(d.Identity) {
		return nil
	}
	return past[0]
}

// helpersKey is that key.
func (d *draft) helpersKey() ed25519.PublicKey {
	if past := d.helpersPast(); past != nil {
		return past.Message.Origin
	}
	return d.Identity
}
