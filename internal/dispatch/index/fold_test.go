package index

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	json "github.com/go-json-experiment/json/v1"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestLifeOfACall(t *testing.T) {
	help := send(1, 10, call.Body{Text: "help", Device: "ann"})
	moved := send(1, 20, call.Body{Text: "moved", Device: "ann", Act: call.Update, Call: help.ID})
	reply := func(who byte, seq int64, act call.Act, seen floodlight.Message) floodlight.Message {
		return send(who, 30, call.Body{Act: act, Call: help.ID, Seq: seq, Seen: seen.ID})
	}
	neighbour := func(act call.Act) floodlight.Message {
		return send(1, 30, call.Body{Act: act, Call: help.ID, Device: "bob"})
	}
	reopen := func(who byte, seq int64, device string) floodlight.Message {
		return send(who, 30, call.Body{Act: call.Withdraw, Reopen: true, Call: help.ID, Seq: seq, Device: device})
	}
	var none floodlight.Message
	closed := send(county, 30, call.Body{Act: call.Close, Call: help.ID, Seq: 5, Device: "desk"})
	const untouched = "open, 0 coming, 0 say resolved"
	for name, c := range map[string]struct {
		said []floodlight.Message
		want string
	}{
		"a stranger cannot cancel":                   {[]floodlight.Message{say(3, 12, call.Cancel, help)}, untouched},
		"a stranger's resolved is a claim":           {[]floodlight.Message{say(3, 12, call.Resolved, help)}, "open, 0 coming, 1 say resolved"},
		"so is a stranger's close":                   {[]floodlight.Message{say(3, 12, call.Close, help)}, "open, 0 coming, 1 say resolved"},
		"a crew counts once":                         {[]floodlight.Message{say(2, 13, call.OnMyWay, help), say(2, 14, call.OnMyWay, help)}, "open, 1 coming, 0 say resolved"},
		"a crew turns back":                          {[]floodlight.Message{say(2, 13, call.OnMyWay, help), say(2, 14, call.Withdraw, help)}, untouched},
		"and sets out again, its clock gone back":    {[]floodlight.Message{say(2, 90, call.Withdraw, help), reply(2, 90_001, call.OnMyWay, none)}, "open, 1 coming, 0 say resolved"},
		"a crew takes back resolved":                 {[]floodlight.Message{reply(2, 1, call.Resolved, none), reply(2, 2, call.Withdraw, none)}, untouched},
		"resolved in the second of setting out":      {[]floodlight.Message{say(2, 13, call.OnMyWay, help), say(2, 13, call.Resolved, help)}, "open, 0 coming, 1 say resolved"},
		"the caller still needs help":                {[]floodlight.Message{reply(2, call.MaxSeq, call.Resolved, none), moved}, untouched},
		"resolved after her news":                    {[]floodlight.Message{reply(2, 1, call.Resolved, moved), moved}, "open, 0 coming, 1 say resolved"},
		"her news leaves a crew on its way":          {[]floodlight.Message{say(2, 13, call.OnMyWay, help), moved}, "open, 1 coming, 0 say resolved"},
		"a stranger's update outdates nothing":       {[]floodlight.Message{say(2, 13, call.Resolved, help), say(3, 14, call.Update, help)}, "open, 0 coming, 1 say resolved"},
		"her node cancels, its clock gone back":      {[]floodlight.Message{say(1, 0, call.Cancel, help), moved}, "cancelled, 0 coming, 0 say resolved"},
		"her own word is final":                      {[]floodlight.Message{send(1, 11, call.Body{Act: call.Resolved, Call: help.ID, Device: "ann"}), say(1, 12, call.Cancel, help), say(1, 13, call.Withdraw, help)}, "resolved, 0 coming, 0 say resolved"},
		"another phone of her node cannot close":     {[]floodlight.Message{neighbour(call.Cancel), neighbour(call.Resolved)}, "open, 0 coming, 1 say resolved"},
		"but can answer":                             {[]floodlight.Message{neighbour(call.OnMyWay)}, "open, 1 coming, 0 say resolved"},
		"a trusted key closes":                       {[]floodlight.Message{reply(county, 1, call.Close, moved), moved}, "closed, 0 coming, 0 say resolved"},
		"and takes it back":                          {[]floodlight.Message{reply(county, 1, call.Close, none), reply(county, 2, call.Withdraw, none)}, untouched},
		"but not by saying resolved":                 {[]floodlight.Message{reply(county, 1, call.Close, none), reply(county, 2, call.Resolved, none)}, "closed, 0 coming, 0 say resolved"},
		"which counts once her news has reopened it": {[]floodlight.Message{reply(county, 1, call.Close, none), moved, reply(county, 2, call.Resolved, moved)}, "open, 0 coming, 1 say resolved"},
		"a script's resolved is a helper's":          {[]floodlight.Message{say(1, 11, call.Resolved, help)}, "open, 0 coming, 1 say resolved"},
		"and so is its on my way":                    {[]floodlight.Message{say(1, 11, call.OnMyWay, help)}, "open, 1 coming, 0 say resolved"},
		"the command reopens what a browser closed":  {[]floodlight.Message{closed, reopen(county, 6, "")}, untouched},
		"so does a second browser":                   {[]floodlight.Message{closed, reopen(county, 6, "other")}, untouched},
		"and the spare desk":                         {[]floodlight.Message{closed, reopen(spareDesk, 6, "")}, untouched},
		"which may then set out":                     {[]floodlight.Message{closed, reopen(spareDesk, 6, ""), reply(spareDesk, 7, call.OnMyWay, none), reply(spareDesk, 8, call.Withdraw, none)}, untouched},
		"another office cannot":                      {[]floodlight.Message{closed, reopen(coastGuard, 6, ""), reopen(2, 6, "")}, "closed, 0 coming, 0 say resolved"},
		"nor the desk's guest":                       {[]floodlight.Message{closed, reopen(county, 6, call.GuestMark+"x")}, "closed, 0 coming, 0 say resolved"},
		"nor its crew, by turning back":              {[]floodlight.Message{closed, reply(county, 6, call.Withdraw, none)}, "closed, 0 coming, 0 say resolved"},
		"a guest's close is a claim":                 {[]floodlight.Message{send(county, 30, call.Body{Act: call.Close, Call: help.ID, Device: call.GuestMark + "x"})}, "open, 0 coming, 1 say resolved"},
		"a later close stands":                       {[]floodlight.Message{closed, reopen(spareDesk, 4, "")}, "closed, 0 coming, 0 say resolved"},
		"a reopened call has no old crew":            {[]floodlight.Message{reply(2, 4, call.OnMyWay, none), closed, reopen(county, 6, "")}, untouched},
		"also if her news reopened it":               {[]floodlight.Message{reply(2, 4, call.OnMyWay, none), closed, moved}, untouched},
		"until it sets out again":                    {[]floodlight.Message{reply(2, 4, call.OnMyWay, none), closed, moved, reply(2, 6, call.OnMyWay, none)}, "open, 1 coming, 0 say resolved"},
		"her cancel brings no old crew back":         {[]floodlight.Message{reply(2, 4, call.OnMyWay, none), closed, moved, say(1, 40, call.Cancel, help)}, "cancelled, 0 coming, 0 say resolved"},
		"nor does her resolved":                      {[]floodlight.Message{reply(2, 4, call.OnMyWay, none), closed, reopen(county, 6, ""), send(1, 40, call.Body{Act: call.Resolved, Call: help.ID, Device: "ann"})}, "resolved, 0 coming, 0 say resolved"},
		"a call that never reopened keeps its crew":  {[]floodlight.Message{reply(2, 4, call.OnMyWay, none), closed, say(1, 40, call.Cancel, help)}, "cancelled, 1 coming, 0 say resolved"},
		"a second close brings no old crew back":     {[]floodlight.Message{reply(2, 4, call.OnMyWay, none), closed, reopen(county, 6, ""), reply(3, 7, call.OnMyWay, none), reply(county, 8, call.Close, none)}, "closed, 1 coming, 0 say resolved"},
		"nor one after her news":                     {[]floodlight.Message{reply(2, 4, call.OnMyWay, none), reply(county, 5, call.Close, none), moved, reply(county, 8, call.Close, moved)}, "closed, 0 coming, 0 say resolved"},
		"a close that is repeated keeps its crew":    {[]floodlight.Message{reply(2, 4, call.OnMyWay, none), reply(county, 5, call.Close, none), reply(county, 8, call.Close, none)}, "closed, 1 coming, 0 say resolved"},
		"her phone had not drowned":                  {[]floodlight.Message{reply(county, 1, call.Close, none), moved}, untouched},
	} {
		messages := append(slices.Clone(c.said), help)
		for range 2 {
			if got := inShort(newRig(t, messages...).view(), help); got != c.want {
				t.Errorf("%s: %s, want %s", name, got, c.want)
			}
			slices.Reverse(messages)
		}
	}
}

func TestRepliesLeaveOutRepeatsAndStrangersCancels(t *testing.T) {
	help := sos(1, 10, "help")
	resolved, coming, cancel := say(2, 11, call.Resolved, help), say(2, 14, call.OnMyWay, help), say(1, 0, call.Cancel, help)
	c, _ := newRig(t, help, resolved, say(3, 12, call.Cancel, help), say(2, 13, call.OnMyWay, help), coming, cancel).view().Call(help.ID, 10)
	var got []any
	for _, reply := range c.Replies {
		got = append(got, reply.Message.ID, reply.ByCaller, reply.Outdated)
	}
	if want := []any{cancel.ID, true, false, coming.ID, false, false, resolved.ID, false, true}; !slices.Equal(got, want) || c.MoreReplies != 0 {
		t.Errorf("the replies are %v and %d more, want %v", got, c.MoreReplies, want)
	}
}

func TestDetailsAreTheLatestThatTheCallerGave(t *testing.T) {
	help := send(1, 10, call.Body{Text: "help", People: 2, Name: "Ann"})
	r := newRig(t, help, send(1, 11, call.Body{Act: call.Update, Call: help.ID, At: &call.Position{Lat: 1, Lon: 2}}),
		send(2, 99, call.Body{Act: call.Update, Call: help.ID, At: &call.Position{Lat: 3, Lon: 4}, Text: "a lie"}))
	for i := range 3 * call.MostUpdates {
		r.view(send(1, int64(12+i), call.Body{Act: call.Update, Call: help.ID, People: i + 1}), say(byte(10+i), int64(i), call.OnMyWay, help))
	}
	c, _ := r.view().Call(help.ID, 2)
	if *c.At != (call.Position{Lat: 1, Lon: 2}) || c.People != 3*call.MostUpdates || c.Name != "Ann" || len(c.Updates) != call.MostUpdates+1 || c.Seen != c.Updates[0].Message.ID {
		t.Errorf("at %v, %d people, named %q, %d updates", c.At, c.People, c.Name, len(c.Updates))
	}
	if len(c.Replies) != 2 || c.Replies[0].Message.Sent.Unix() != 3*call.MostUpdates-1 || c.MoreReplies != 3*call.MostUpdates-2 {
		t.Errorf("the replies are %+v and %d more, want the latest two", c.Replies, c.MoreReplies)
	}
}

// everything is all that an index says, but for what depends on where messages are in history.
func everything(v *View) (all []any) {
	for _, id := range v.List(Query{Order: ByClock, Most: math.MaxInt}).IDs {
		c, _ := v.Call(id, math.MaxInt)
		c.Changed, c.After = 0, Cursor{}
		c.Posts = nil // which has the repeats too
		all = append(all, c)
	}
	for _, filter := range []Filter{{Untaken: true}, {Search: "7"}, {WithinM: 200_000}} {
		all = append(all, v.List(Query{Filter: filter, Order: ByClock, Most: math.MaxInt}).IDs)
	}
	doc, _ := json.Marshal(all) // which leaves out the places of the posts
	return []any{string(doc)}
}

// modelSummary is summary by the rules of docs/developer/calls.md, worked out the slow way from every message.
func modelSummary(help floodlight.Message, messages []floodlight.Message) string {
	type phone struct {
		key    byte
		device string
	}
	var update floodlight.Message
	callerSaid, lastWord, lastOther := map[call.Act]bool{}, map[phone]floodlight.Message{}, map[phone]floodlight.Message{}
	isCaller := func(p phone, act call.Act) bool {
		return p.key == help.Origin[0] && (p.device == call.Parse(help.Body).Device || p.device == "" && (act == call.Update || act == call.Cancel))
	}
	office := func(key byte) byte { return min(key, county) }
	place, reopenedAt := map[floodlight.ID]int{}, map[byte]int{}
	replies := slices.DeleteFunc(slices.Clone(messages), func(m floodlight.Message) bool { return !bytes.Contains(m.Body, []byte(`"call":"`+help.ID.String())) })
	slices.SortFunc(replies, func(a, b floodlight.Message) int {
		x, y := call.Parse(a.Body), call.Parse(b.Body)
		return cmp.Or(cmp.Compare(seqOf(a, x), seqOf(b, y)), weight(x.Act)-weight(y.Act), cmp.Compare(a.ID.Tag(), b.ID.Tag()))
	})
	for i, m := range replies {
		body := call.Parse(m.Body)
		from := phone{m.Origin[0], body.Device}
		if body.Reopen {
			reopenedAt[office(from.key)] = i
		}
		place[m.ID] = i
		callerSaid[body.Act] = callerSaid[body.Act] || isCaller(from, body.Act)
		if body.Act == call.Update && isCaller(from, call.Update) {
			update = m
		} else if body.Act != call.Update && body.Act != call.Cancel {
			if lastWord[from] = m; body.Act != call.Resolved {
				lastOther[from] = m
			}
		}
	}
	state := call.StateOpen
	var words []floodlight.Message
	for from, m := range lastWord {
		ends := func(m floodlight.Message, act call.Act) bool {
			body := call.Parse(m.Body)
			return body.Act == act && (!callerSaid[call.Update] || body.Seen == update.ID) && (act != call.Close || reopenedAt[office(from.key)] <= place[m.ID])
		}
		switch act := call.Parse(m.Body).Act; {
		case ends(lastOther[from], call.Close) && office(from.key) == county:
			state = call.StateClosed
		case (ends(m, call.Close) || ends(m, call.Resolved) || act == call.OnMyWay) && !isCaller(from, act):
			words = append(words, m)
		}
	}
	undone := lastOpening(replies, update, state == call.StateClosed)
	undoneSeq := seqOf(undone, call.Parse(undone.Body))
	if callerSaid[call.Resolved] {
		state = call.StateResolved
	} else if callerSaid[call.Cancel] {
		state = call.StateCancelled
	}
	var coming, claims int
	for _, m := range words {
		switch body := call.Parse(m.Body); {
		case seqOf(m, body) <= undoneSeq:
		case body.Act == call.OnMyWay:
			coming++
		default:
			claims++
		}
	}
	return fmt.Sprintf("%s, %d coming, %d say resolved", state, coming, claims)
}

// lastOpening is the county's last close or, if one stands, its last reopening or close that missed an update.
func lastOpening(replies []floodlight.Message, update floodlight.Message, closed bool) (last floodlight.Message) {
	for _, m := range replies {
		body := call.Parse(m.Body)
		if m.Origin[0] >= county && (closed && body.Reopen || body.Act == call.Close && (!closed || update.Body != nil && body.Seen != update.ID)) {
			last = m
		}
	}
	return last
}

func updates(id floodlight.ID) func(floodlight.Message) bool {
	return func(m floodlight.Message) bool {
		body := call.Parse(m.Body)
		return body.Act == call.Update && body.Call == id
	}
}

func TestAnyOrderOfArrivalGivesTheSameResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		who, small := rapid.SampledFrom([]byte{1, 1, 2, county, spareDesk}), rapid.Int64Range(0, 3)
		messages := []floodlight.Message{sos(1, 0, "first")}
		for i := range rapid.IntRange(0, 120).Draw(t, "count") {
			body := call.Body{
				Text: fmt.Sprint(i), Device: rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "device"), Seq: 700 * small.Draw(t, "seq"),
				Act: rapid.SampledFrom([]call.Act{"", call.Update, call.Update, call.OnMyWay, call.Cancel, call.Resolved, call.Close, call.Withdraw, call.Announce}).Draw(t, "act"),
				At:  rapid.SampledFrom([]*call.Position{nil, nil, {Lat: 1}, {Lat: 5}}).Draw(t, "at"),
			}
			if body.Act == call.Announce || body.Act == call.Withdraw && i%2 == 0 {
				body.Topic, body.Parts = fmt.Sprint(small.Draw(t, "topic")), int(1+small.Draw(t, "parts"))
				body.Part = 1 + i%body.Parts
			} else if body.Act != "" {
				body.Call, body.Seen = rapid.SampledFrom(messages).Draw(t, "about").ID, rapid.SampledFrom(messages).Draw(t, "seen").ID
				body.Reopen, body.Moved = rapid.Bool().Draw(t, "reopen"), rapid.Bool().Draw(t, "moved")
			}
			messages = append(messages, send(who.Draw(t, "who"), small.Draw(t, "sent"), body))
		}
		shuffled := rapid.Permutation(slices.Concat(messages, messages[:len(messages)/2])).Draw(t, "order")
		stored := rapid.IntRange(0, len(shuffled)).Draw(t, "stored before the index began")
		r := newRig(t, slices.Clone(shuffled[:stored])...)
		for _, m := range shuffled[stored:] {
			r.view(m)
		}
		if want, got := everything(newRig(t, messages...).view()), everything(r.view()); !reflect.DeepEqual(got, want) {
			t.Fatalf("in order:\n%+v\nshuffled, with repeats:\n%+v", want, got)
		}
		checkAgainstModel(t, r.view(), messages)
	})
}

func checkAgainstModel(t *rapid.T, v *View, messages []floodlight.Message) {
	open := map[bool]int{}
	for _, m := range messages {
		c, held := v.Call(m.ID, 0)
		if call.Parse(m.Body).Act == "" {
			if got, want := inShort(v, m), modelSummary(m, messages); got != want {
				t.Fatalf("%q is %s, want %s", m.Body, got, want)
			}
		} else if held != slices.ContainsFunc(messages, updates(m.ID)) || held != c.Partial {
			t.Fatalf("%q is no call, and is listed as %+v", m.Body, c)
		}
		if held {
			open[c.State == call.StateOpen]++
		}
	}
	if list := v.List(Query{}); list.Open != open[true] || list.Closed != open[false] {
		t.Fatalf("%d open and %d closed, want %v", list.Open, list.Closed, open)
	}
}

func TestRepeatedPressesBuryNoWords(t *testing.T) {
	help := sos(1, 0, "help")
	r := newRig(t, help, send(1, 1, call.Body{Text: "In the attic", Act: call.Update, Call: help.ID}))
	for i := range 3 * call.MostUpdates {
		r.view(send(1, int64(2+i), call.Body{Text: []string{"", "People: 10-12"}[i%2], Act: call.Update, Call: help.ID}))
	}
	if c := r.all()[0]; len(c.Updates) != call.MostUpdates+1 || c.Updates[call.MostUpdates].Text != "In the attic" {
		t.Errorf("her updates are %+v", c.Updates)
	}
}

func TestAnUpdateStandsInForItsMissingCall(t *testing.T) {
	help := send(2, 1, call.Body{Text: "4 Mill Lane", Device: "ann"})
	news := send(2, 9000, call.Body{Text: "Water at the ceiling", Device: "ann", Act: call.Update, Call: help.ID, At: &call.Position{Lat: 1, Lon: 1}})
	r := newRig(t, help, news)
	shown := func(when string, updates int, partial bool) Call {
		t.Helper()
		v := r.view()
		c, _ := v.Call(help.ID, 9)
		found := v.List(Query{Filter: Filter{Search: "ceiling", States: []call.State{call.StateOpen}}, Most: 9}).IDs
		if !slices.Equal(found, idsOf(help)) || c.First.Message.ID != help.ID || len(c.Updates) != updates || c.Partial != partial || c.Old {
			t.Fatalf("%s, the list has %v, and the call is %+v", when, found, c)
		}
		return c
	}
	shown("at first", 1, false)
	r.giveUp(help)
	if c := shown("once it is given up", 1, true); c.First.Text != "Water at the ceiling" || *c.At != (call.Position{Lat: 1, Lon: 1}) || c.Seen != news.ID {
		t.Errorf("it is %+v", c)
	}
	r.Add(say(1, 0, call.Update, help))
	shown("with a stranger's update", 2, true)
	r.Add(say(1, 1, call.Cancel, help))
	shown("with his cancel", 2, true)
	r.Add(send(2, 9001, call.Body{Act: call.Cancel, Call: help.ID, Device: "ann"}))
	if got := inShort(r.view(), help); !strings.HasPrefix(got, "cancelled") {
		t.Errorf("with her own it is %s", got)
	}
}

func seqOf(m floodlight.Message, body call.Body) int64 { return cmp.Or(body.Seq, m.Sent.UnixMilli()) }

// weight breaks ties of Seq.
func weight(a call.Act) int {
	return slices.Index([]call.Act{call.Update, call.OnMyWay, call.Withdraw, call.Resolved, call.Close, call.Cancel}, a)
}
