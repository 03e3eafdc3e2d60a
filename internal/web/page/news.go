package page

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/lean"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/gate"
)

// In a crowd, a resident's page does not ask for its board each second. The board names what it shows, and the page
// waits at /page/news until some of that has changed. What changes with time alone is up to longestHold late.
const (
	// usualCrowd is how many residents' pages make one.
	usualCrowd = 100
	// A wait lasts so long that all of them together ask for boardsPerSecond, within these limits. node.js knows the second.
	shortestHold, longestHold = 5 * time.Second, 20 * time.Second
	boardsPerSecond           = 400
	lookEvery                 = 250 * time.Millisecond
	// A page whose board is more than mostBehind messages old, or that watches more than mostWatched pleas, does not wait.
	mostBehind, mostWatched = 50_000, 40
)

// WithCrowd sets from how many residents' pages on they wait for news.
func WithCrowd(pages int) Option { return func(s *server) { s.news.crowd = pages } }

// sight is what a board showed.
type sight struct {
	common uint32 // stands for what is urgent, and the same for every resident
	end    floodlight.Cursor
	holdS  int         // the longest that it may be kept
	pleas  []call.Mark // of its calls, and their latest updates
}

func (s sight) String() string {
	text := fmt.Sprintf("%x.%x.%x", s.common, uint64(s.end), s.holdS)
	for _, plea := range s.pleas {
		text += fmt.Sprintf(".%x", uint64(plea))
	}
	return text
}

func parseSight(text string) (s sight, ok bool) {
	var numbers []uint64
	for part := range strings.SplitSeq(text, ".") {
		n, err := strconv.ParseUint(part, 16, 64)
		if numbers = append(numbers, n); err != nil || len(numbers) > 3+mostWatched {
			return s, false
		}
	}
	if len(numbers) < 3 {
		return s, false
	}
	holdS := min(numbers[2], uint64(longestHold/time.Second))
	return sight{uint32(numbers[0]), floodlight.Cursor(numbers[1]), int(holdS), convert(numbers[3:], func(n uint64) call.Mark { return call.Mark(n) })}, true
}

func (b *board) common() uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, strings.TrimSuffix(b.NoticesDigest, asked), b.Exercise != nil, b.Links == 0, b.DeskSilent, b.DiskFull))
}

// sight has a page ask again soon while a message of hers is about to pass to a neighbour, of which history says nothing.
func (b *board) sight(checkIns int) sight {
	s, hold := sight{common: b.common(), end: b.End.Place()}, longestHold
	if b.Reading || b.Links > 0 && len(b.CheckInsPassed) < checkIns {
		hold = shortestHold
	}
	own := []*post{b.MyStatus}
	for _, c := range slices.Concat(b.MyCalls, b.Shown) {
		for _, plea := range append([]*post{c.post}, c.Updates[:min(len(c.Updates), 1)]...) {
			id, _ := floodlight.ParseID(plea.ID) // the board wrote it
			s.pleas = append(s.pleas, call.MarkOf(id))
		}
		own = slices.Concat(own, []*post{c.post}, c.Updates, c.Replies)
	}
	for _, p := range own {
		if p != nil && p.Mine && !p.Passed && b.Links > 0 {
			hold = min(hold, time.Since(time.Unix(p.SentS, 0)).Abs()/2)
		}
	}
	s.holdS = int(hold / time.Second)
	return s
}

// newsroom holds the pages that wait, and looks for all of them together.
type newsroom struct {
	crowd  int
	digest string // of the notices at the last look, which spares the next their encoding

	mu      sync.Mutex
	waiting int
	joined  []*waiter // since the last look
	second  int64     // in which the first of boards were given
	boards  [2]int    // and in the one before
}

type waiter struct {
	sight
	until time.Time
	wake  func()
}

// crowded counts a resident's board.
func (n *newsroom) crowded() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now := time.Now().Unix(); now == n.second+1 {
		n.second, n.boards = now, [2]int{0, n.boards[0]}
	} else if now != n.second {
		n.second, n.boards = now, [2]int{}
	}
	n.boards[0]++
	return n.waiting+max(n.boards[0], n.boards[1]) >= n.crowd
}

// offerWait tells a resident's page in a crowd what to wait for.
func (s *server) offerWait(b *board, req request) {
	if req.role != api.Resident || !s.news.crowded() {
		return
	}
	lean.Burst()
	if seen := b.sight(len(req.checkIns)); seen.holdS > 0 && len(seen.pleas) <= mostWatched {
		b.News = seen.String()
	}
}

// serveNews answers, with nothing, once it is worth asking for the board again.
func (s *server) serveNews(w http.ResponseWriter, r *http.Request) {
	seen, ok := parseSight(r.URL.Query().Get("after"))
	if !ok {
		http.Error(w, "after is the news of a board", http.StatusBadRequest)
		return
	}
	wake, parked := gate.Park(w, r)
	if !parked { // so the page waits with no connection
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Connection", "close")
		w.Header().Set("Retry-After", strconv.Itoa(seen.holdS/2))
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	n := &s.news
	n.mu.Lock()
	defer n.mu.Unlock()
	hold := min(max(time.Duration(n.waiting)*time.Second/boardsPerSecond, shortestHold), time.Duration(seen.holdS)*time.Second)
	hold -= rand.N(hold/2 + 1) // or those that were woken together would stay so
	n.joined = append(n.joined, &waiter{seen, time.Now().Add(hold), wake})
	if n.waiting++; n.waiting == 1 {
		go s.lookForNews()
	}
}

// lookForNews runs while any page waits.
func (s *server) lookForNews() {
	var all []*waiter
	for n, more := &s.news, true; more; {
		time.Sleep(lookEvery)
		n.mu.Lock()
		all, n.joined = append(all, n.joined...), nil
		n.mu.Unlock()
		had, outdated, now := len(all), s.outdated(all), time.Now()
		all = slices.DeleteFunc(all, func(w *waiter) (woken bool) {
			if woken = outdated(w) || now.After(w.until); woken {
				w.wake()
			}
			return woken
		})
		n.mu.Lock()
		n.waiting -= had - len(all)
		more = n.waiting > 0
		n.mu.Unlock()
	}
}

// outdated looks once, and returns the test of each page's board. If the index fails, all are: their boards will say why.
func (s *server) outdated(all []*waiter) func(*waiter) bool {
	var common uint32
	var end floodlight.Cursor
	var stirred map[call.Mark]floodlight.Cursor
	official, _, err := s.index.NoticesSoFar()
	if err != nil || s.index.Read(func(v *index.View) {
		b := newBoard(s.node, v, official, request{role: api.Resident, noticesDigest: s.news.digest})
		common, end, s.news.digest = b.common(), v.End(), b.NoticesDigest
		from := end
		for _, w := range all {
			if len(w.pleas) > 0 && end-w.end <= mostBehind {
				from = min(from, w.end)
			}
		}
		stirred = v.StirredPleas(from)
	}) != nil {
		return func(*waiter) bool { return true }
	}
	return func(w *waiter) bool {
		since := w.end
		w.end = end
		return w.common != common || slices.ContainsFunc(w.pleas, func(plea call.Mark) bool { return stirred[plea] > since || end-since > mostBehind })
	}
}
