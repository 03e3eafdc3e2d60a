package floodlight

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
)

// Latest returns the most recent messages, newest first, and up to most of them (MaxPage if most is zero or
// more than that). Its Next is the end of history as it was before the call.
//
// After a catch-up those are not the last to have arrived, as Newest's are. Live messages go by their arrival,
// and late ones are placed among them by their senders' clocks, though never after what has arrived since.
func (n *Node) Latest(most int) (Page, error) {
	if most <= 0 || most > MaxPage {
		most = MaxPage
	}
	page := Page{Next: n.Status().End}
	found, err := n.likelyLatest(page.Next, most)
	if err != nil {
		return Page{}, err
	}
	page.Entries = latestOf(found, n.Status().Identity, most)
	return page, nil
}

func latestOf(found []Entry, own ed25519.PublicKey, most int) (latest []Entry) {
	sentBy := believedTimes(found, own)
	live := slices.DeleteFunc(slices.Clone(found), func(e Entry) bool { return e.Late })
	late := slices.DeleteFunc(found, func(e Entry) bool { return !e.Late })
	slices.SortFunc(live, func(a, b Entry) int { return cmp.Compare(b.At, a.At) })
	slices.SortFunc(late, func(a, b Entry) int {
		return cmp.Or(sentBy[b.At].Compare(sentBy[a.At]), b.Sent.Compare(a.Sent), cmp.Compare(b.At, a.At))
	})
	for i := len(live) - 1; i > 0; i-- { // a live message is no older than the one before it, whatever its clock says
		if before := sentBy[live[i].At]; sentBy[live[i-1].At].Before(before) {
			sentBy[live[i-1].At] = before
		}
	}
	for len(latest) < most && len(live)+len(late) > 0 {
		next := &live
		if len(live) == 0 || len(late) > 0 && late[0].At > live[0].At && !late[0].Sent.Before(sentBy[live[0].At]) {
			next = &late
		}
		latest, *next = append(latest, (*next)[0]), (*next)[1:]
	}
	return latest
}

// believedTimes gives each entry's time of sending, by its place. A sender whose clock stands out as fast is
// believed only up to the arrival, though its messages keep their order.
func believedTimes(entries []Entry, own ed25519.PublicKey) map[Cursor]time.Time {
	behind, times, ceilings := clockBehind(entries, own), map[Cursor]time.Time{}, map[string]time.Time{}
	for _, e := range slices.SortedFunc(slices.Values(entries), func(a, b Entry) int { return b.Sent.Compare(a.Sent) }) {
		if times[e.At] = e.Sent; e.lead() <= behind {
			continue
		}
		times[e.At] = e.Arrived.Add(behind)
		if ceiling, capped := ceilings[string(e.Origin)]; e.Late && capped && ceiling.Before(times[e.At]) {
			times[e.At] = ceiling
		}
		ceilings[string(e.Origin)] = times[e.At]
	}
	return times
}

// lead is how far the time of sending is after the arrival, if that is known.
func (e Entry) lead() time.Duration {
	if e.Arrived.IsZero() {
		return 0
	}
	return e.Sent.Sub(e.Arrived)
}

// clockBehind estimates how far this node's clock was behind when late messages came from its future. That is the
// greatest lead on which two senders about agree, and no more than others' live messages have had since.
func clockBehind(entries []Entry, own ed25519.PublicKey) time.Duration {
	const agreement = 10 * time.Minute
	since, late, live := End, map[string]time.Duration{}, map[string]time.Duration{}
	for _, e := range entries {
		if e.Late && e.lead() > 0 {
			since, late[string(e.Origin)] = min(since, e.At), max(late[string(e.Origin)], e.lead())
		}
	}
	for _, e := range entries {
		if !e.Late && e.At > since && !own.Equal(e.Origin) {
			live[string(e.Origin)] = max(live[string(e.Origin)], e.lead())
		}
	}
	most := time.Duration(math.MaxInt64)
	if leads := slices.Sorted(maps.Values(live)); len(leads) > 0 {
		most = leads[(len(leads)-1)/2]
	}
	leads := slices.Sorted(maps.Values(late))
	for i := len(leads) - 1; i > 0; i-- {
		if leads[i]-leads[i-1] <= agreement {
			return min(leads[i], most)
		}
	}
	return 0
}

// likelyLatest returns the last arrivals before end, and those with the latest times, both up to now and at all.
func (n *Node) likelyLatest(end Cursor, most int) ([]Entry, error) {
	arrivals, err := n.Newest(end, most+readStep)
	found := map[Cursor]Entry{}
	for _, e := range arrivals.Entries {
		found[e.At] = e
	}
	n.mu.Lock() // the clock is called by one goroutine at a time
	now := uint32(min(max(n.clock().Unix()+1, 0), 1<<32-1))
	n.mu.Unlock()
	for _, from := range []message.Key{
		message.NewKey(KindStatus, now, 0), message.NewKey(KindSOS, now, 0), message.NewKey(KindSOS, 0, 0), message.EndKey,
	} {
		for left := most; left > 0 && from != (message.Key{}) && err == nil; left -= readStep {
			var entries []store.Entry
			below := from
			err = n.read(func() { entries, from = n.store.HistoryBelow(below, min(left, readStep)) })
			for _, e := range entries {
				if e.At < end {
					found[e.At] = exportEntry(e)
				}
			}
		}
	}
	return slices.Collect(maps.Values(found)), err
}
