package export

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/page"
)

// disk is a history that gives up old messages by lot, as a full node's does.
type disk struct{ history }

type history = indextest.History

func (d *disk) add(m floodlight.Message, late bool) {
	if late {
		d.Arrive(m, began, true)
	} else {
		d.Arrive(m, m.Sent, false)
	}
}

func (d *disk) held() []floodlight.Entry {
	page, _ := d.History(floodlight.Start, math.MaxInt)
	return page.Entries
}

// thin gives up about half of what was sent before a time, but never the last to arrive.
func (d *disk) thin(dice *rand.Rand, before time.Time) {
	d.GiveUp(before, func(e floodlight.Entry) bool {
		return e.Sent.Before(before) && int(e.Next) < len(d.Entries) && dice.IntN(2) == 0
	})
}

// event is one message, with what it means. Each is sent a second after the one before.
type event struct {
	floodlight.Message
	call.Body
}

// story is calls that move, are taken and end, and notices that are replaced and withdrawn.
func story(dice *rand.Rand, length int) (events []event) {
	var made []event
	latest := map[floodlight.ID]floodlight.ID{}
	for i := range length {
		who, body := byte(10+dice.IntN(40)), call.Body{Text: fmt.Sprint(i), At: &call.Position{Lat: float64(i) / 100}}
		switch kind := dice.IntN(12); {
		case kind < 4 || len(made) == 0:
		case kind == 4:
			who, body = county, call.Body{Text: body.Text, Act: []call.Act{call.Announce, call.Withdraw}[dice.IntN(2)], Topic: fmt.Sprint(dice.IntN(8))}
		default:
			help := made[dice.IntN(len(made))]
			body.Call, body.Act = help.ID, []call.Act{call.Update, call.Update, call.Update, call.OnMyWay, call.OnMyWay, call.Cancel, call.Close}[kind-5]
			who = map[call.Act]byte{call.Update: help.Origin[0], call.Cancel: help.Origin[0], call.OnMyWay: 1, call.Close: county}[body.Act]
			if body.Act == call.Close {
				body.Seen = latest[help.ID]
			}
		}
		e := event{sos(who, began.Unix()-int64(length-i), string(body.Encode())), body}
		if events = append(events, e); body.Act == "" {
			made = append(made, e)
		} else if body.Act == call.Update {
			latest[body.Call] = e.ID
		}
	}
	return events
}

// truth is what a call comes to. Its zero is a call that has nothing to show.
type truth struct {
	state call.State
	lat   float64
	taken bool
}

// model works out each call, and the text in force on each topic, from events in the order in which they were sent.
func model(events []event) (map[floodlight.ID]truth, map[string]string) {
	about, orders := map[floodlight.ID][]event{}, map[string]string{}
	for _, e := range events {
		switch {
		case e.Act == call.Announce:
			orders[e.Topic] = e.Text
		case e.Topic != "":
			delete(orders, e.Topic)
		default:
			about[cmp.Or(e.Call, e.ID)] = append(about[cmp.Or(e.Call, e.ID)], e)
		}
	}
	all := map[floodlight.ID]truth{}
	for id, said := range about {
		last, help := map[call.Act]event{}, truth{state: call.StateOpen, lat: -1}
		for _, e := range said {
			if last[e.Act] = e; e.Act == "" || e.Act == call.Update {
				help.lat = e.At.Lat
			}
		}
		closing, update := last[call.Close], last[call.Update]
		switch {
		case help.lat < 0:
			continue
		case last[call.Cancel].Act != "":
			help.state = call.StateCancelled
		case closing.Act != "" && (update.Act == "" || closing.Seen == update.ID):
			help.state = call.StateClosed
		default:
			help.taken = last[call.OnMyWay].Sent.After(closing.Sent)
		}
		all[id] = help
	}
	return all, orders
}

// trial holds the readers of one node against the model of all that has reached it.
type trial struct {
	*testing.T
	disk     disk
	index    *index.Index
	cursor   index.Cursor
	calls    map[floodlight.ID]truth
	orders   map[string]string
	unmarked int
}

func (x *trial) judge(reader string, c schema.Call) {
	got := truth{c.State, c.At.Lat, c.State == call.StateOpen && c.Coming > 0}
	if c.Partial {
		return
	}
	if x.unmarked++; got != x.calls[floodlight.ID(c.ID)] {
		x.Fatalf("%s shows %+v, unmarked, and it is %+v", reader, c, x.calls[floodlight.ID(c.ID)])
	}
}

// list reads the index that the page and the feed share.
func (x *trial) list(v *index.View) {
	listed := 0
	for _, id := range v.List(index.Query{Most: math.MaxInt}).IDs {
		if c, held := v.Call(id, 0); held {
			x.judge("the list", schema.FromCall(c))
			listed++
		}
	}
	if listed != len(x.calls) && x.disk.Status().GivenUp == 0 {
		x.Fatalf("the list has %d calls of %d", listed, len(x.calls))
	}
	official, err := x.index.Notices(x.Context())
	check(x, err)
	notices, err := official.List(x.disk.Status(), time.Now())
	if err != nil {
		x.Fatalf("%v", err)
	}
	for _, n := range notices.First(0) {
		if !n.Partial && n.Text != x.orders[n.Topic] {
			x.Fatalf("%q stands, unmarked, in place of %q", n.Text, x.orders[n.Topic])
		}
	}
}

// board is what the model can judge of the page's.
type board struct {
	Calls []struct {
		ID      schema.ID      `json:"id"`
		State   call.State     `json:"state"`
		At      *call.Position `json:"at"`
		Coming  int            `json:"coming"`
		Partial bool           `json:"partial"`
	} `json:"calls"`
	Notices []struct {
		Topic     string `json:"topic"`
		Text      string `json:"text"`
		Withdrawn bool   `json:"withdrawn"`
		Partial   bool   `json:"partial"`
	} `json:"notices"`
}

// page turns through all that a browser is served. It must have each order whose message the disk holds.
func (x *trial) page() {
	server, listed := page.New(&x.disk, x.index), map[schema.ID]bool{}
	var b board
	for more := true; more; more = len(b.Calls) > 0 {
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, fmt.Sprint("/page/board?skip_calls=", len(listed)), nil))
		b = board{}
		check(x, json.Unmarshal(answer.Body.Bytes(), &b))
		for _, c := range b.Calls {
			if x.judge("the page", schema.Call{Post: schema.Post{ID: c.ID, At: c.At}, State: c.State, Coming: c.Coming, Partial: c.Partial}); listed[c.ID] {
				x.Fatalf("the page has %v twice", c.ID)
			}
			listed[c.ID] = true
		}
	}
	if len(listed) != len(x.calls) && x.disk.Status().GivenUp == 0 {
		x.Fatalf("the page has %d calls of %d", len(listed), len(x.calls))
	}
	inForce := map[string]string{}
	for _, n := range b.Notices {
		if topic := strings.TrimPrefix(n.Topic, "County EOC "); !n.Withdrawn {
			if inForce[topic] = n.Text; !n.Partial && n.Text != x.orders[topic] {
				x.Fatalf("the page has %q, unmarked, in place of %q", n.Text, x.orders[topic])
			}
		}
	}
	for _, e := range x.disk.held() {
		if body := call.Parse(e.Body); body.Act == call.Announce && body.Text == x.orders[body.Topic] && inForce[body.Topic] != body.Text {
			x.Fatalf("the page lacks the order %q", e.Body)
		}
	}
}

// follow must be given each call that is no longer as it was, or be told.
func (x *trial) follow(v *index.View, was map[floodlight.ID]truth) {
	given := map[floodlight.ID]bool{}
	feed := v.Feed(index.Follower{At: x.cursor, Most: math.MaxInt, Take: func(c *index.Call) bool {
		given[c.First.Message.ID] = true
		x.judge("the feed", schema.FromCall(*c))
		return true
	}})
	for id, is := range x.calls {
		if is != was[id] && !given[id] && !feed.Missed {
			x.Fatalf("the follower is not told that %v went from %+v to %+v", id, was[id], is)
		}
	}
	var err error
	x.cursor, err = index.ParseCursor(feed.Next.String())
	check(x, err)
}

// export must have every call of which the disk holds a plea.
func (x *trial) export() {
	exported := map[floodlight.ID]bool{}
	for _, line := range collect(x.T, func(w *Writer) error {
		return exportOf(x.index, index.Filter{}, w, func() {}).All(x.Context())
	}) {
		var c schema.Call
		check(x, json.Unmarshal([]byte(line), &c))
		x.judge("the export", c)
		exported[floodlight.ID(c.ID)] = true
	}
	for _, e := range x.disk.held() {
		if body := call.Parse(e.Body); (body.Act == "" || body.Act == call.Update) && !exported[cmp.Or(body.Call, e.ID)] {
			x.Fatalf("the export lacks %q", e.Body)
		}
	}
}

func TestEveryReaderShowsEachCallAndNoticeRightOrMarked(t *testing.T) {
	const length, step = 900, 60
	for seed := range uint64(28) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice, x := rand.New(rand.NewPCG(seed, 0)), &trial{T: t}
			maxBytes, fills := []int{0, 120 << 10, 60 << 10, 20 << 10}[seed%4], seed%3 == 0
			events, arrived := story(dice, length), map[floodlight.ID]bool{}
			var delayed []event
			for now := 0; now < length; now += step {
				for _, e := range events[now : now+step] {
					if dice.IntN(4) == 0 || seed >= 24 { // these come in any order at all
						delayed = append(delayed, e)
						continue
					}
					x.disk.add(e.Message, false)
					arrived[e.ID] = true
				}
				dice.Shuffle(len(delayed), func(i, j int) { delayed[i], delayed[j] = delayed[j], delayed[i] })
				for n := dice.IntN(len(delayed) + 1); n > 0; n, delayed = n-1, delayed[1:] {
					x.disk.add(delayed[0].Message, true)
					arrived[delayed[0].ID] = true
				}
				if fills && dice.IntN(3) == 0 {
					x.disk.thin(dice, events[now/2].Sent)
				}
				if x.index == nil || dice.IntN(4) == 0 {
					x.index = index.New(&x.disk, index.Options{Trust: trust, Upgraded: indextest.BeforeGrants, MaxBytes: maxBytes})
				}
				was := x.calls
				x.calls, x.orders = model(slices.DeleteFunc(slices.Clone(events), func(e event) bool { return !arrived[e.ID] }))
				check(t, x.index.ReadAll(t.Context(), func(v *index.View) {
					x.follow(v, was)
					x.list(v)
				}))
				unmarked := x.unmarked
				if now%(5*step) == 4*step {
					x.page()
					x.export()
				}
				x.unmarked = unmarked
			}
			if x.unmarked < length/4 {
				t.Errorf("only %d calls were shown unmarked", x.unmarked)
			}
		})
	}
}
