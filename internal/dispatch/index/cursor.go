package index

import (
	"fmt"
	"hash/crc32"
	"regexp"
	"strconv"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Cursor is how far a follower of the calls has come. The zero Cursor is the start.
type Cursor struct {
	From floodlight.Cursor
	// began is where history ended when the follower began at its start. It was never given an earlier
	// version of a call that last changed before then.
	began floodlight.Cursor
	// known is past From for a follower that is being given every call again.
	known floodlight.Cursor
	// passed is where history ended when the follower was given a page that stopped short of that. It has passed over
	// calls for their later messages, which a restore may take away.
	passed floodlight.Cursor
	// mark stands for the history before each of those places, and the trusted keys. A plain place in history has none.
	mark uint32
	// lapse is the first that the follower has not heard of, or zero if the cursor does not say.
	lapse lapse
}

// Again is the start, for a follower that cannot forget the calls that it holds.
var Again = Cursor{known: 1e18 - 1}

// At is the cursor for all that follows a bookmark of history, and a time by the node's clock.
func At(bookmark floodlight.Cursor, now time.Time) Cursor {
	return Cursor{From: bookmark, mark: 1, lapse: lapse{when: secondOf(now) + 1}}
}

// String gives FROM[-BEGAN|-0KNOWN][.MARK[.SECOND[.PLACE|.0PASSED]]], which followers need not understand.
func (at Cursor) String() string {
	text := strconv.AppendUint(make([]byte, 0, 64), uint64(at.From), 10)
	if at.From < at.known {
		text = strconv.AppendUint(append(text, "-0"...), uint64(at.known), 10)
	} else if at.From < at.began {
		text = strconv.AppendUint(append(text, '-'), uint64(at.began), 10)
	}
	for _, part := range []uint64{uint64(at.mark), uint64(at.lapse.when), uint64(at.lapse.changed)} {
		if part == 0 {
			break
		}
		text = strconv.AppendUint(append(text, '.'), part, 36)
	}
	if at.passed != 0 {
		text = strconv.AppendUint(append(text, ".0"...), uint64(at.passed), 36)
	}
	return string(text)
}

var cursorText = regexp.MustCompile(
	`^(\d{1,19})(?:-0(\d{1,18})|-(\d{1,19}))?(?:\.([0-9a-z]{1,7})(?:\.([0-9a-z]{1,7})(?:\.0([0-9a-z]{1,11})|\.([0-9a-z]{1,12}))?)?)?$`)

// ParseCursor reads "start", "end", a place in history, or what String wrote.
func ParseCursor(text string) (Cursor, error) {
	parts := cursorText.FindStringSubmatch(text)
	switch {
	case text == "start":
		return Cursor{}, nil
	case text == "end":
		return Cursor{From: floodlight.End}, nil
	case parts == nil:
		return Cursor{}, fmt.Errorf("a cursor is start, end, or one that this node gave, not %.40q", text)
	}
	number := func(part, base int) floodlight.Cursor {
		n, _ := strconv.ParseUint(parts[part], base, 64) // a part that is left out is zero
		return floodlight.Cursor(n)
	}
	return Cursor{
		From: number(1, 10), known: number(2, 10), began: number(3, 10),
		mark: uint32(number(4, 36)), lapse: lapse{second(number(5, 36)), number(7, 36)}, passed: number(6, 36),
	}, nil
}

func trustMark(trust call.Trust) (sum uint32) {
	for key, name := range trust {
		sum += crc32.ChecksumIEEE(append(key[:], name...))
	}
	return sum
}

// markAt is never zero. It rests on no message, so it outlasts those that the node gives up.
func (v *View) markAt(at floodlight.Cursor) uint32 {
	if v.basis == 0 {
		v.basis = crc32.Update(trustMark(v.folder.reader.Trust), crc32.IEEETable, []byte(v.tables.source.Folder()))
	}
	return crc32.Update(v.basis, crc32.IEEETable, le.AppendUint64(nil, uint64(v.tables.source.Bookmark(at)))) | 1
}

func (v *View) moveTo(at Cursor, place floodlight.Cursor) Cursor {
	// The text has room for it only after a lapse's time, and in place of a lapse's place.
	if at.From, at.passed = place, 0; place != 0 && max(place, at.began) < v.End() && at.lapse.when != 0 && at.lapse.changed == 0 {
		at.passed = v.End()
	}
	at.mark = v.markAt(at.reach())
	return at
}

// reach is the end of the history that it rests on.
func (at Cursor) reach() floodlight.Cursor {
	return max(at.From.Place(), at.began, at.known, at.passed)
}

// Here is the end of what has been read, as a cursor that fits only this history and these trusted keys.
func (v *View) Here() Cursor { return v.moveTo(Cursor{}, v.End()) }

// Fits reports whether a cursor is from this history and these trusted keys. A plain place is known to be
// wrong only if it is past the end or within a message.
func (v *View) Fits(at Cursor) bool {
	switch place := at.From.Place(); {
	case place == floodlight.Start || place == floodlight.End:
		return true
	case at.reach() > v.End():
		return false
	case place != at.From:
		return v.tables.source.Bookmark(place) == at.From
	case at.mark == v.markAt(at.reach()), at.known > place && at.mark == v.markAt(place): // as an earlier release marked it
		return true
	}
	e := v.entryBefore(at.From)
	if at.mark == 0 {
		return at.From == e.At+1 || at.From >= e.Next
	}
	// Followers have stored the cursors of earlier releases, which marked them by the message before.
	const scatter = 0x9e3779b1
	return at.mark == uint32(e.ID.Tag())^(uint32(secondOf(e.Arrived))^uint32(e.At)*scatter)<<1^trustMark(v.folder.reader.Trust)|1
}

func (v *View) entryBefore(at floodlight.Cursor) (e floodlight.Entry) {
	page, err := v.tables.source.Newest(at, 1)
	if v.fail(err); len(page.Entries) > 0 {
		e = page.Entries[0]
	}
	return e
}
