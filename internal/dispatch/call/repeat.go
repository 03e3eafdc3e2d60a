package call

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"floodlight.example/floodlight"
)

// BlankCall is the text of a call whose caller wrote nothing.
const BlankCall = "SOS"

// restatedSeq is far below any clock's.
const restatedSeq = 1000

// update marks what is news, and repeats the rest of the call as far as there is room, since a full
// phone may keep only this message.
func (d *draft) update(in Intent, afterClose bool) {
	b := &d.body
	b.Moved = b.At == nil && (in.Moved || b.Place != "")
	b.Uncounted, b.Exercise = in.Uncounted && b.People == 0, d.first.Exercise
	var repeats []func(*Body)
	for detail := range details {
		if _, news := (&Post{Body: *b}).given(detail); news {
			b.Since[detail] = b.Stamp
		} else if v := d.onlyValue(detail); v != nil && (!d.who.Partial || v.carriers != nil) {
			repeats = append(repeats, func(b *Body) { b.give(detail, v.Details); b.Since[detail] = v.since })
		}
	}
	b.grow(func(b *Body) { b.AfterEnd = afterClose })
	b.grow(func(b *Body) { b.CallS = max(d.began().Unix(), 0) })
	for _, repeat := range repeats {
		b.grow(repeat)
	}
	b.grow(func(b *Body) { b.ForOther, b.Via = d.first.ForOther, d.first.Via })
	b.growBy(wordsOf(d.first, postsOf(shownUpdates(d.updates))), func(b *Body, words string) { b.Earlier = words })
}

// onlyValue returns a detail's value, unless it has a rival or a missing update may have one. To
// repeat it would then decide between them.
func (t *thread) onlyValue(detail int) *value {
	left := standing(t.values(detail))
	if len(left) != 1 || t.missing() > 0 && slices.ContainsFunc(heads(t.updates), func(w *word) bool {
		_, carries := w.given(detail)
		return !carries
	}) {
		return nil
	}
	return left[0]
}

// ComposeCall writes the body that makes a call. Send it as an SOS. If it takes over from an old
// call, that gives its words, and the details that the intent leaves out. An old call that the node
// has lost needs only the id of its first message.
func ComposeCall(old *Call, who Speaker, in Intent) (Body, error) {
	return composeCall(old, who, in, func(*Body) {})
}

// Restate writes the update that adds an old call's words and details to a first message that was
// written without them. It reports false if there are none. Each try at it has the same stamp.
// Readers take the try with the lowest Seq, so that goes to the one that had most of the old call.
func Restate(first Post, old *Call, who Speaker, in Intent) (Body, bool) {
	who.Devices, who.Via = []string{first.Device}, first.Via
	name := digest(first.Message.ID.String())
	mark := func(b *Body) {
		b.Act, b.Call, b.Restates, b.Continues = Update, first.Message.ID, true, floodlight.ID{}
		b.Lock = ""
		b.Stamp, b.Once, b.Seq = Stamp{name[:runLetters], 1}, name[:onceLetters], max(restatedSeq-int64(len(old.Spoke)), 1)
	}
	b, err := composeCall(old, who, in, mark)
	mark(&first.Body)
	return b, err == nil && !bytes.Equal(b.Encode(), first.Encode())
}

func composeCall(old *Call, who Speaker, in Intent, mark func(*Body)) (Body, error) {
	if in.Act != "" {
		return Body{}, fmt.Errorf("%w: a new call has no act", ErrMalformed)
	}
	b, err := in.body(who)
	if err != nil {
		return Body{}, err
	}
	if b.ForOther = in.ForOther; old != nil {
		b.Continues, b.Once, b.ForOther = old.First.Message.ID, who.Once, in.ForOther || old.First.ForOther
	}
	mark(&b)
	b.grow(func(b *Body) { b.Via = short(who.Via, MaxPlaceBytes) })
	b.grow(func(b *Body) { b.Lock = who.lock() })
	if old != nil && (old.Exercise == "" || in.Exercise != "") { // a real call has nothing of a practice one
		b.grow(func(b *Body) { b.takeOver(old, in) })
		words := wordsOf(old.First, old.Updates)
		if words == "" || old.StandIn && old.First.Earlier == "" {
			words = lines(without(in.Earlier, words), words)
		}
		b.growBy(old.markLeft(without(words, b.Text), in), func(b *Body, words string) { b.Text = lines(words, b.Text) })
	}
	b.Text = cmp.Or(b.Text, BlankCall)
	return b, b.Fit()
}

// restate puts an update that Restates in place of the first message. It is still a plea, but no news.
func (t *thread) restate(w *word) {
	b := &t.first.Body
	t.lateDanger = b.Danger != w.Danger
	b.Text, b.Name, b.People, b.Danger, b.ForOther = w.Text, w.Name, w.People, w.Danger, w.ForOther
	b.At, b.LastAt, b.AtS, b.WithinM, b.Place = w.At, w.LastAt, w.AtS, w.WithinM, w.Place
	b.Unsure = w.Unsure
	t.restated = w
}

// inWords ends the text of an update that Restates, with the details that earlier releases read only in a first message.
func (b *Body) inWords() (text string) {
	if b.Restates && b.ForOther {
		text = "\n(This call is for someone else.)"
	}
	if b.Restates && b.At == nil && b.LastAt != nil {
		text += fmt.Sprintf("\n(Was at %v, %v, and may have left.)", b.LastAt.Lat, b.LastAt.Lon)
	}
	return text
}

// retell adds to the first message's text the words that a full node has only as the latest update repeats them.
func (t *thread) retell() {
	if t.retold = t.GaveUp && t.missing() > 0; !t.retold {
		return
	}
	lost := without(t.updates[0].Earlier, t.first.Text)
	for _, w := range shownUpdates(t.updates) {
		lost = without(lost, w.Text)
	}
	t.first.Text = lines(t.first.Text, lost)
}

// repeats reports whether an update has all the words of an earlier one.
func (w *word) repeats(earlier *word) bool {
	return earlier.in(w.saw) && without(earlier.Text, lines(w.Earlier, BlankCall)) == ""
}

// news is the caller's updates, but for one that is shown as her first message.
func (t *thread) news() []*word {
	if t.restated == nil {
		return t.updates
	}
	return where(t.updates, func(w *word) bool { return w != t.restated })
}

// takeOver gives a position as her present one only if she has written nothing since.
func (b *Body) takeOver(old *Call, in Intent) {
	if b.Name, b.Danger = cmp.Or(b.Name, old.Name), cmp.Or(b.Danger, old.SaidDanger); !in.Uncounted {
		b.People = cmp.Or(b.People, old.People)
	}
	if b.At != nil || b.Place != "" {
		return
	}
	inDoubt := slices.ContainsFunc(old.Rivals, func(d Details) bool { return d.At != nil || d.Place != "" || d.Moved })
	left := in.Moved || in.Unsure && old.Over() // as she has been helped, or has got out
	if b.AtS, b.WithinM = old.AtS, old.WithinM; left || in.Unsure || old.Stale || inDoubt {
		b.LastAt, b.Unsure = cmp.Or(old.At, old.WasAt), old.At != nil && !left && !inDoubt
	} else {
		b.At, b.LastAt, b.Place = old.At, old.WasAt, old.Place
	}
}

// grow makes a change if there is room for it.
func (b *Body) grow(change func(*Body)) bool {
	longer := *b
	change(&longer)
	fits := longer.Fit() == nil
	if fits {
		*b = longer
	}
	return fits
}

// growBy puts in as many words as there is room for. The oldest go first, so that no place is given
// without a later move.
func (b *Body) growBy(words string, put func(b *Body, words string)) {
	const step = 16
	letters := []rune(words)
	for from := max(len(letters)-floodlight.MaxBodyBytes, 0); from < len(letters); from += step {
		if b.grow(func(b *Body) { put(b, strings.Repeat("…", min(from, 1))+string(letters[from:])) }) {
			return
		}
	}
}

// wordsOf is all that a caller has written, in order and each line once.
func wordsOf(first Post, updates []Post) string {
	var all []string
	for _, p := range append(slices.Clip(updates), first) {
		if !slices.Equal(p.Message.Origin, first.Message.Origin) {
			continue
		}
		for _, line := range slices.Backward(strings.Split(p.Text, "\n")) {
			if line != BlankCall && !slices.Contains(all, line) {
				all = append(all, line)
			}
		}
	}
	slices.Reverse(all)
	return lines(all...)
}

// markLeft marks, among a call's words, each place that is not where she is as she calls again.
func (c *Call) markLeft(words string, in Intent) string {
	now := strings.Join(strings.Fields(in.Place), " ")
	if now == "" && in.At == nil && !in.Moved {
		now = c.Place
	}
	all := strings.Split(words, "\n")
	for _, p := range append(slices.Clip(c.Updates), c.First) {
		if i := slices.Index(all, p.Place); i >= 0 && !strings.Contains(now, p.Place) {
			all[i] = "(Was at: " + p.Place + ")"
		}
	}
	return lines(all...)
}

// without leaves out the lines that another text has.
func without(text, other string) string {
	has := strings.Split(other, "\n")
	return lines(slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return slices.Contains(has, line) })...)
}

func lines(texts ...string) string {
	return strings.Join(slices.DeleteFunc(texts, func(text string) bool { return text == "" }), "\n")
}
