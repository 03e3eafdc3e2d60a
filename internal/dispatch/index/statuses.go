package index

import (
	"math"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

// MostStatuses is how far back the list of status messages goes.
const MostStatuses = 10_000

func (d dated) encode() []byte {
	return le.AppendUint64(le.AppendUint64(nil, uint64(d.At)), math.Float64bits(float64(d.When)))
}

func decodeDated(b []byte) dated {
	return dated{floodlight.Cursor(le.Uint64(b)), date(math.Float64frombits(le.Uint64(b[8:])))}
}

// fileStatuses picks the messages that are neither about a call nor official.
func (c *callTables) fileStatuses(tx *tables.Tx, p *progress, posts []call.Post) {
	var added []dated
	for i := range posts {
		post := &posts[i]
		if _, about := call.About(post.Message, post.Body); about || post.Call == call.NoCall {
			continue
		}
		if post.Topic != "" {
			if tx.Put(noticeTable, keyAt(post.Cursor), []byte{}); !notice.IsStatus(c.folder.reader.Trust, post.Message.Origin, post.Body) {
				continue
			}
		}
		d := newDated(post.Entry())
		if added = append(added, d); post.Own {
			tx.Put(statusTable, tables.Key{A: phoneOf(post.Device), B: ^uint64(d.At)}, d.encode())
		}
	}
	if len(p.Statuses) == MostStatuses && len(p.Clock.Setbacks) == 0 { // which spares a catch-up nearly all sorting
		added = slices.DeleteFunc(added, func(d dated) bool { return p.Clock.latestFirst(d, p.Statuses[MostStatuses-1]) > 0 })
	}
	if len(added) > 0 {
		slices.SortFunc(added, p.Clock.latestFirst) // so that the whole is usually in order already
		all := slices.Concat(added, p.Statuses)
		slices.SortFunc(all, p.Clock.latestFirst)
		p.Statuses = head(slices.CompactFunc(all, func(a, b dated) bool { return a.At == b.At }), MostStatuses)
	}
}

func forgetStatuses(tx *tables.Tx, p *progress, lost func(floodlight.Cursor) bool) {
	p.Statuses = slices.DeleteFunc(slices.Clone(p.Statuses), func(d dated) bool { return lost(d.At) })
	forgetNotices(tx, lost)
	tx.DeleteFunc(statusTable, func(_ tables.Key, last []byte) bool { return lost(decodeDated(last).At) })
}

// Statuses is a page of status messages, latest first. A notice from a key that is not trusted is one.
type Statuses struct {
	Posts        []call.Post
	AsOf         floodlight.Cursor
	Total, Newer int // as in a List
}

// Statuses returns a page of them. asOf is as in a Query.
func (v *View) Statuses(asOf floodlight.Cursor, skip, most int) Statuses {
	got := Statuses{AsOf: v.momentOr(asOf)}
	for _, s := range v.progress.Statuses {
		if s.At >= got.AsOf.Place() {
			got.Newer++
			continue
		}
		if got.Total++; got.Total > skip && got.Total-skip <= most {
			if post, held := v.post(s.At); held {
				got.Posts = append(got.Posts, post)
			}
		}
	}
	return got
}

// OwnStatus returns the latest status from any of these of the node's phones.
func (v *View) OwnStatus(devices ...string) (call.Post, bool) {
	var all []dated
	for i, device := range devices {
		phone := phoneOf(device)
		for key, value := range v.tx.From(statusTable, tables.Key{A: phone}) {
			if key.A != phone || len(all) == (i+1)*MostStatuses {
				break
			}
			all = append(all, decodeDated(value))
		}
	}
	if len(all) == 0 {
		return call.Post{}, false
	}
	return v.post(slices.MinFunc(all, v.progress.Clock.latestFirst).At)
}

func (v *View) post(at floodlight.Cursor) (post call.Post, held bool) {
	e, held, err := v.tables.entry(at)
	if v.fail(err); held {
		post = v.folder.reader.Post(e)
	}
	return post, held
}
