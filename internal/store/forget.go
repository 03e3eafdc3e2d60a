package store

import (
	"errors"
	"io/fs"
	"slices"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/vfs"
)

// beginFold adds to the file of senders those of the segments that have given up some message.
func (s *merger) beginFold() {
	if !s.idle(folding) {
		return
	}
	var from, read, unread []*stock
	var names []string
	var dead []bool
	senders, folder, limit := s.senders, s.folder, s.steady
	for _, g := range s.segments {
		if g.sealed && g.shelves.Has(format.Sent) && !g.shelves.Has(format.Log) && g.lacksSome() && g.foldFrom <= s.round {
			from, names = append(from, g), append(names, g.part(format.Sent).String())
			dead = append(dead, g.foldFailures >= briefRounds && s.diskAnswers())
		}
	}
	if from == nil {
		return
	}
	lost := false
	senders.Covered++
	s.aside(folding, func() error {
		var all []retention.Sent
		for i, name := range names {
			sent, err := format.ReadSenders(folder, name)
			if errors.Is(err, format.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || err != nil && dead[i] {
				lost = true
			} else if err != nil { // the others need not wait for it
				unread = append(unread, from[i])
				continue
			}
			read, all, senders.Unknown = append(read, from[i]), append(all, sent.Latest...), max(senders.Unknown, sent.Unknown)
		}
		if read == nil {
			return nil
		}
		if senders.Senders = senders.With(all, limit); lost {
			senders.Covered = 0
		}
		return writeSenders(folder, senders)
	}, func(err error) {
		for _, g := range unread {
			g.foldFailures, g.foldFrom = g.foldFailures+1, s.round+1
		}
		if err != nil || read == nil {
			return
		}
		s.restless = s.restless || s.hurried // a quiet node may have no other sync to note it
		senders.Unlisted, senders.Covered = max(senders.Unlisted, s.senders.Unlisted), s.senders.Covered+1
		if s.senders, s.state.Folded = senders, senders.Covered; lost {
			s.distrustSenders()
		}
		for _, g := range read {
			s.discard(g, g.part(format.Sent))
		}
	})
}

// lacksSome reports whether a segment that has no log has given up any message.
func (g *stock) lacksSome() bool {
	return slices.ContainsFunc([]format.Shelf{format.Log, format.SOS, format.Late}, func(shelf format.Shelf) bool {
		return g.Dates[shelf].Date != 0 && !g.shelves.Has(shelf)
	}) || g.LogBytes == 0 || g.shelves&(1<<format.SOS|1<<format.Late) == 0
}

func writeSenders(folder vfs.Folder, senders format.Senders) error {
	return vfs.Replace(folder, format.SendersName, vfs.Bytes(senders.Bytes()))
}

// stale returns a run that has entries to drop. It first widens what is forgotten, if the ledger is over its share.
func (s *merger) stale() []*run {
	find := func() []*run {
		for i, r := range s.runs {
			if r.rewritable() && s.isStale(r) {
				return s.runs[i : i+1]
			}
		}
		return nil
	}
	if found := find(); found != nil || !s.forgetMore() {
		return found
	}
	return find()
}

func (s *merger) isStale(r *run) bool {
	layer, _ := r.layer.(*ledger.Run)
	for _, list := range [...]ledger.Section{ledger.ListedTags, ledger.ListedNumbers} {
		if layer.Bytes(list) > r.Bytes/8 && layer.MayHave(list, message.Key{}, message.Key{Stamp: s.synced.state.List}) {
			return true
		}
	}
	return r.lacksSummary || r.cleanFor != s.forgotten && slices.ContainsFunc(s.forgotten[:], func(span keyset.Span) bool {
		return layer.MayHave(ledger.Keys, span.Lo(), span.Hi()) || layer.MayHave(ledger.Missed, span.Lo(), span.Hi())
	})
}

func (s *merger) forgetMore() bool {
	over := s.steady.MemoryUse(s.use())
	if over <= 1 || s.forgotAt == s.absent() || !s.ledgerSound() || s.busy[folding]+s.busy[sealing] > 0 {
		return false
	}
	// Keys that have been given up since the last time may be enough.
	if s.forgotAt != -1 && s.forgotten != (retention.Forgotten{}) {
		for _, r := range s.runs {
			r.cleanFor = retention.Forgotten{}
		}
		s.forgotAt = -1
		return true
	}
	was, recent := s.forgotten, s.reach().Recent
	// The keys that must stay, such as the node's own, may be all that a span would gain.
	for _, without := range []retention.Forgotten{{}, {message.Status: was[message.Status]}, {message.SOS: was[message.SOS]}, was} {
		keys := s.keys()
		for _, span := range without {
			if span.From < span.To {
				keys = keyset.Without{Set: keys, Span: span}
			}
		}
		if s.forgotten, _ = retention.Forget(keys, was, recent, over); s.forgotten != was {
			break
		}
	}
	if s.forgotAt = 0; s.forgotten == was {
		s.forgotAt = s.absent()
	} else if was == (retention.Forgotten{}) {
		s.logger.Warn("the folder has no room to remember all that it gave up, so it forgets the oldest")
	}
	if s.forgotten != was {
		s.forgetWanted()
	}
	return s.forgotten != was
}
