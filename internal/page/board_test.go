package page

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/calls"
)

// madeUp is a history of any length, in which every fifth message is a call from a new sender.
type madeUp struct {
	length floodlight.Cursor
	reads  int
}

func (*madeUp) Passed(floodlight.Message) bool { return false }

func (h *madeUp) Status() floodlight.Status {
	return floodlight.Status{Identity: bytes.Repeat([]byte{1}, 32), End: h.length}
}

func (h *madeUp) entry(at floodlight.Cursor) floodlight.Entry {
	h.reads++
	m := floodlight.Message{Origin: make([]byte, 32), Sent: time.Unix(int64(at/200), 0), Body: fmt.Appendf(nil, "%d", at)}
	binary.BigEndian.PutUint64(m.ID[:], uint64(at))
	copy(m.Origin, m.ID[:])
	if at%5 == 0 {
		m.Kind, m.Body = floodlight.KindSOS, fmt.Appendf(m.Body, "\x1e"+`{"floodlight":1,"at":[38.%03d,-76.%03d]}`, at%997, at%991)
	}
	return floodlight.Entry{Message: m, At: at, Next: at + 1}
}

func (h *madeUp) History(from floodlight.Cursor, most int) (floodlight.Page, error) {
	page := floodlight.Page{Next: from}
	for ; page.Next < h.length && len(page.Entries) < most; page.Next++ {
		page.Entries = append(page.Entries, h.entry(page.Next))
	}
	return page, nil
}

func (h *madeUp) Newest(before floodlight.Cursor, most int) (floodlight.Page, error) {
	page := floodlight.Page{Next: before}
	for ; page.Next > 0 && len(page.Entries) < most; page.Next-- {
		page.Entries = append(page.Entries, h.entry(page.Next-1))
	}
	return page, nil
}

// settled asks for boards, as the page does, until there is no more history to read.
func settled(t testing.TB, s *server, req request) *board {
	for {
		b, err := s.board(req)
		if err != nil {
			t.Fatal(err)
		}
		if !b.Reading {
			return b
		}
	}
}

func TestLatestCallsComeFirstAndEachMessageIsReadOnce(t *testing.T) {
	history := &madeUp{length: 50_001}
	s := &server{node: history}
	first, _ := s.board(request{})
	if !first.Reading || first.Calls[0].Text != "50000" || first.Statuses[0].Text != "49999" {
		t.Fatalf("the first board begins with %+v and %+v", first.Calls[0].post, first.Statuses[0])
	}
	history.length += 2500
	b := settled(t, s, request{skipStatus: maxStatuses - 1})
	if b.Open != 10_501 || b.Cut || b.Calls[0].Text != "52500" || len(b.Statuses) != 1 || b.Statuses[0].Text != "40001" {
		t.Errorf("%d open from %q, cut %v, statuses %+v", b.Open, b.Calls[0].Text, b.Cut, b.Statuses)
	}
	history.reads = 0
	if settled(t, s, request{}); history.reads != 2*pageSize {
		t.Errorf("a board with no news read %d messages, want only the %d on it", history.reads, 2*pageSize)
	}
}

func TestIndexIsBoundedAndSaysSo(t *testing.T) {
	const limit = 1000
	history := &madeUp{length: 5_000_000}
	x := newIndex(history.Status(), limit)
	for range 5 {
		if err := x.advance(history); err != nil {
			t.Fatal(err)
		}
		b := newBoard(history, history.Status(), x, request{})
		if x.fold.Len() > limit || len(x.statuses) > maxStatuses || !b.Cut || b.Reading || b.Calls[0].Text != fmt.Sprint(history.length-5) {
			t.Fatalf("%d entries, %d statuses, cut %v, reading %v, first %q", x.fold.Len(), len(x.statuses), b.Cut, b.Reading, b.Calls[0].Text)
		}
		history.length += 10_000
	}
}

func TestNothingIsHeldOrReadWithNoPageOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := &madeUp{length: 100}
		s := &server{node: history}
		settled(t, s, request{})
		history.length, history.reads = 200, 0
		time.Sleep(idleTime)
		synctest.Wait()
		if s.index != nil || history.reads != 0 {
			t.Errorf("once idle, the index is %v and %d messages were read", s.index, history.reads)
		}
		if b := settled(t, s, request{}); b.Open != 40 {
			t.Errorf("the page came back to %d calls, want 40", b.Open)
		}
	})
}

func TestAnswers(t *testing.T) {
	handler := New(&madeUp{length: 10})
	for path, want := range map[string]int{
		"/":                                   http.StatusOK,
		"/page/main.js":                       http.StatusOK,
		"/page/board?order=distance&here=1,2": http.StatusOK,
		"/page/board?skip_calls=1000000000":   http.StatusOK,
		"/page/board?order=distance":          http.StatusBadRequest,
		"/page/board?here=NaN,2":              http.StatusBadRequest,
		"/page/board?skip_status=-1":          http.StatusBadRequest,
		"/page/board?shown=zz":                http.StatusBadRequest,
		"/page/..%2fpage.go":                  http.StatusNotFound,
		"/elsewhere":                          http.StatusNotFound,
	} {
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
		guarded := strings.HasPrefix(answer.Header().Get("Content-Security-Policy"), "default-src 'none'")
		if answer.Code != want || want == http.StatusOK && !guarded {
			t.Errorf("%s got %d with headers %v, want %d", path, answer.Code, answer.Header(), want)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add("order=distance&here=38.3,-76.4&skip_calls=3&skip_status=70&shown=00000000000000050000000000000000")
	s := &server{node: &madeUp{length: 200}}
	f.Fuzz(func(t *testing.T, raw string) {
		query, _ := url.ParseQuery(raw)
		if req, err := parseRequest(query); err == nil {
			if b := settled(t, s, req); len(b.Calls) > pageSize || len(b.Shown) > mostShown || len(b.Statuses) > pageSize {
				t.Errorf("an oversized board: %+v", b)
			}
		}
	})
}

// BenchmarkBoard times one poll, with 200 new messages since the last. It leaves out the disk.
func BenchmarkBoard(b *testing.B) {
	heapBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, length := range []floodlight.Cursor{100_000, 5_000_000} {
		for _, order := range []calls.Order{calls.ByArrival, calls.ByDistance} {
			b.Run(fmt.Sprintf("%d/%s", length, order), func(b *testing.B) {
				history := &madeUp{length: length}
				s, req := &server{node: history}, request{order: order, here: &calls.Position{Lat: 38.5, Lon: -76.5}}
				defer s.forget()
				before := heapBytes()
				settled(b, s, req)
				held := heapBytes() - before
				for b.Loop() {
					history.length += 200
					settled(b, s, req)
				}
				b.ReportMetric(held/1e6, "MB-held")
			})
		}
	}
}
