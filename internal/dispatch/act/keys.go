package act

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

const (
	// keyPause lets many messages share one look.
	keyPause = time.Second / 2
	// keyGrace is how long a desk leaves it to another to make a new key, or to give it the one in use. It doubles with
	// each that the desk then makes, up to mostGraces, so that desks with a slow path between them come to agree.
	keyGrace, mostGraces = 15 * time.Second, 64
)

// KeepKeys passes round the keys by which calls are sealed, until ctx or the node ends. A desk begins that once it is
// a station, or has enrolled somebody.
func (w *Writer) KeepKeys(ctx context.Context, isStation func() bool) {
	k := keeper{keyed: map[floodlight.ID]bool{}}
	var pause time.Duration
	for ; ctx.Err() == nil; w.restIn(ctx, pause) {
		status, county := w.node.Status(), w.index.County()
		trust, seen := w.index.Reader(status).Trust, status.End
		if len(trust) > 0 { // the look may not have ended, or may have begun before the last message
			seen = min(seen, county.ReadTo)
		}
		desk := trust.Name(status.Identity) != ""
		if pause = idlePause; desk {
			pause = keyPause
		}
		if len(county.Keys) > 0 && (desk || county.Helps || isStation()) && !k.told.Equal(status.Identity) && w.sendNodeKey(ctx) == nil {
			k.told = status.Identity
		}
		w.keyJoined(ctx, county, k.keyed)
		if now := (cause{county.News, isStation()}); desk && (now != k.last && (now.station || now.news > 1 || len(county.Keys) > 0) || k.again) {
			if k.last = now; w.keepCountyKey(ctx, &k, now.station) != nil {
				k.again = true
				w.restIn(ctx, idlePause)
			}
		}
		// The list of trusted keys may change with no message. A phone must not keep waking for that.
		patience := time.Minute
		if desk || isStation() {
			patience = idlePause
		}
		waiting, stop := context.WithTimeout(ctx, patience)
		if k.again = k.again && desk; !k.again && w.node.Wait(waiting, seen) != nil && waiting.Err() == nil {
			stop()
			return
		}
		stop()
	}
}

// cause is all that can give a desk something to do about keys.
type cause struct {
	news    int
	station bool
}

type keeper struct {
	told  ed25519.PublicKey      // the identity whose key has been announced
	keyed map[floodlight.ID]bool // see keyJoined
	last  cause
	again bool      // something is still to be done
	due   time.Time // since when a new key has been, or zero
	grace time.Duration
}

func (w *Writer) sendNodeKey(ctx context.Context) error {
	secret, has := w.index.Secret(w.node.Status().Identity)
	if !has {
		return floodlight.ErrClosed
	}
	_, err := w.node.Send(ctx, floodlight.KindSOS, call.ComposeNodeKey(secret).Encode(), string(call.Key))
	return err
}

func (w *Writer) keepCountyKey(ctx context.Context, k *keeper, isStation bool) error {
	var bodies []call.Body
	err := w.index.ReadAll(ctx, func(v *index.View) {
		bodies, k.again = nil, false
		secret, has := w.index.Secret(v.Reader().Identity)
		o := readersIn(v)
		if !has || o == nil || o.inUse == nil && !isStation && v.Reader().Roster.Members() == nil {
			return
		}
		o.own.Public = call.NodeKey(secret).Public
		due, urgent := o.needsNewKey()
		if k.due = cmp.Or(k.due, time.Now()); !due {
			k.due = time.Time{}
		}
		if due && (urgent || time.Since(k.due) >= max(k.grace, keyGrace)) {
			if bodies, k.due = o.newKey(), (time.Time{}); !urgent {
				k.grace = min(2*max(k.grace, keyGrace), mostGraces*keyGrace)
			}
		} else {
			bodies, k.again = o.shareKeys(), due
		}
	})
	for i := 0; i < len(bodies) && err == nil; i++ {
		_, err = w.node.Send(ctx, floodlight.KindSOS, bodies[i].Encode(), "")
	}
	return cmp.Or(err, w.giveJobKeys(ctx))
}

// readers is what the desks of the node's office have said of the county's keys.
type readers struct {
	v   *index.View
	own call.Recipient
	// grants has each reader, with the id of its grant. A desk has none.
	grants    map[call.Holder]floodlight.ID
	inUse     *call.Post            // its announcement
	announced map[uint64]*call.Post // by this desk, if it has
	given     []call.Post
}

// readersIn is nil at a node that is no desk.
func readersIn(v *index.View) *readers {
	r, name := v.Reader(), v.Trusted()
	if name == "" {
		return nil
	}
	o := &readers{v: v, own: call.Recipient{Holder: call.HolderOf(r.Identity)}, grants: map[call.Holder]floodlight.ID{}, announced: map[uint64]*call.Post{}}
	for _, m := range r.Roster.Members() {
		if m.Role == call.RoleCrew && m.By == name {
			o.grants[m.Holder] = m.Grant
		}
	}
	var words []call.Post
	for key := range r.Trust {
		if r.Trust[key] == name {
			o.grants[call.HolderOf(key[:])], words = floodlight.ID{}, append(words, v.KeysFrom(call.HolderOf(key[:]))...)
		}
	}
	keyOf := func(p *call.Post) call.CountyKey { return call.CountyKey{Edition: p.Seq, Public: p.Cipher.Public} }
	for i := range words {
		switch p := &words[i]; {
		case p.IsKey(call.KeysOfReader):
			o.given = append(o.given, *p)
		case p.IsKey(call.KeyOfCounty):
			if tag := p.Cipher.Public.Tag(); o.announced[tag] == nil || p.Message.Origin.Equal(r.Identity) {
				o.announced[tag] = p
			}
			if o.inUse == nil || keyOf(p).Later(keyOf(o.inUse)) {
				o.inUse = p
			}
		}
	}
	return o
}

// shutTag names a reader in a list of those who are shut out. A crew that is enrolled again has another.
func shutTag(h call.Holder, grant floodlight.ID) uint64 { return cmp.Or(grant.Tag(), h.Tag()) }

// outsiders are those who have the key in use, and should not.
func (o *readers) outsiders() map[call.Holder]uint64 {
	all, c := map[call.Holder]uint64{}, o.inUse.Cipher
	all[c.Holder] = c.Holder.Tag()
	for _, p := range o.given {
		if slices.Contains(p.Cipher.Tags, c.Public.Tag()) {
			all[p.Cipher.Holder] = shutTag(p.Cipher.Holder, p.Seen)
		}
	}
	maps.DeleteFunc(all, func(h call.Holder, _ uint64) bool { _, reads := o.grants[h]; return reads })
	return all
}

// needsNewKey is urgent for the desk that has revoked a reader, and for one that has surely heard of no key.
// A desk that lacks the key in use needs one too, or the calls would go to a desk that may be gone.
func (o *readers) needsNewKey() (due, urgent bool) {
	if o.inUse == nil {
		return true, !o.v.Status().CatchingUp
	}
	for h := range o.outsiders() {
		m := o.v.Reader().Roster.Member(h)
		due, urgent = true, urgent || m != nil && m.Issuer == o.own.Holder
	}
	_, held := o.v.Reader().Keyring.County(o.inUse.Cipher.Public.Tag())
	return due || !held && !slices.Contains(o.inUse.Cipher.Tags, o.own.Holder.Tag()), urgent
}

// newKey announces one last, so that no caller uses it before its readers have been sent theirs.
func (o *readers) newKey() (bodies []call.Body) {
	key, edition, shut := seal.New().Key(), int64(1), []uint64(nil)
	if o.inUse != nil {
		edition, shut = o.inUse.Seq+1, slices.AppendSeq(slices.Clone(o.inUse.Cipher.Tags), maps.Values(o.outsiders()))
	}
	for h, grant := range o.grants {
		shut = slices.DeleteFunc(shut, func(tag uint64) bool { return tag == shutTag(h, grant) })
		bodies = append(bodies, o.give(h, []seal.Key{key})...)
	}
	return append(bodies, call.ComposeCountyKey(key.Public, edition, o.own.Holder, shut))
}

// shareKeys gives each reader those that it lacks. A desk that has yet to hear why one is shut out still leaves it out.
func (o *readers) shareKeys() (bodies []call.Body) {
	if o.inUse == nil {
		return nil
	}
	has, c := map[call.Holder][]uint64{}, o.inUse.Cipher
	for _, p := range o.given {
		// A desk also gives each to itself, so that it keeps it if the other leaves the list, and has it in its own backup.
		if p.Cipher.Holder != o.own.Holder || call.HolderOf(p.Message.Origin) == o.own.Holder {
			has[p.Cipher.Holder] = append(has[p.Cipher.Holder], p.Cipher.Tags...)
		}
	}
	for h, grant := range o.grants {
		var lacks []seal.Key
		for tag := range o.announced {
			if key, held := o.v.Reader().Keyring.County(tag); held && !slices.Contains(has[h], tag) {
				lacks = append(lacks, key.Key)
			}
		}
		if c.Holder == o.own.Holder || h == o.own.Holder || !slices.Contains(c.Tags, shutTag(h, grant)) {
			bodies = append(bodies, o.give(h, lacks)...)
		}
	}
	// A caller may trust this desk and not the one that made the key.
	for tag, p := range o.announced {
		if _, held := o.v.Reader().Keyring.County(tag); held && call.HolderOf(p.Message.Origin) != o.own.Holder {
			bodies = append(bodies, call.ComposeCountyKey(p.Cipher.Public, p.Seq, p.Cipher.Holder, p.Cipher.Tags))
		}
	}
	return bodies
}

// give writes nothing for a reader that has not said what to seal to, or whose key is none.
func (o *readers) give(h call.Holder, keys []seal.Key) (bodies []call.Body) {
	to, known := o.own, true
	if h != o.own.Holder {
		to, known = o.v.Recipient(h)
	}
	for some := range slices.Chunk(keys, call.MostKeys) {
		if body, err := call.ComposeReadersKeys(to, o.grants[h], some); known && err == nil {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

// giveJobKeys gives those of assignments, and within a ration those of the calls that crews have taken by themselves.
func (w *Writer) giveJobKeys(ctx context.Context) error {
	if len(w.index.County().Keys) == 0 {
		return nil
	}
	w.giving.Lock()
	defer w.giving.Unlock()
	var bodies []call.Body
	err := w.index.ReadAll(ctx, func(v *index.View) {
		if bodies = nil; v.Trusted() == "" {
			return
		}
		given := map[call.Holder]int{}
		for _, k := range v.JobKeys() {
			h := k.To.Holder
			if k.Unasked && given[h]+v.KeyedUnasked(h) >= v.Reader().Roster.KeysRation(h) {
				continue
			}
			if body, err := call.ComposeJobKey(k.To, k.Call, k.Crew, k.Keys, k.Unasked); err == nil {
				if bodies = append(bodies, body); k.Unasked {
					given[h]++
				}
			}
		}
	})
	for i := 0; i < len(bodies) && err == nil; i++ {
		_, err = w.node.Send(ctx, floodlight.KindSOS, bodies[i].Encode(), "")
	}
	return err
}
