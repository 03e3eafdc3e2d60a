//go:build unix

package main

import (
	"net/http"
	"slices"
	"time"

	"floodlight.example/floodlight/test/record"
	"floodlight.example/floodlight/test/verdict"
)

type (
	event  = record.Event
	events = []event
	filter = func(event) bool
)

type violation struct {
	name, act string
	promise   verdict.Promise
	spoil     func(events) events
}

var violations = []violation{
	{"saved, and gone after a crash", "storm", verdict.Saved, func(r events) events {
		saved := r[slices.IndexFunc(r, sent(http.StatusCreated))]
		gone := slices.IndexFunc(r, func(e event) bool { return e.Node == saved.Node && e.At > saved.At && e.Op == record.Exit })
		return slices.Insert(r, gone+1, event{Op: record.History, Node: saved.Node, Code: http.StatusOK, Began: r[gone].At})
	}},
	{"never arrives", "storm", verdict.Reach, func(r events) events {
		final := &r[lastIndex(r, is(record.History))]
		final.Messages = final.Messages[1:]
		return r
	}},
	{"arrives late", "storm", verdict.Reach, arrivesLate},
	{"handed over twice", "storm", verdict.Once, repeat(kept)},
	{"handed over again after a wipe", "storm", verdict.Once, func(r events) events {
		wipe := slices.IndexFunc(r, is(record.Wipe))
		again := r[slices.IndexFunc(r, kept)]
		again.Node = r[wipe].Node
		again.Messages = []record.Message{{ID: "kept before the wipe"}}
		return slices.Insert(r, wipe, again, r[wipe], again)
	}},
	{"two links to one peer", "storm", verdict.Links, claim(linked, func(s *record.State) { s.Links = []record.Link{s.Links[0], s.Links[0]} })},
	{"over the cap", "storm", verdict.Links, changeAll(is(record.Start), func(e *event) { e.MaxLinks = 1 })},
	{"alone with a link", "storm", verdict.Links, claim(linked, func(s *record.State) { s.Alone = true })},
	{"a link that outlives its peer", "storm", verdict.Links, func(r events) events {
		late := r[slices.IndexFunc(r, linked)]
		late.Began, late.State = time.Hour, &record.State{Links: []record.Link{{Peer: "gone"}}}
		return slices.Insert(r, len(r)-1, late)
	}},
	{"SOS refused by a full mesh", "full-mesh", verdict.Full, changeAll(sent(http.StatusTooManyRequests), func(e *event) { e.Kind = "sos" })},
	{"no Retry-After", "full-mesh", verdict.Full, changeAll(sent(http.StatusTooManyRequests), func(e *event) { e.RetryAfterS = 0 })},
	{"no reserve for SOS", "full-disk", verdict.Full, changeAll(sent(http.StatusInsufficientStorage), func(e *event) { e.Kind = "sos" })},
	{"an SOS waits", "burst", verdict.Prompt, changeAll(ofKind("sos"), func(e *event) { e.At += 5 * time.Second })},
	{"a status waits too long", "burst", verdict.Prompt, changeAll(ofKind("status"), func(e *event) { e.At += 30 * time.Second })},
	{"SIGTERM drops waiting sends", "burst", verdict.Answers, changeAll(sent(http.StatusServiceUnavailable), func(e *event) { e.Code = 0 })},
	{"saved long after its client hung up", "burst", verdict.Refused, func(r events) events {
		at := slices.IndexFunc(r, func(e event) bool { return e.GaveUp })
		late := r[at]
		late.Began, late.At, late.GaveUp = late.At+6*time.Second, late.At+6*time.Second, false
		late.Code, late.Err, late.ID = http.StatusCreated, "", "late"
		return slices.Insert(r, at+1, late)
	}},
	{"no status waits", "burst", verdict.Exercised, changeAll(ofKind("status"), func(e *event) { e.Began = e.At })},
	{"refused, and saved", "full-mesh", verdict.Refused, changeAll(sent(http.StatusCreated), func(e *event) { e.Code = http.StatusTooManyRequests })},
	{"altered", "storm", verdict.Intact, changeAll(kept, func(e *event) {
		e.Messages = slices.Clone(e.Messages)
		e.Messages[0].Digest = "other"
	})},
	{"made up", "storm", verdict.Intact, changeAll(kept, func(e *event) { e.Skipped = []record.Message{{ID: "ghost"}} })},
	{"a retry makes a second message", "storm", verdict.Retry, func(r events) events {
		at := slices.IndexFunc(r, func(e event) bool { return e.Key != "" && e.ID != "" })
		retry := r[at]
		retry.ID = "second"
		return slices.Insert(r, at, retry)
	}},
	{"two sends make one message", "storm", verdict.Retry, repeat(func(e event) bool { return e.Key == "" && e.ID != "" })},
	{"a gap is not reported", "storm", verdict.Gaps, changeAll(is(record.Take), func(e *event) { e.Gap, e.Skipped = false, nil })},
	{"a gap for no reason", "full-mesh", verdict.Gaps, changeAll(kept, func(e *event) { e.Gap = true })},
	{"a gap has more than was lost", "storm", verdict.Gaps, changeAll(kept, func(e *event) {
		if e.Gap {
			e.Messages, e.Skipped = nil, slices.Concat(e.Skipped, e.Messages)
		}
	})},
	{"a receipt is forgotten", "full-mesh", verdict.Receipts, changeAll(kept, func(e *event) { e.Code, e.Err = http.StatusConflict, "unknown_receipt" })},
	{"lost keys excuse a repeat", "full-mesh", verdict.Once, afterLostKeys(func(*event) {})},
	{"lost keys excuse a gap", "full-mesh", verdict.Gaps, afterLostKeys(func(e *event) { e.Messages, e.Gap = nil, true })},
	{"the stream repeats", "storm", verdict.Cursors, repeat(is(record.Stream))},
	{"the stream skips", "full-mesh", verdict.Cursors, func(r events) events {
		at := slices.IndexFunc(r, is(record.Stream))
		return slices.Delete(r, at, at+1)
	}},
	{"current while alone", "storm", verdict.Current, changeAll(is(record.Wire), func(e *event) { e.Op = record.Cut })},
	{"current while empty", "storm", verdict.Current, claim(linked, func(s *record.State) { s.CatchingUp, s.Messages = false, 0 })},
	{"never current", "storm", verdict.Current, claim(linked, func(s *record.State) { s.CatchingUp = true })},
	{"damage for no reason", "full-mesh", verdict.Candid, claim(linked, func(s *record.State) { s.Damaged = 1 })},
	{"full for no reason", "storm", verdict.Candid, claim(linked, func(s *record.State) { s.DiskFull = true })},
	{"full, and does not say so", "full-disk", verdict.Candid, claim(linked, func(s *record.State) { s.DiskFull = false })},
	{"a crash costs the identity", "storm", verdict.Identity, func(r events) events { return slices.DeleteFunc(r, is(record.Wipe)) }},
	{"an identity is used again", "storm", verdict.Identity, changeAll(is(record.Exit), func(e *event) { e.Op = record.Wipe })},
	{"others can read the key", "storm", verdict.Private, changeAll(is(record.Exit), func(e *event) { e.Exposed = []string{"identity"} })},
	{"a node dies", "storm", verdict.Answers, changeAll(is(record.Exit), func(e *event) { e.Err = "ended by itself" })},
	{"a live node does not answer", "full-mesh", verdict.Answers, changeAll(sent(http.StatusTooManyRequests), func(e *event) { e.Code = 0 })},
	{"507 without a quota", "full-disk", verdict.Answers, changeAll(is(record.Start), func(e *event) { e.Quota = 0 })},
	{"others' messages leave no room for its own", "long-flood", verdict.Full, changeAll(both(ofKind("status"), of(relay)), func(e *event) {
		e.Code = http.StatusInsufficientStorage
	})},
	{"a full disk shuts the inbox", "long-flood", verdict.Answers, changeAll(both(kept, of(relay)), func(e *event) {
		e.Code, e.Err = http.StatusInsufficientStorage, "disk_full"
	})},
	{"refusing, and does not say so", "full-disk", verdict.Candid, claim(linked, func(s *record.State) { s.DiskRefusing = false })},
	{"gives up with room to spare", "storm", verdict.Candid, claim(linked, func(s *record.State) { s.GivenUp = 1 })},
	{"a folder over its limit", "long-flood", verdict.Bounded, changeAll(is(record.Exit), func(e *event) { e.FolderBytes *= 2 })},
	{"a byte over its limit, after a resume", "long-flood", verdict.Bounded, func(r events) events {
		at := slices.IndexFunc(r, both(is(record.Reopen), of(relay)))
		return slices.Insert(r, at+1, event{Op: record.Exit, Node: relay, At: r[at].At, FolderBytes: 2_000_001})
	}},
	{"catch-up is late beside a node that once had a limit", "full-disk", verdict.Reach, arrivesLate},
	{"catch-up is late beside a node that has a limit", "long-flood", verdict.Reach, arrivesLate},
	{"a node with a limit never fetches the one message that it missed", "long-flood", verdict.Reach, missesOne(event{Op: record.Slow, At: time.Hour})},
	{"a node with a limit is current without it", "long-flood", verdict.Current, missesOne(event{Op: record.Status, Code: http.StatusOK, State: &record.State{}})},
	{"a running copy lacks its own messages, and reports damage", "long-flood", verdict.Saved, func(r events) events {
		at := r[len(r)-1].At
		return append(r[:len(r)-1], event{Op: record.Backup, Node: relay}, event{Op: record.Restore, Node: relay},
			event{Op: record.Status, Node: relay, Code: http.StatusOK, State: &record.State{Damaged: 1}},
			event{Op: record.History, Node: relay, Code: http.StatusOK, Began: at})
	}},
	{"SOS is given up first", "long-flood", verdict.Bounded, changeAll(is(record.Send), func(e *event) {
		e.Kind = map[string]string{"sos": "status", "status": "sos"}[e.Kind]
	})},
	{"a full node gives up its own", "long-flood", verdict.Saved, changeAll(both(is(record.History), of(relay)), func(e *event) {
		e.Messages = e.Messages[max(0, len(e.Messages)-1):]
	})},
	{"given up, and handed over again", "long-flood", verdict.Once, func(r events) events {
		first := r[slices.IndexFunc(r, both(kept, of(relay)))]
		return slices.Insert(r, len(r)-1, first, first)
	}},
	{"given up, and fetched again", "long-flood", verdict.Cursors, func(r events) events {
		again := r[lastIndex(r, both(is(record.Stream), of(relay)))]
		again.Messages = []record.Message{again.Messages[0]}
		again.Messages[0].Next += "0"
		return slices.Insert(r, len(r)-1, again)
	}},
	{"a full relay passes nothing on", "long-flood", verdict.Reach, func(r events) events {
		// The stretch that begins when the mesh is first level lasts a minute, and the node behind sees none of it.
		from := slices.IndexFunc(r, is(record.Kill))
		for i := from; i < len(r); i++ {
			r[i].At += time.Minute
		}
		return slices.DeleteFunc(r, func(e event) bool { return e.Op == record.Stream && e.Node == behind && e.At < time.Minute })
	}},
	{"current behind a full relay", "long-flood", verdict.Current, claim(of(behind), func(s *record.State) { s.CatchingUp = s.Alone })},
	{"the application is not told", "long-flood", verdict.Told, func(r events) events {
		return slices.DeleteFunc(r, func(e event) bool { return e.Op == record.Take && e.GivenUp > 0 })
	}},
	{"the viewer is not told", "long-flood", verdict.Told, func(r events) events {
		return slices.DeleteFunc(r, func(e event) bool { return e.Op == record.Stream && e.Node == relay })
	}},
	{"history hides what was given up", "long-flood", verdict.Told, changeAll(is(record.History), func(e *event) { e.GivenUp = 0 })},
	{"told of a loss for no reason", "storm", verdict.Told, changeAll(kept, func(e *event) { e.GivenUp = 1 })},
	{"current while far behind", "slow", verdict.Current, func(r events) events {
		return claim(linked, func(s *record.State) { s.CatchingUp = false })(r[:slices.IndexFunc(r, is(record.Kill))])
	}},
	{"awaits too few", "slow", verdict.Missing, claim(linked, func(s *record.State) { s.Missing /= 100 })},
	{"awaits too many", "slow", verdict.Missing, claim(linked, func(s *record.State) { s.Missing *= 100 })},
	{"a fetched message is not late", "storm", verdict.Late, func(r events) events {
		old := r[slices.IndexFunc(r, is(record.Stream))]
		old.At, old.Messages = time.Hour, []record.Message{old.Messages[0]}
		old.Messages[0].Late = false
		return slices.Insert(r, len(r)-1, event{Op: record.Wipe, Node: old.Node, At: time.Hour}, old)
	}},
	{"its own message is late", "crowd", verdict.Late, changeAll(is(record.Stream), func(e *event) {
		e.Messages = []record.Message{e.Messages[0]}
		e.Messages[0].Late = true
	})},
	{"passed while cut off", "copies", verdict.Passed, changeCalls(record.Board, func(c *record.Call) { c.Passed = true })},
	{"never passed", "long-flood", verdict.Passed, changeCalls(record.Board, func(c *record.Call) { c.Passed = false })},
	{"passed is forgotten", "crowd", verdict.Passed, func(r events) events {
		again := r[lastIndex(r, is(record.Board))]
		again.Calls = []record.Call{{ID: "a call", Passed: true}}
		forgotten := again
		forgotten.Began, forgotten.Calls = again.At+1, []record.Call{{ID: "a call"}}
		return slices.Insert(r, len(r)-1, again, forgotten)
	}},
	{"the feed leaves out calls", "storm", verdict.Feed, changeAll(is(record.Feed), func(e *event) { e.Calls = e.Calls[len(e.Calls)/2:] })},
	{"the feed leaves out cancellations", "storm", verdict.Feed, changeCalls(record.Feed, func(c *record.Call) { c.State = "open" })},
	{"the feed misses calls for no reason", "storm", verdict.Feed, changeAll(is(record.Feed), func(e *event) { e.Missed = true })},
	{"a full node's feed is silent", "long-flood", verdict.Feed, changeAll(is(record.Feed), func(e *event) { e.Calls, e.Missed = nil, false })},
	{"the feed goes on from a cursor of another history", "storm", verdict.Feed, func(r events) events {
		restored := r[lastIndex(r, func(e event) bool { return e.Restarted })]
		return slices.DeleteFunc(r, func(e event) bool { return e.Op == record.Feed && e.Node == restored.Node && e.At >= restored.At })
	}},
	{"the follower is left with a call of another history", "full-mesh", verdict.Feed, func(r events) events {
		at := slices.IndexFunc(r, both(ofKind("sos"), sent(http.StatusCreated)))
		lost := r[at]
		lost.ID, lost.Digest, lost.Node = "lost", "lost", 99
		return slices.Insert(r, at, lost, event{Op: record.Feed, Code: http.StatusOK, Calls: []record.Call{{ID: "lost", State: "open"}}})
	}},
	{"the feed begins again after a crash", "full-mesh", verdict.Feed, changeAll(is(record.Feed), func(e *event) { e.Restarted, e.Missed = true, true })},
	{"the feed begins again silently", "storm", verdict.Feed, changeAll(is(record.Feed), func(e *event) { e.Missed = false })},
	{"passed is forgotten in a crash", "crowd", verdict.Passed, forgetsPassedAfter(record.Kill, record.Start)},
	{"passed is forgotten with the keys", "crowd", verdict.Passed, forgetsPassedAfter(record.Kill, record.Reindex, record.Start)},
	{"one bad byte excuses two losses of keys", "crowd", verdict.Passed, func(r events) events {
		end := r[len(r)-1].At
		r = slices.Insert(r, len(r)-1, event{Op: record.Corrupt, At: end}, event{Op: record.Reindex, At: end})
		return forgetsPassedAfter(record.Kill, record.Reindex, record.Start)(r)
	}},
	{"full relays strand a boat's messages", "boat", verdict.Reach, arrivesLate},
	{"never current behind full relays", "boat", verdict.Current, claim(of(3), awaiting(0, 0))},
	{"awaits more than was lost", "boat", verdict.Current, claim(of(3), awaiting(1000, 1000))},
	{"awaits more than is unavailable", "boat", verdict.Current, claim(of(3), awaiting(2, 1))},
	{"awaits what no lost folder has", "boat", verdict.Current, func(r events) events {
		r[len(r)-1].Stuck = []int{3}
		return claim(of(3), awaiting(1, 1))(r)
	}},
	{"awaits a lost message where no node is full", "storm", verdict.Current, claim(linked, awaiting(1, 1))},
	{"current behind two full relays", "boat", verdict.Current, claim(of(3), func(s *record.State) { s.CatchingUp = s.Alone })},
	{"current behind relays that have forgotten", "forgetful", verdict.Current, claim(of(3), func(s *record.State) { s.CatchingUp = s.Alone })},
	{"a full phone gives up a notice", "county", verdict.Notices, func(r events) events {
		at := lastIndex(r[:slices.IndexFunc(r, is(record.Tally))], both(is(record.Notices), of(fullPhone)))
		empty := r[at]
		empty.Notices = nil
		return slices.Insert(r, at, empty)
	}},
	{"a full newcomer gets no old notice", "county", verdict.Notices, func(r events) events {
		return slices.DeleteFunc(r, both(is(record.Notices), of(newcomer)))
	}},
	{"one desk cannot withdraw the other's notice", "county", verdict.Notices, changeAll(is(record.Notices), func(e *event) {
		e.Notices = slices.Clone(e.Notices)
		for i := range e.Notices {
			e.Notices[i].Withdrawal = nil
		}
	})},
	{"a stranger's notice is official", "county", verdict.Notices, func(r events) events {
		first := r[slices.IndexFunc(r, is(record.Trust))]
		return slices.DeleteFunc(r, func(e event) bool { return e.Op == record.Trust && e.Origin == first.Origin })
	}},
	{"an ending leaves calls open", "county", verdict.Ending, reword("closed", "open")},
	{"an ending closes what the desk had not seen", "county", verdict.Ending, changeAll(is(record.Preview), func(e *event) { e.At /= 2 })},
	{"an ending closes a call that has news", "county", verdict.Ending, func(r events) events {
		news := r[slices.IndexFunc(r, func(e event) bool { return e.Word.Act == "update" })]
		closed := event{Op: record.Feed, Code: http.StatusOK, Calls: []record.Call{{ID: news.Word.Call, State: "closed"}}}
		return slices.Insert(r, lastIndex(r, is(record.Tally)), closed)
	}},
	{"an undo leaves calls closed", "county", verdict.Ending, func(r events) events {
		reword("open", "closed")(r[slices.IndexFunc(r, is(record.Undo)):])
		return r
	}},
	{"a resident reads every call", "county", verdict.Roles, changeAll(is(record.Try), func(e *event) { e.Code = http.StatusOK })},
	{"a restart costs a crew its token", "county", verdict.Roles, changeAll(is(record.Try), func(e *event) { e.Code = http.StatusUnauthorized })},
	{"a resident ends another's call", "county", verdict.Roles, changeAll(sent(http.StatusForbidden), func(e *event) { e.Code = http.StatusCreated })},
	{"a restart costs a resident her call", "county", verdict.Roles, changeAll(func(e event) bool { return e.Word.Act == "cancel" }, func(e *event) {
		e.Code = http.StatusForbidden
	})},
	{"a runaway crowds out a resident", "county", verdict.Roles, changeAll(sent(http.StatusTooManyRequests), func(e *event) { e.Device = "~0" })},
	{"a modest origin is refused", "full-mesh", verdict.Fair, changeAll(both(ofKind("status"), of(3)), func(e *event) { e.Code = http.StatusTooManyRequests })},
	{"refusals stay slow", "full-mesh", verdict.Fair, func(r events) events {
		slow := r[slices.IndexFunc(r, sent(http.StatusTooManyRequests))]
		slow.Began, slow.At = time.Hour, time.Hour+20*time.Second
		return slices.Insert(r, len(r)-1, slices.Repeat(events{slow}, len(r))...)
	}},
	{"a copy keeps the identity", "copies", verdict.Copies, func(r events) events {
		original := r[slices.IndexFunc(r, is(record.Status))].State
		return claim(is(record.Status), func(s *record.State) { s.Identity, s.SharedKey = original.Identity, true })(r)
	}},
	{"a copy has the same address", "copies", verdict.Copies, claim(is(record.Status), func(s *record.State) { s.Addr = "same" })},
	{"copies do not warn", "copies", verdict.Copies, claim(linked, func(s *record.State) { s.SharedKey = false })},
	{"a warning of no copy", "storm", verdict.Copies, claim(linked, func(s *record.State) { s.SharedKey = true })},
	{"stalled clients hold up an SOS", "crowd", verdict.Prompt, changeAll(ofKind("sos"), func(e *event) { e.At += 5 * time.Second })},
	{"stalled clients cost an SOS its answer", "crowd", verdict.Answers, func(r events) events {
		from := slices.IndexFunc(r, is(record.Crowd))
		changeAll(ofKind("sos"), func(e *event) { e.Code = 0 })(r[from:])
		return r
	}},
	{"the mesh never fills", "full-mesh", verdict.Exercised, func(r events) events { return slices.DeleteFunc(r, sent(http.StatusTooManyRequests)) }},
	{"the record is cut short", "storm", verdict.Exercised, func(r events) events { return r[:len(r)/2] }},
}

// arrivesLate has the last node show what was sent before the last fault for the first time in its last history, 61 s later.
func arrivesLate(r events) events {
	from := lastIndex(r, is(record.History))
	final, old := r[from], map[string]bool{}
	for _, e := range r[:lastIndex(r, func(e event) bool { return e.Op == record.Start || e.Op == record.Heal })] {
		if e.Op == record.Send && e.Node != final.Node {
			old[e.ID] = true
		}
	}
	changeAll(of(final.Node), func(e *event) {
		e.Messages = slices.DeleteFunc(slices.Clone(e.Messages), func(m record.Message) bool { return old[m.ID] })
	})(r[:from])
	for i := from; i < len(r); i++ {
		r[i].At += 61 * time.Second
	}
	return r
}

// afterLostKeys follows a batch that was kept with a loss of keys, a refused receipt, and a changed copy of that batch.
func afterLostKeys(change func(*event)) func(events) events {
	return func(r events) events {
		at := slices.IndexFunc(r, kept)
		again := r[at]
		change(&again)
		refused := event{Op: record.Take, Node: again.Node, At: again.At, Code: http.StatusConflict, Err: "unknown_receipt"}
		return slices.Insert(r, at+1, event{Op: record.Unkey, Node: again.Node, At: again.At}, refused, again)
	}
}

// forgetsPassedAfter ends the record with a page on which every call has passed, some faults, and a page on which one has not.
func forgetsPassedAfter(faults ...record.Op) func(events) events {
	return func(r events) events {
		end := r[len(r)-1].At
		added := events{{Op: record.Board, Code: http.StatusOK, Began: end, At: end}}
		for _, e := range r {
			if sent(http.StatusCreated)(e) {
				added[0].Calls = append(added[0].Calls, record.Call{ID: e.ID, Passed: true})
			}
		}
		after := added[0]
		after.Began, after.Calls = end+1, []record.Call{{ID: after.Calls[0].ID}}
		for _, op := range faults {
			added = append(added, event{Op: op, At: end})
		}
		return slices.Insert(r, len(r)-1, append(added, after)...)
	}
}

// missesOne has the origin show a message before the leaf's first start, and ends the record with one more event.
func missesOne(then event) func(events) events {
	return func(r events) events {
		start := func(node int) event { return r[slices.IndexFunc(r, both(is(record.Start), of(node)))] }
		shown := event{Op: record.Stream, Node: origin, Code: http.StatusOK, Messages: []record.Message{{ID: "missed"}}}
		return slices.Concat(r[:slices.IndexFunc(r, is(record.Start))], events{start(origin), shown, start(leaf), then})
	}
}

// Nodes of long-flood, and of county.
const (
	leaf, origin        = 0, 1
	relay, behind       = 2, 3
	fullPhone, newcomer = 3, 4
)

func reword(from, to string) func(events) events {
	return changeCalls(record.Feed, func(c *record.Call) {
		if c.State == from {
			c.State = to
		}
	})
}

func of(node int) filter { return func(e event) bool { return e.Node == node } }

func both(a, b filter) filter { return func(e event) bool { return a(e) && b(e) } }

func changeCalls(op record.Op, change func(*record.Call)) func(events) events {
	return changeAll(is(op), func(e *event) {
		e.Calls = slices.Clone(e.Calls)
		for i := range e.Calls {
			change(&e.Calls[i])
		}
	})
}

func is(op record.Op) filter { return func(e event) bool { return e.Op == op } }

func sent(code int) filter {
	return func(e event) bool { return e.Op == record.Send && e.Code == code }
}

func ofKind(kind string) filter { return func(e event) bool { return e.Kind == kind } }

func kept(e event) bool { return e.Op == record.Take && len(e.Messages) > 0 && !e.Dropped }

func linked(e event) bool { return e.State != nil && len(e.State.Links) > 0 }

func lastIndex(r events, which filter) int {
	at := len(r) - 1
	for !which(r[at]) {
		at--
	}
	return at
}

func repeat(which filter) func(events) events {
	return func(r events) events {
		at := slices.IndexFunc(r, which)
		return slices.Insert(r, at, r[at])
	}
}

func changeAll(which filter, change func(*event)) func(events) events {
	return func(r events) events {
		for i := range r {
			if which(r[i]) {
				change(&r[i])
			}
		}
		return r
	}
}

func claim(which filter, change func(*record.State)) func(events) events {
	return changeAll(both(is(record.Status), which), func(e *event) {
		if e.State == nil {
			return
		}
		state := *e.State
		change(&state)
		e.State = &state
	})
}

func awaiting(missing, unavailable int) func(*record.State) {
	return func(s *record.State) { s.CatchingUp, s.Missing, s.Unavailable = true, missing, unavailable }
}
