package index

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

const countyFile = "county.json"

// A caller waits this long for the node to look for a county's key: less if it has one, which may be stale.
const keyPatience, staleKeyPatience = time.Second / 2, time.Second / 10

// countyNote is what history has said of the county's keys.
type countyNote struct {
	Next  floodlight.Cursor // a bookmark
	Trust string            // by which it was read
	Keys  []call.CountyKey  // the latest of each trusted desk
	// Helps says that somebody has enrolled the node, or that it has signed on, so that it may be given keys.
	Helps bool
	// Joined has the node's own latest calls that a desk has joined to another, and that have no key yet.
	Joined []floodlight.ID `json:",omitempty"`
}

const mostJoined = 256

// countyWatch finds those keys with no tables, so that an SOS never waits for the calls to be read.
type countyWatch struct {
	mu      sync.Mutex
	looking chan struct{} // closed when the look under way ends
	county  County

	// Only a look uses these.
	note    *countyNote
	unsaved int
}

// County is what a caller's node knows of those to whom it seals.
type County struct {
	// Keys has that of each trusted office which has one.
	Keys    map[string]call.CountyKey
	Helps   bool            // see countyNote
	Joined  []floodlight.ID // likewise
	Trusted bool            // the node trusts some key
	// News counts the grants and keys that have been seen, and the changes of the trusted keys.
	News int
	// ReadTo is how far into history all this goes.
	ReadTo floodlight.Cursor
}

// Offices are in order.
func (c County) Offices() []string { return slices.Sorted(maps.Keys(c.Keys)) }

// Publics are in that order too.
func (c County) Publics() (all []seal.Public) {
	for _, office := range c.Offices() {
		all = append(all, c.Keys[office].Public)
	}
	return all
}

// SealTo is for a call.Intent.
func (c County) SealTo() call.Offices { return call.OfficesOf(c.Publics()) }

// County waits only a moment for history, and then answers with what it has.
func (x *Index) County() County {
	w := &x.county
	w.mu.Lock()
	if w.looking == nil {
		w.looking = make(chan struct{})
		go x.lookForCounty()
	}
	patience := keyPatience
	if len(w.county.Keys) > 0 {
		patience = staleKeyPatience
	}
	w.mu.Unlock()
	w.wait(patience)
	return x.CountySoFar()
}

// CountySoFar does not look at history.
func (x *Index) CountySoFar() County {
	x.county.mu.Lock()
	defer x.county.mu.Unlock()
	return x.county.county
}

// wait returns when the look under way has ended, if there is one.
func (w *countyWatch) wait(patience time.Duration) {
	w.mu.Lock()
	looking := w.looking
	w.mu.Unlock()
	if looking != nil {
		select {
		case <-looking:
		case <-time.After(patience):
		}
	}
}

func (x *Index) lookForCounty() {
	w, trust := &x.county, (*x.trust.Load())()
	if w.note == nil && len(trust) > 0 {
		w.note = new(countyNote)
		if x.room.dir != "" {
			*w.note = readNote[countyNote](x.room.dir, countyFile)
		}
	}
	publish := func(news int) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.county.Trusted = len(trust) > 0
		if w.county.News += news; w.note != nil {
			w.county.Keys, w.county.Helps, w.county.ReadTo = trust.InUse(w.note.Keys), w.note.Helps, w.note.Next.Place()
			w.county.Joined = slices.Clone(w.note.Joined)
		}
	}
	for news, more := 0, len(trust) > 0; ; news, more = x.readCounty(trust) {
		if publish(news); !more || x.closed.Load() {
			break
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.looking)
	w.looking = nil
}

// readCounty goes on through a page of history. It keeps a key that history has lost, since a stale one is better than none.
func (x *Index) readCounty(trust call.Trust) (news int, more bool) {
	w, source, status := &x.county, x.clock.Source, x.source.Status()
	note, was := w.note, *w.note
	if keys := fmt.Sprintf("%x", trust); keys != note.Trust || note.Next.Place() > status.End || source.Bookmark(note.Next.Place()) != note.Next {
		note.Trust, note.Next, news = keys, floodlight.Start, 1
	}
	if note.Next.Place() == status.End {
		return news, false
	}
	page, err := source.History(note.Next.Place(), floodlight.MaxPage)
	if err != nil { // and the next look tries again
		return news, false
	}
	changed := false
	for _, e := range page.Entries {
		changed = x.noteJoined(note, trust, e) || changed
		if !bytes.Contains(e.Body, []byte(`"does":"key"`)) && !bytes.Contains(e.Body, []byte(`"does":"enrol"`)) && !bytes.Contains(e.Body, []byte(`"does":"crew"`)) {
			continue
		}
		switch body := call.Parse(e.Body); {
		case body.Act == call.SignOn:
			note.Helps = note.Helps || e.Origin.Equal(status.Identity)
			continue
		case body.Grants():
			note.Helps = note.Helps || body.Grant.Holder == call.HolderOf(status.Identity)
		case body.IsKey(call.KeyOfCounty) && trust.Name(e.Origin) != "":
			changed = note.add(call.CountyKey{Desk: e.Origin, Edition: body.Seq, Public: body.Cipher.Public}) || changed
		case body.Call != call.NoCall:
			continue
		}
		news++
	}
	note.Next, w.unsaved = source.Bookmark(page.Next), w.unsaved+len(page.Entries)
	if (changed || note.Helps != was.Helps && note.Keys != nil || w.unsaved >= 5*saveEvery) && x.room.dir != "" {
		_, w.unsaved = x.clock.writeNote(countyFile, note), 0 // or the next start reads history again
	}
	return news, len(page.Entries) == floodlight.MaxPage
}

func (x *Index) noteJoined(n *countyNote, trust call.Trust, e floodlight.Entry) (changed bool) {
	if len(n.Joined) > 0 && bytes.Contains(e.Body, []byte(`"does":"sealed"`)) {
		body := call.Parse(e.Body)
		if at := slices.Index(n.Joined, body.Call); at >= 0 && body.Act == call.Sealed && body.Seen == body.Call && x.signs(e.Origin) {
			n.Joined = slices.Delete(n.Joined, at, at+1)
			return true
		}
	}
	node, finds := x.clock.Source.(interface {
		Find(floodlight.ID) (floodlight.Message, bool, bool)
	})
	if !finds || !bytes.Contains(e.Body, []byte(`"does":"join"`)) || trust.Name(e.Origin) == "" {
		return false
	}
	join := call.Parse(e.Body)
	for _, id := range []floodlight.ID{join.Call, join.Into} {
		if first, _, held := node.Find(id); held && x.signs(first.Origin) && call.Parse(first.Body).Sealed == "" && !slices.Contains(n.Joined, id) {
			n.Joined, changed = append(n.Joined[max(len(n.Joined)+1-mostJoined, 0):], id), true
		}
	}
	return changed
}

func (x *Index) signs(identity ed25519.PublicKey) bool {
	_, has := x.Secret(identity)
	return has
}

func (n *countyNote) add(key call.CountyKey) (changed bool) {
	i := slices.IndexFunc(n.Keys, func(had call.CountyKey) bool { return had.Desk.Equal(key.Desk) })
	switch {
	case i < 0:
		n.Keys = append(n.Keys, key)
	case key.Later(n.Keys[i]):
		n.Keys[i] = key
	default:
		return false
	}
	return true
}

// Secret is that of one of the node's identities. A source that is no node has none.
func (x *Index) Secret(identity ed25519.PublicKey) (seal.Secret, bool) {
	if node, has := x.clock.Source.(interface {
		Secret(ed25519.PublicKey) ([32]byte, bool)
	}); has {
		return node.Secret(identity)
	}
	return seal.Secret{}, false
}
