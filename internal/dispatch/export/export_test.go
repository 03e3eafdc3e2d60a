package export

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const county = 4

var trust = call.Trust{[32]byte(bytes.Repeat([]byte{county}, 32)): "County EOC"}

func check(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sos(who byte, sent int64, body string) floodlight.Message {
	sum := sha256.Sum256(fmt.Append(nil, who, sent, body))
	return floodlight.Message{
		ID: floodlight.ID(sum[:]), Kind: floodlight.KindSOS, Origin: bytes.Repeat([]byte{who}, 32), Sent: time.Unix(sent, 0), Body: []byte(body),
	}
}

func say(who byte, sent int64, act call.Act, about floodlight.Message) floodlight.Message {
	return sos(who, sent, string(call.Body{Act: act, Call: about.ID}.Encode()))
}

// began is when every message arrived.
var began = time.Now().Truncate(time.Second)

func entriesOf(messages []floodlight.Message) []floodlight.Entry {
	var h indextest.History
	for _, m := range messages {
		h.Arrive(m, began, false)
	}
	return h.Entries
}

// exportOf reads an index as the API does, and calls between before each page.
func exportOf(x *index.Index, filter index.Filter, out *Writer, between func()) *Export {
	feed := func(ctx context.Context, cursor string, _ time.Duration) (page schema.Calls, err error) {
		between()
		at, err := index.ParseCursor(cursor)
		err = cmp.Or(err, x.ReadAll(ctx, func(v *index.View) {
			got := v.Feed(index.Follower{At: at, Filter: filter, Most: 100, MostReplies: math.MaxInt, Take: func(c *index.Call) bool {
				page.Calls = append(page.Calls, schema.FromWholeCall(c).Decode())
				return true
			}})
			for _, id := range got.Left {
				page.Left = append(page.Left, schema.ID(id))
			}
			page.Next, page.More, page.Missed, page.Restarted = got.Next.String(), got.More, got.Missed, got.Restarted
		}))
		return page, err
	}
	return &Export{Feed: feed, Out: out, Note: func(...any) {}, From: "start"}
}

func writeAll(t rapid.TB, out *Writer, entries []floodlight.Entry, trust call.Trust) {
	x := index.New(&indextest.History{Entries: entries}, index.Options{Trust: trust})
	defer x.Close()
	check(t, cmp.Or(exportOf(x, index.Filter{}, out, func() {}).All(context.Background()), out.Close()))
}

// collect returns what write writes as JSON, a call a line.
func collect(t *testing.T, write func(*Writer) error) []string {
	var out strings.Builder
	check(t, write(JSON(&out)))
	return slices.Collect(strings.Lines(out.String()))
}

var acts = []call.Act{call.Update, call.Cancel, call.OnMyWay, call.Resolved, call.Close, call.Withdraw}

// rush is a history of several pages, in which replies come before and after their calls.
func rush(dice *rand.Rand) (messages []floodlight.Message) {
	for i := range 1000 {
		at := &call.Position{Lat: 38 + dice.Float64(), Lon: -76}
		help := sos(byte(dice.IntN(county)), dice.Int64N(300)+1, string(call.Body{Text: fmt.Sprint("roof ", i), At: at}.Encode()))
		for j := range dice.IntN(4) {
			messages = append(messages, say(byte(dice.IntN(county+1)), int64(j+1), acts[dice.IntN(len(acts))], help))
		}
		switch dice.IntN(20) {
		case 0: // it never arrives
		case 1:
			help.Kind = floodlight.KindStatus
			fallthrough
		default:
			messages = append(messages, help)
		}
	}
	dice.Shuffle(len(messages), func(i, j int) { messages[i], messages[j] = messages[j], messages[i] })
	return messages
}

func TestTheExportIsTheListAsItEndsUpThoughCallsChangeMeanwhile(t *testing.T) {
	entries := entriesOf(rush(rand.New(rand.NewPCG(1, 2))))
	for i, filter := range []index.Filter{
		{}, {States: []call.State{call.StateOpen}}, {States: []call.State{call.StateClosed}}, {Untaken: true}, {Search: "ROOF"},
		{From: call.Position{Lat: 38.5, Lon: -76}, WithinM: 30_000},
	} {
		h, pages := &indextest.History{Entries: entries[:len(entries)/2]}, 0
		x := index.New(h, index.Options{Trust: trust, Upgraded: indextest.BeforeGrants})
		got := collect(t, func(w *Writer) error {
			return exportOf(x, filter, w, func() {
				h.Entries = entries[:min(len(h.Entries)+200, len(entries))]
				if pages++; pages == 3 && i == 1 {
					x.SetTrust(nil)
				}
			}).All(t.Context())
		})
		var want []string
		check(t, x.ReadAll(t.Context(), func(v *index.View) {
			for _, id := range v.List(index.Query{Filter: filter, Order: index.ByClock, Most: math.MaxInt}).IDs {
				c, _ := v.Call(id, math.MaxInt)
				doc := schema.FromCall(c)
				doc.Next, doc.Cursor, doc.NextSeq, doc.Heard, doc.Version = 0, "", 0, 0, ""
				line, err := encodeJSON(doc, "\n")
				check(t, err)
				want = append(want, string(line))
			}
		}))
		if len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%+v gives %d calls, which differ from the %d of the list", filter, len(got), len(want))
		}
	}
}

func TestExportIsTheSameInAnyOrderOfArrival(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	messages := rush(dice)
	shuffled := slices.Concat(messages, messages[:len(messages)/2])
	dice.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	if written(t, GeoJSON, messages...) != written(t, GeoJSON, shuffled...) {
		t.Error("the export differs once the messages are shuffled, with repeats")
	}

	// Short histories with few senders and clock readings are full of ties, and of replies to replies.
	rapid.Check(t, func(t *rapid.T) {
		messages := []floodlight.Message{sos(1, 0, "first")}
		for i := range rapid.IntRange(0, 40).Draw(t, "count") {
			var body call.Body
			if body.Text = fmt.Sprint(i); rapid.IntRange(0, 3).Draw(t, "reply") > 0 {
				body.Act, body.Call = rapid.SampledFrom(acts).Draw(t, "act"), rapid.SampledFrom(messages).Draw(t, "about").ID
			}
			messages = append(messages, sos(rapid.ByteRange(1, county).Draw(t, "who"), rapid.Int64Range(0, 3).Draw(t, "sent"), string(body.Encode())))
		}
		shuffled := rapid.Permutation(slices.Concat(messages, messages[:len(messages)/2])).Draw(t, "order")
		if a, b := written(t, GeoJSON, messages...), written(t, GeoJSON, shuffled...); a != b {
			t.Fatalf("in order:\n%s\nshuffled, with repeats:\n%s", a, b)
		}
	})
}

func TestAClaimLapsesByTheNodesClockAndAReaderCanGoOnFromThatLine(t *testing.T) {
	roof, attic, now := sos(1, 1, "roof"), sos(2, 2, "attic"), began.Add(59*time.Minute)
	h := &indextest.History{Entries: entriesOf([]floodlight.Message{roof, say(3, 4, call.OnMyWay, roof), attic})}
	x := index.New(h, index.Options{Now: func() time.Time { return now }})
	from := func(cursor any) (all []schema.Call) {
		for _, line := range collect(t, func(w *Writer) error {
			export := exportOf(x, index.Filter{States: []call.State{call.StateOpen}}, w, func() {})
			export.From = fmt.Sprint(cursor)
			return export.Changes(t.Context())
		}) {
			all = append(all, schema.Call{})
			check(t, json.Unmarshal([]byte(line), &all[len(all)-1]))
		}
		return all
	}
	first := from("start")
	now = now.Add(2 * time.Minute)
	lapsed := from(first[1].Cursor)
	if first[0].Coming != 1 || len(lapsed) != 1 || lapsed[0].Lapsed != 1 || len(from(lapsed[0].Cursor)) > 0 {
		t.Fatalf("first come %+v, and after the hour %+v", first, lapsed)
	}
	h.Add(say(2, 5, call.Cancel, attic))
	for _, cursor := range []any{lapsed[0].Cursor, lapsed[0].Next} {
		if got := from(cursor); len(got) == 0 || got[len(got)-1].State != call.StateCancelled {
			t.Errorf("from %v come %+v", cursor, got)
		}
	}
}
