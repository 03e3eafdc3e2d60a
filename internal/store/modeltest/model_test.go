package modeltest

import (
	"maps"
	"slices"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
)

// entry is one arrival in history.
type entry struct {
	m        *message.Message // nil if a start may have found one there, and given it up unseen
	at, next inbox.Cursor
	check    uint64 // that goes with next, once it has been given out
	// exposed says that the folder has been damaged, or copied with files missing, since it came. Then it may
	// be lost, as long as the store denies having it.
	exposed bool
	// spared says that this was one fault, which missed it or left it another copy. So it may only be given up.
	spared   bool
	roomy    int  // the shortages that were over when it came, or zero
	gone     bool // an earlier release had given it up, so it has no message
	again    bool // its id had come before, and was forgotten
	replaced bool // its id has come again since
	mixed    bool // its cursor was given before the files of a restore had gone; see noteMixed
	uncopied bool // a running copy has missed the file that was only for it
}

// model is what a folder owes. It knows nothing of files.
type model struct {
	history []entry
	durable inbox.Cursor
	// exposedTo is how far the folder may have lost track of which cursors had no arrival, such as those of twins.
	exposedTo inbox.Cursor
	unseenTo  inbox.Cursor // the end of the last unseen arrival, which may be any stray
	// cachedFrom, if not zero, begins what a killed process never synced, and no start has been able to. The same
	// bytes after a power cut have been answered, so a start must show them.
	cachedFrom inbox.Cursor

	known          map[message.Key]bool // durably; true unless it is exposed
	inSync, recent []message.Key        // written since
	// strays were written once, and are no part of history. They may return, since a file may have them.
	strays map[message.Key]bool
	saved  []*message.Message
	// unpacked are others' messages that some file had after an unpacking. Unless room runs short, they must come back.
	unpacked []*message.Message

	keysHarmed bool // so nothing may be left of a message that is given up
}

func (m model) clone() model {
	m.history, m.saved = slices.Clone(m.history), slices.Clone(m.saved)
	m.inSync, m.recent = slices.Clone(m.inSync), slices.Clone(m.recent)
	m.known, m.strays = maps.Clone(m.known), maps.Clone(m.strays)
	return m
}

func (m *model) end() inbox.Cursor {
	if len(m.history) == 0 {
		return 0
	}
	return m.history[len(m.history)-1].next
}

// after is the place of the first entry that ends after a cursor.
func (m *model) after(c inbox.Cursor) int {
	at := len(m.history)
	for at > 0 && m.history[at-1].next > c {
		at--
	}
	return at
}

func (m *model) latest(id message.ID) *entry {
	for i := len(m.history) - 1; i >= 0; i-- {
		if e := &m.history[i]; e.m != nil && e.m.ID == id {
			return e
		}
	}
	return nil
}

// cutBack ends history at a cursor, and drops all that is not synced.
func (m *model) cutBack(to inbox.Cursor) {
	at := m.after(to)
	cut := m.history[at:]
	m.history, m.durable = m.history[:at], to
	for _, e := range cut {
		if e.m == nil {
			continue
		}
		m.strays[e.m.Key] = true
		if earlier := m.latest(e.m.ID); earlier != nil {
			earlier.replaced = false
		}
	}
	for _, key := range slices.Concat(m.inSync, m.recent) {
		m.strays[key] = true
	}
	m.inSync, m.recent = nil, nil
}

func (m *model) dropCached() {
	if m.cachedFrom == 0 {
		return
	}
	for _, e := range m.history[m.after(m.cachedFrom):] {
		if e.m != nil {
			m.known[e.m.Key] = false
		}
	}
	m.cutBack(min(m.cachedFrom, m.durable))
	m.cachedFrom = 0
}

// vacant counts the cursors of a stretch with no arrivals that the store may take for given up.
func (m *model) vacant(from, to inbox.Cursor) int {
	from = max(from, 1)
	return int(max(min(to, m.exposedTo), from) - from)
}

// mostUnseen bounds the arrivals of which the model knows no more than their number.
func (m *model) mostUnseen() (count int) {
	var at inbox.Cursor
	for _, e := range m.history {
		if count, at = count+m.vacant(at, e.at), e.next; e.m == nil && !e.gone {
			count++
		}
	}
	return count + m.vacant(at, m.durable)
}

func (m *model) expose() {
	m.exposedTo, m.unpacked = max(m.durable, m.end()), nil
	for i := range m.history {
		m.history[i].exposed, m.history[i].spared = true, false
	}
	for key := range m.known {
		m.known[key] = false
	}
	for _, key := range m.inSync {
		m.strays[key] = true
	}
	m.inSync = nil
}

// admit allows for files of another folder, or of a later time.
func (m *model) admit(other model) {
	maps.Copy(m.strays, other.strays)
	for _, key := range slices.AppendSeq(slices.Concat(other.inSync, other.recent), maps.Keys(other.known)) {
		m.strays[key] = true
	}
}

// bounds is the least and the most that a count may be. They differ only where information has been destroyed.
type bounds struct{ least, most int }

func (b *bounds) add(certain bool) {
	if b.most++; certain {
		b.least++
	}
}

func (b bounds) allow(count int) bool { return b.least <= count && count <= b.most }
