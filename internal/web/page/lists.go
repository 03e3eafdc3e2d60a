package page

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

const (
	// manyCalls is from how many on a list is shared.
	manyCalls = 10_000
	// A list is made again no sooner than a page polls, and is forgotten once its page would have given up.
	shortestShare, longestUnasked = time.Second, 10 * time.Second
	// longestShare holds however long a list seemed to take, for the node may have been paused just then.
	longestShare = 25 * time.Second
)

// sharedLists lets crews' pages share the lists of a node with many calls. Each list passes over all of those, so a crowd
// would wait past its patience for every board. The lists are made again in turns that take half of the time, or more in a crowd.
// Only which calls are listed can be old: the calls themselves, jobs and notices are read afresh.
type sharedLists struct {
	mu   sync.Mutex
	held map[string]*sharedList
}

type sharedList struct {
	list        index.List
	made, asked time.Time
	took        time.Duration
}

func listKey(q index.Query) string {
	if q.Order != index.ByDistance && q.WithinM == 0 {
		q.From = call.Position{}
	}
	return fmt.Sprintf("%#v", q)
}

func (s *sharedLists) list(v *index.View, q index.Query) index.List {
	s.mu.Lock()
	defer s.mu.Unlock()
	began := time.Now()
	maps.DeleteFunc(s.held, func(_ string, l *sharedList) bool { return began.Sub(l.asked) > longestUnasked })
	if l := s.held[listKey(q)]; l != nil && began.Sub(l.made) < min(max(shortestShare, 2*l.took*time.Duration(len(s.held))), longestShare) {
		l.asked = began
		return withOwnIDs(l.list)
	}
	list := v.List(q)
	if list.Open+list.Closed >= manyCalls && !v.Reading() {
		pinned := q // which is what its pages ask for next
		pinned.AsOf, pinned.AsOfS = list.AsOf, list.AsOfS
		for _, q := range []index.Query{q, pinned} {
			s.held[listKey(q)] = &sharedList{withOwnIDs(list), time.Now(), time.Now(), time.Since(began)}
		}
	}
	return list
}

func withOwnIDs(list index.List) index.List {
	list.IDs = slices.Clone(list.IDs)
	return list
}
