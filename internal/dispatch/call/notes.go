package call

import "slices"

// A node sends a caller's note as an update that is Noted, or else marks it as Aside. One that is written by hand, or at
// a node of an earlier release, is neither. It may be a plea, so a close says which of those it has read.

// mostNotes is how many a close has room for.
const mostNotes = 10

// listsNotes is listed by a close that has read only the plain notes that it lists.
var listsNotes = Stamp{"#", 1}

// plainNotes are those of the caller's that do not say whether they ask for help.
func (t *thread) plainNotes() []*word {
	return where(t.words, func(w *word) bool { return w.Act == Note && !w.Aside && w.Text != "" && t.byCaller(w) })
}

func (w *word) readBy(closes []*word) bool {
	return slices.ContainsFunc(closes, func(end *word) bool { return w.in(end.saw) })
}

// notesHeld has first those that no close has read, so that enough closes cover any number.
func (t *thread) notesHeld() []*word {
	notes := t.plainNotes()
	if len(notes) <= mostNotes {
		return notes
	}
	kept := t.keptCloses()
	read := func(w *word) bool { return w.readBy(kept) }
	return slices.Concat(where(notes, func(w *word) bool { return !read(w) }), where(notes, read))[:mostNotes]
}

// missesNote reports whether some closes show that they have not read a plain note. Those that an update has
// outdated say nothing against one that cannot list notes. A desk that took the call writes its notes as the desk.
func (t *thread) missesNote(closes []*word) bool {
	lists := func(end *word) bool { return end.saw.covers(listsNotes) }
	listing := where(closes, lists)
	if listing == nil || !slices.ContainsFunc(t.plainNotes(), func(w *word) bool { return w.Verified == "" && !w.readBy(listing) }) {
		return false
	}
	return t.endedBy(listing) || !t.endedBy(where(closes, func(end *word) bool { return !lists(end) }))
}

// lastNote is the caller's latest note of either kind, unless she has written more in an update. A plain one has only its second.
func (t *thread) lastNote() *Post {
	var news *word
	for _, w := range t.words {
		switch {
		case w.Text == "" || !t.byCaller(w):
		case w.Noted && news == nil, w.Act == Note && (news == nil || !w.Message.Sent.Before(news.Message.Sent)):
			return new(*w.Post)
		case w.Act == Update && news == nil:
			news = w
		}
	}
	return nil
}
