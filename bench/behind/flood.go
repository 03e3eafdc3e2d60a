//go:build linux

package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
)

const (
	desk, crews = 0, 250
	// Each call brings this many messages in all, of which about four in ten are SOS.
	perCall = 7
)

func keyOf(n int) ed25519.PrivateKey {
	return ed25519.PrivateKey(voi.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(n))))
}

// story is one call, and what was said about it.
type story struct {
	open, life bool
	messages   []*message.Message // the call first
	claim, end *message.Message   // or nil
}

// flood is the history of one case.
type flood struct {
	stories  []story
	order    message.ID // the one that is in force
	bySecond [][]*message.Message
	began    int64
}

// teller invents the part of a flood that goes with one call.
type teller struct {
	*rand.Rand
	crews []ed25519.PrivateKey
	said  []*message.Message
}

func (t *teller) say(key ed25519.PrivateKey, kind message.Kind, at int64, text, fields string) *message.Message {
	draft := message.Draft{Kind: kind, Body: []byte(text + "\x1e{\"floodlight\":1," + fields + "}"), UnixSeconds: at}
	binary.BigEndian.PutUint64(draft.Nonce[:], t.Uint64())
	t.said = append(t.said, must(message.Sign(key, draft)))
	return t.said[len(t.said)-1]
}

// crew draws one, the first far more often than the last.
func (t *teller) crew() (ed25519.PrivateKey, string) {
	i := int(float64(len(t.crews)) * t.Float64() * t.Float64())
	return t.crews[i], fmt.Sprintf(`"name":"Boat %d","device":"%x"`, i, t.crews[i][32:40])
}

// tell has one call in twenty stay open, a third of those with a claim and a fifth with an update. The others are
// claimed, and then resolved by their callers or closed by the desk, up to ten minutes on.
func (t *teller) tell(number int, at, last int64) (s story) {
	caller := keyOf(1e6 + number)
	hers, danger := fmt.Sprintf(`"device":"%x"`, caller[32:40]), ""
	if s.open, s.life = number%20 == 0, t.IntN(10) == 0; s.life {
		danger = `,"danger":"life"`
	}
	first := t.say(caller, message.SOS, at, fmt.Sprintf("Three of us upstairs, battery low, %d Orchard Ln", t.IntN(900)),
		fmt.Sprintf(`"name":"Rosa","people":3,"at":[38.3%04d1,-76.4%04d1],%s,"at_s":%d,"within_m":25%s`, t.IntN(1e4), t.IntN(1e4), hers, at, danger))
	later := at
	act := func(key ed25519.PrivateKey, text, who string, act call.Act) *message.Message {
		later = min(later+1+t.Int64N(300), last)
		return t.say(key, message.SOS, later, text, fmt.Sprintf(`%s,"act":"%s","call":"%s","seq":%d`, who, act, first.ID, later*1000+int64(len(t.said))))
	}
	if s.open && t.IntN(5) == 0 {
		act(caller, "The water is at the stairs", hers, call.Update)
	}
	if key, who := t.crew(); !s.open || t.IntN(3) == 0 {
		s.claim = act(key, "", who, call.OnMyWay)
	}
	if !s.open && t.IntN(2) == 0 {
		s.end = act(caller, "", hers, call.Resolved)
	} else if !s.open {
		s.end = act(keyOf(desk), "All out", `"name":"County"`, call.Close)
	}
	for s.messages = t.said; len(t.said) < perCall; {
		key, who := t.crew()
		t.say(key, message.Status, at, fmt.Sprintf("Dropped five at the fairground from %d Tanner St", t.IntN(900)), who)
	}
	return s
}

func (t *teller) notice(topic int, at, until int64) *message.Message {
	return t.say(keyOf(desk), message.SOS, at, fmt.Sprintf("Leave all homes east of %d Beacon Hill Dr now. Go to the fairground.", topic),
		fmt.Sprintf(`"act":"notice","seq":%d,"topic":"%08x","until":%d,"part":1,"parts":1`, at*1000, topic, until))
}

// invent makes a flood that ended two minutes ago.
func invent(c scene, seed uint64) *flood {
	seconds := int64(c.hours * 3600)
	f := &flood{stories: make([]story, c.calls), bySecond: make([][]*message.Message, seconds), began: time.Now().Unix() - 120 - seconds}
	var boats []ed25519.PrivateKey
	for i := range crews {
		boats = append(boats, keyOf(1+i))
	}
	said, threads := make([][]*message.Message, c.calls), runtime.GOMAXPROCS(0)
	var signers sync.WaitGroup
	for thread := range threads {
		signers.Go(func() {
			for i := thread; i < c.calls; i += threads {
				t := teller{Rand: rand.New(rand.NewPCG(seed, uint64(i))), crews: boats}
				f.stories[i] = t.tell(i, f.began+int64(i)*seconds/int64(c.calls), f.began+seconds-1)
				said[i] = t.said
			}
		})
	}
	signers.Wait()
	t := teller{Rand: rand.New(rand.NewPCG(seed, 1<<40))}
	f.order = t.notice(0, f.began+seconds*3/4, f.began+seconds+86400).ID
	for i := range c.expired {
		at := f.began + int64(i)*seconds/int64(c.expired)
		t.notice(1+i, at, at+1)
	}
	for _, some := range slices.Concat(said, [][]*message.Message{t.said}) {
		for _, m := range some {
			second := int64(m.Key.UnixSeconds()) - f.began
			f.bySecond[second] = append(f.bySecond[second], m)
		}
	}
	return f
}

// write makes the folder of a node that was there for some first seconds of the flood.
func (f *flood) write(folder string, seconds int) {
	now, count := f.began, 0
	trust := func() call.Trust { return call.Trust{[32]byte(keyOf(desk)[32:]): "County"} }
	s := must(store.Open(folder, store.Options{Orders: meanings.Calls(trust), Clock: func() time.Time { return time.Unix(now, 0) }}))
	for _, some := range f.bySecond[:seconds] {
		for _, m := range some {
			must(0, s.Append(m))
			if count++; count%2000 == 0 {
				s.EndSync(s.BeginSync()())
			}
		}
		now++
	}
	s.EndSync(s.BeginSync()())
	must(0, s.SetMark(inbox.Mark{Receipt: inbox.Receipt{1}, Cursor: s.End()}))
	must(0, s.Close())
	must(0, os.MkdirAll(filepath.Join(folder, "trust"), 0o700))
	must(0, os.WriteFile(filepath.Join(folder, "trust", "keys.txt"), fmt.Appendf(nil, "%x County\n", keyOf(desk)[32:]), 0o600))
}
