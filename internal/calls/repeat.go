package calls

import (
	"cmp"
	"slices"
	"strings"

	"floodlight.example/floodlight"
)

// BlankCall is the text of a call whose caller wrote nothing.
const BlankCall = "SOS"

// News is the caller's update, or a new call with the same words and details if she has ended this one for good.
func (c Call) News(update Body) Body {
	b := c.repeating(update)
	if c.State != StateCancelled && c.State != StateResolved {
		return b
	}
	text := cmp.Or(strings.Trim(b.Earlier+"\n"+b.Text, "\n"), BlankCall)
	return Body{Text: text, Name: b.Name, People: b.People, At: b.At, AtS: b.AtS, WithinM: b.WithinM, ForOther: b.ForOther}
}

// repeating adds to the caller's update the time, the details and the words of her call, as far as there is room,
// since a full phone may keep only the update. Of the words the oldest go first, so that no place is given without a later move.
func (c Call) repeating(update Body) Body {
	grow := func(change func(*Body)) bool {
		longer := update
		change(&longer)
		fits := len(longer.Encode()) <= floodlight.MaxBodyBytes
		if fits {
			update = longer
		}
		return fits
	}
	grow(func(b *Body) { b.CallS = max(c.Began.Unix(), 0) })
	grow(func(b *Body) {
		if b.Name, b.ForOther = cmp.Or(b.Name, c.Name), c.First.ForOther; b.People == 0 && !b.Uncounted {
			b.People = c.People
		}
		if b.At == nil && !b.Moved && c.At != nil {
			b.At, b.AtS, b.WithinM = c.At, c.AtS, c.WithinM
		}
	})
	const step = 16
	words := []rune(c.words())
	for from := max(len(words)-floodlight.MaxBodyBytes, 0); from < len(words); from += step {
		if grow(func(b *Body) { b.Earlier = strings.Repeat("…", min(from, 1)) + string(words[from:]) }) {
			break
		}
	}
	return update
}

// words is all that the caller has written, in order and each line once.
func (c Call) words() string {
	var lines []string
	for _, post := range append(slices.Clip(c.Updates), c.First) {
		for _, line := range slices.Backward(strings.Split(post.Text, "\n")) {
			if line != "" && line != BlankCall && !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	slices.Reverse(lines)
	return strings.Join(lines, "\n")
}
