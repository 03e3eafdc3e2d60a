package talk

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

const (
	// batchTime lets a receipt stand for several texts. A node that has no thread only looks after idleTime.
	batchTime, idleTime = time.Second / 2, 5 * time.Second
	// The list of trusted keys may change with no message.
	trustTime = time.Minute
	// Those who are not believed get a few words at once, and then one in strangerTime among them all.
	strangerWords, strangerTime = 20, 10 * time.Second
	// mostSkimmed is how many new messages are looked through before the index is asked instead.
	mostSkimmed = 20 * floodlight.MaxPage
)

type keeper struct {
	node      *floodlight.Node
	index     *index.Index
	strangers *rate.Limiter

	looked  floodlight.Cursor
	trust   string // as of the last turn
	readers string // the desks that have been given every key
	due     bool
}

// Keep tells the other side of each thread which texts have come, and gives the threads' keys to desks that lack
// them, until ctx ends. It reads no calls unless the node is a desk, a station or a crew.
func Keep(ctx context.Context, node *floodlight.Node, x *index.Index, isStation func() bool) {
	k := keeper{node: node, index: x, strangers: rate.NewLimiter(rate.Every(strangerTime), strangerWords)}
	for {
		status, pause := node.Status(), idleTime
		if TakesPart(x, status, isStation) {
			trust := x.Reader(status).Trust
			keys, desk := fmt.Sprintf("%x", trust), trust.Name(status.Identity) != ""
			if pause = batchTime; k.due || keys != k.trust || k.stirred(status, desk) {
				k.turn(ctx)
			}
			if k.looked, k.trust = status.End, keys; k.due {
				pause = idleTime
			}
		}
		if !k.due {
			waiting, stop := context.WithTimeout(ctx, trustTime)
			_ = node.Wait(waiting, status.End) // if that fails, the pause below is all that there is
			stop()
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// stirred reports whether a message has come that may give it something to do.
func (k *keeper) stirred(status floodlight.Status, desk bool) bool {
	if status.End-k.looked > mostSkimmed {
		return true
	}
	own := call.HolderOf(status.Identity)
	for from := k.looked; from < status.End; {
		page, err := k.node.History(from, floodlight.MaxPage)
		if err != nil {
			return true
		}
		for _, e := range page.Entries {
			if !bytes.Contains(e.Body, []byte(`"does":"say"`)) && !bytes.Contains(e.Body, []byte(`"does":"key"`)) {
				continue
			}
			if b := call.Parse(e.Body); b.IsKey(call.KeyOfNode) || b.Act == call.Say && b.Got == "" && (desk || b.Cipher.Holder == own) {
				return true
			}
		}
		if from = page.Next; len(page.Entries) == 0 {
			break
		}
	}
	return false
}

func (k *keeper) turn(ctx context.Context) {
	var bodies []call.Body
	var readers string
	err := k.index.ReadAll(ctx, func(v *index.View) {
		r := NewReader(v, "")
		desks := r.otherDesks()
		bodies, readers, k.due = nil, fmt.Sprint(desks), false
		parties, most := r.parties(), Window
		if !r.desk {
			parties = v.PartiesAt(r.self.Node, mostAtANode)
		} else if readers != k.readers {
			most = MostLines
		}
		for _, p := range parties {
			texts := v.Texts(p, most)
			owed := r.owed(p, texts, desks)
			if r.desk && p.Node == r.self.Node { // a desk is the station of its own sheet's crews too
				host := *r
				host.desk = false
				owed = append(owed, host.owed(p, texts, nil)...)
			}
			if len(owed) > 0 && r.desk && !r.standing(p).Believed() && !k.strangers.Allow() {
				k.due = true
			} else {
				bodies = append(bodies, owed...)
			}
		}
	})
	for i := 0; i < len(bodies) && err == nil; i++ {
		_, err = k.node.Send(ctx, floodlight.KindSOS, bodies[i].Encode(), "")
	}
	if k.due = k.due || err != nil; !k.due {
		k.readers = readers
	}
}

// otherDesks are those that have said which key they read with.
func (r *Reader) otherDesks() (all []call.Recipient) {
	for _, h := range r.desks() {
		if to, known := r.v.Recipient(h); known && h != r.self.Node {
			all = append(all, to)
		}
	}
	return all
}

// owed is what the node has yet to say in a thread. A station leaves it to the desks to pass on the key of what one of them has got.
func (r *Reader) owed(p call.Party, texts []index.Text, desks []call.Recipient) (bodies []call.Body) {
	var marks []call.Mark
	shared := map[uint64]bool{0: true}
	for _, t := range texts {
		got, _ := r.receipts(p, t)
		if got.IsZero() && t.FromDesk != r.desk && r.hasKey(p, t) {
			marks = append(marks, t.Mark)
		}
		if shared[t.Key] || !r.desk && (t.FromDesk || !got.IsZero()) {
			continue
		}
		lacking := slices.DeleteFunc(slices.Clone(desks), func(to call.Recipient) bool {
			return to.Holder == t.From || r.v.KeyGiven(p, t.Key, to.Holder) != nil
		})
		if shared[t.Key] = true; len(lacking) > 0 {
			bodies = append(bodies, r.share(p, t, lacking)...)
		}
	}
	return append(bodies, r.receipt(p, call.SayGot, marks)...)
}

// share gives the key that opens a text, if the node has it.
func (r *Reader) share(p call.Party, t index.Text, to []call.Recipient) (bodies []call.Body) {
	post, held := r.v.PostAt(t.At)
	if !held {
		return nil
	} else if _, opened := r.open(p, t, &post); !opened {
		return nil
	}
	name := keyName{p, t.Key}
	for some := range slices.Chunk(to, mostWraps) {
		if c := wrap(name, r.keys[name], some); c.Wraps != nil {
			bodies = append(bodies, r.word(p, call.SayKey, c))
		}
	}
	return bodies
}
