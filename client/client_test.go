package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/web/api"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t testing.TB, handler http.Handler) *client.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	c, err := client.New(server.URL, "secret")
	check(t, err)
	return c
}

func start(t testing.TB) (*floodlight.Node, *client.Client) {
	node, err := floodlight.Open(floodlight.Config{Dir: t.TempDir()})
	check(t, err)
	t.Cleanup(func() { check(t, node.Close()) })
	return node, connect(t, api.New(node, api.Config{Token: "secret"}))
}

// fill sends at once, so that the messages share syncs.
func fill(t testing.TB, node *floodlight.Node, count int, body []byte) {
	var senders sync.WaitGroup
	for range count {
		senders.Go(func() {
			if _, err := node.Send(t.Context(), floodlight.KindStatus, body, ""); err != nil {
				t.Error(err)
			}
		})
	}
	senders.Wait()
}

func withBookmarks(node *floodlight.Node, page floodlight.Page) floodlight.Page {
	for i, e := range page.Entries {
		page.Entries[i].At, page.Entries[i].Next = node.Bookmark(e.At), node.Bookmark(e.Next)
	}
	page.Next = node.Bookmark(page.Next)
	return page
}

func TestClientSeesWhatTheLibrarySees(t *testing.T) {
	node, c := start(t)
	ctx := t.Context()
	for _, body := range []string{"text 🆘\x00", "\xff binary"} {
		_, err := c.Send(ctx, floodlight.KindSOS, []byte(body), "key")
		check(t, err)
	}
	want, err := node.Newest(floodlight.End, 0)
	check(t, err)
	got, err := c.Newest(ctx, floodlight.End, 0)
	check(t, err)
	if len(got.Entries) != 2 || !reflect.DeepEqual(got, withBookmarks(node, want)) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	batch, err := c.Take(ctx, floodlight.Receipt{}, 1)
	check(t, err)
	if !reflect.DeepEqual(batch.Messages, []floodlight.Message{want.Entries[1].Message}) {
		t.Errorf("took %+v", batch)
	}
}

func TestPagesOfLongBodiesAreTheLibrarys(t *testing.T) {
	node, c := start(t)
	fill(t, node, 100, make([]byte, floodlight.MaxBodyBytes)) // which JSON makes six times as long
	same := func(page floodlight.Page, err error) func(floodlight.Page, error) bool {
		check(t, err)
		return func(other floodlight.Page, err error) bool {
			check(t, err)
			return reflect.DeepEqual(withBookmarks(node, page).Entries, other.Entries)
		}
	}
	for _, most := range []int{3, 4, 65, 100, 101} {
		if !same(node.History(floodlight.Start, most))(c.History(t.Context(), floodlight.Start, most)) {
			t.Errorf("the oldest %d differ", most)
		}
		if !same(node.Newest(floodlight.End, most))(c.Newest(t.Context(), floodlight.End, most)) {
			t.Errorf("the newest %d differ", most)
		}
	}
}

func TestBetweenAndFollowCrossPages(t *testing.T) {
	node, c := start(t)
	const count = floodlight.MaxPage + 10
	fill(t, node, count, []byte("x"))
	var all []floodlight.Entry
	for entry, err := range c.Follow(t.Context(), floodlight.Start) {
		check(t, err)
		if all = append(all, entry); len(all) == count {
			fill(t, node, 1, []byte("late"))
		} else if len(all) > count {
			break
		}
	}
	var some []floodlight.Entry
	for entry, err := range c.Between(t.Context(), all[2].At, all[count-2].At) {
		check(t, err)
		some = append(some, entry)
	}
	if string(all[count].Body) != "late" || !reflect.DeepEqual(some, all[2:count-2]) {
		t.Errorf("followed to %q, and found %d between", all[count].Body, len(some))
	}
}

func TestReadingFromAnotherHistoryFails(t *testing.T) {
	first, _ := start(t)
	second, c := start(t)
	fill(t, first, 2, []byte("old"))
	fill(t, second, 1, []byte("new"))
	var got error
	for _, err := range c.Between(t.Context(), first.Bookmark(first.Status().End), second.Bookmark(second.Status().End)) {
		got = err
	}
	if !errors.Is(got, floodlight.ErrOtherHistory) || client.Lost(got) {
		t.Errorf("it ended with %v", got)
	}
}

func TestAReaderThatIsTurnedAwayAsksAgain(t *testing.T) {
	node, _ := start(t)
	handler, requests := api.New(node, api.Config{}), atomic.Int32{}
	c := connect(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) <= 3 {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(w, r)
	}))
	_, err := c.History(t.Context(), floodlight.Start, 0)
	check(t, err)
}

func TestFollowStopsAtARestartBetweenTwoRequests(t *testing.T) {
	first, _ := start(t)
	second, _ := start(t)
	fill(t, first, 1, []byte("old"))
	fill(t, second, 2, []byte("new"))
	runs := []http.Handler{api.New(first, api.Config{}), api.New(second, api.Config{})}
	var requests atomic.Int32
	c := connect(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		runs[min(requests.Add(1)-1, 1)].ServeHTTP(w, r)
	}))
	for entry, err := range c.Follow(t.Context(), floodlight.Start) {
		if err != nil && !client.Lost(err) || err == nil && string(entry.Body) != "old" {
			t.Fatalf("it went on into another history: %q, %v", entry.Body, err)
		}
	}
	if _, err := c.Status(t.Context()); err != nil {
		t.Errorf("a call that depends on no earlier one failed: %v", err)
	}
}

func TestConsumeResumesAfterAnUnknownReceipt(t *testing.T) {
	_, c := start(t)
	had, err := c.Send(t.Context(), floodlight.KindSOS, []byte("had"), "")
	check(t, err)
	fresh, err := c.Send(t.Context(), floodlight.KindSOS, []byte("new"), "")
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var got []floodlight.ID
	err = floodlight.Consume(ctx, c, floodlight.Consumer{
		Receipt: floodlight.Receipt{1},
		Have:    func() ([]floodlight.ID, error) { return []floodlight.ID{had}, nil },
		Keep: func(batch floodlight.Batch) error {
			for _, m := range batch.Messages {
				got = append(got, m.ID)
				cancel()
			}
			return nil
		},
	})
	if !errors.Is(err, context.Canceled) || !reflect.DeepEqual(got, []floodlight.ID{fresh}) {
		t.Errorf("got %v, then %v", got, err)
	}
}

func TestTakeReportsALostBatchOnAQuietMesh(t *testing.T) {
	node, c := start(t)
	fill(t, node, 2, []byte("x"))
	kept, err := c.Take(t.Context(), floodlight.Receipt{}, 1)
	check(t, err)
	lost, err := c.Take(t.Context(), kept.Receipt, 1)
	check(t, err)
	next, err := c.Take(t.Context(), kept.Receipt, 1)
	check(t, err)
	var found []floodlight.Message
	for entry, err := range c.Between(t.Context(), next.Skipped.From, next.Skipped.To) {
		check(t, err)
		found = append(found, entry.Message)
	}
	if len(next.Messages) != 0 || !reflect.DeepEqual(found, lost.Messages) {
		t.Errorf("after losing %+v came %+v, whose gap holds %+v", lost, next, found)
	}
}

func TestErrorsAreTheLibrarys(t *testing.T) {
	node, c := start(t)
	send := func(c *client.Client, size int) error {
		_, err := c.Send(t.Context(), floodlight.KindStatus, make([]byte, size), "")
		return err
	}
	answering := func(status int, body string) *client.Client {
		return connect(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, status) }))
	}
	err := send(answering(http.StatusTooManyRequests, `{"code":"mesh_full","error":"full","retry_after_s":3}`), 1)
	if full, ok := errors.AsType[*floodlight.MeshFullError](err); !ok || full.RetryAfter != 3*time.Second {
		t.Errorf("a full mesh gave %v", err)
	}
	absent, err := client.New("unix:no-such-socket", "")
	check(t, err)
	results := map[error]error{
		floodlight.ErrEmpty:   send(c, 0),
		floodlight.ErrTooLong: send(c, floodlight.MaxBodyBytes+1),
		client.ErrNoNode:      send(absent, 1),
		client.ErrBroken:      send(answering(http.StatusNotFound, "<html>"), 1),
	}
	check(t, node.Close())
	results[floodlight.ErrClosed] = send(c, 1)
	for want, got := range results {
		if !errors.Is(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestNewChecksTheAddress(t *testing.T) {
	for addr, good := range map[string]bool{
		"127.0.0.1:7911": true, ":7911": true, "[::1]:7911": true, "http://localhost:7911/": true, "unix:a.sock": true,
		"": false, "7911": false, "ftp://localhost": false, "localhost:port": false,
	} {
		if _, err := client.New(addr, ""); (err == nil) != good {
			t.Errorf("%q: %v", addr, err)
		}
	}
}

func TestReadingAheadGivesThePagesThatAreAskedFor(t *testing.T) {
	node, c := start(t)
	var senders sync.WaitGroup
	for range 2*floodlight.MaxPage + 1 {
		senders.Go(func() {
			if _, err := node.Send(t.Context(), floodlight.KindSOS, []byte("help"), ""); err != nil {
				t.Error(err)
			}
		})
	}
	senders.Wait()
	read, cursors := c.ReadWholeCalls(client.Filter{}), []string{"start"}
	for _, page := range []int{0, 1, 0, 2, 1, 2} {
		ctx, cancel := context.WithCancel(t.Context()) // as with a time limit for each page
		got, err := read(ctx, cursors[page], 0)
		cancel()
		check(t, err)
		want, err := c.WholeCalls(t.Context(), cursors[page], client.Filter{}, 0)
		check(t, err)
		if !slices.EqualFunc(got.Calls, want.Calls, func(a, b client.Call) bool { return a.ID == b.ID }) || got.More != (page < 2) {
			t.Fatalf("page %d has %d calls, which are not the %d that it should", page, len(got.Calls), len(want.Calls))
		}
		cursors = append(cursors, got.Next)
	}
}
