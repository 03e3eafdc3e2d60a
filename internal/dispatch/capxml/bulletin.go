package capxml

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

const (
	// maxTextBytes bounds the words of all of an alert's notices.
	maxTextBytes = call.MaxParts * floodlight.MaxBodyBytes
	// maxRawTextBytes leaves room for other languages, and for the layout of XML.
	maxRawTextBytes = 4 * maxTextBytes
	// maxReasonBytes is what a withdrawal has room for.
	maxReasonBytes = floodlight.MaxBodyBytes - 200
	// maxWholeBytes is what the notice with a cancellation's words has room for.
	maxWholeBytes = call.MaxParts * (floodlight.MaxBodyBytes - 250)
	// wholeTime is how long all the words of a long cancellation stand as a notice.
	wholeTime = 24 * time.Hour
)

// Bulletin is what an alert has to say to the public.
type Bulletin struct {
	reference
	replaces []reference // latest first
	record   notice.Record
	parts    []part // the gravest first. A cancellation has one, which says what it is about, and where
	reason   string // for a cancellation
	whole    part   // all its words, if they are too many for a reason
	cut      bool   // they are too many even for that
}

// part is the blocks that end together, which make one notice.
type part struct {
	topic, text, outline string
	until                time.Time // zero if it has no end
	priority             call.Priority
	section              notice.Section
}

// ReadBulletin reads one alert of CAP 1.1 or 1.2. With a language, such as "en" or "fr-CA", it keeps only
// the words in that language. It refuses an alert that the public should not see.
func ReadBulletin(in io.Reader, language string) (Bulletin, error) {
	a, err := read(in)
	if err != nil {
		return Bulletin{}, err
	} else if size := a.textBytes(); size > maxRawTextBytes {
		return Bulletin{}, fmt.Errorf("the alert has %d bytes of text, and a notice holds at most %d", size, maxTextBytes)
	}
	var b Bulletin
	if b.reference, err = newReference(a.Sender, a.Identifier, "sent", a.Sent); err != nil {
		return Bulletin{}, err
	}
	if b.replaces, err = a.replaces(b.reference); err != nil {
		return Bulletin{}, err
	}
	b.record = notice.Record{
		SentS: b.sent.Unix(), Series: a.series(), Reach: a.reach(),
		Coded: a.coded(), Cancel: a.MsgType == "Cancel", Exercise: a.Status == "Exercise",
	}
	for _, earlier := range b.replaces {
		b.record.Refers = append(b.record.Refers, earlier.topic)
	}
	if b.record.Cancel {
		err = b.wordCancel(&a, language)
	} else {
		err = b.wordParts(a.Infos, language)
	}
	if size := len(b.Text()); size > maxTextBytes {
		return b, fmt.Errorf("the alert has %d bytes of text, and a notice holds at most %d", size, maxTextBytes)
	}
	return b, err
}

// Text is what phones will be shown.
func (b Bulletin) Text() string {
	if b.whole.text != "" {
		return b.whole.text
	}
	texts := []string{b.reason}
	for _, p := range b.parts {
		texts = append(texts, p.text)
	}
	return join(blockBreak, texts...)
}

func (a *Alert) coded() bool {
	return slices.ContainsFunc(a.Infos, func(in info) bool { return vtec.MatchString(in.parameter(eventCode)) })
}

// clears returns the all-clears of a first Alert with no VTEC code. Its other blocks are only related to what it refers to.
func (a *Alert) clears() blocks {
	if a.MsgType != "Alert" || a.coded() {
		return nil
	}
	return a.Infos.without(func(in info) bool { return !in.allClear() })
}

// series tells apart the events of a weather service, which sends those of a whole country under one name.
func (a *Alert) series() string {
	for _, in := range a.Infos {
		if code := strings.Split(vtec.FindString(in.parameter(eventCode)), "."); len(code) > 1 {
			return digest(a.Sender + " " + strings.Join(code[2:6], "."))
		}
	}
	return digest(a.Sender)
}

func (a *Alert) reach() notice.Reach {
	placed := slices.ContainsFunc(a.Infos, func(in info) bool { return len(in.places(false)) > 0 })
	// Senders may mark an all-clear in only one of its languages.
	translated := a.MsgType == "Update" && slices.ContainsFunc(a.Infos.languages(), func(tag string) bool { return a.Infos.in(tag).allClear() })
	switch lifts := a.MsgType == "Cancel" || a.Infos.allClear(); {
	case (lifts || translated) && placed, !lifts && a.coded():
		return notice.InItsPlaces
	case !lifts && len(a.clears()) > 0:
		return notice.WhereClear
	}
	return notice.Wholly
}

func (all blocks) allClear() bool {
	return !slices.ContainsFunc(all, func(in info) bool { return !in.allClear() })
}

// wordCancel takes its words from every language, if it lacks the one asked for.
func (b *Bulletin) wordCancel(a *Alert, language string) error {
	if len(b.replaces) == 0 {
		return errors.New("the alert cancels, and has no <references> to say what")
	}
	spoken := a.Infos.in(language)
	if len(spoken) == 0 {
		spoken = a.Infos
	}
	var subjects, details []string
	reasons := []string{prose(a.Note)}
	for _, in := range spoken {
		subjects = append(subjects, join(paragraphBreak, prose(in.Event), in.areaLine()))
		reasons = append(reasons, cmp.Or(in.phoneText(), prose(in.Headline)))
		details = append(details, prose(in.Headline), prose(in.Instruction), prose(in.Description))
	}
	var all string
	for _, more := range append(reasons, details...) {
		all = join(paragraphBreak, all, textIf(!strings.Contains(all, more), more))
		if b.reason == "" || !strings.Contains(b.reason, more) && len(b.reason)+len(more) < maxReasonBytes {
			b.reason = join(paragraphBreak, b.reason, more)
		}
	}
	if all != b.reason || len(all) > maxReasonBytes {
		text := b.mark(cancelMark + join(paragraphBreak, append(slices.Clone(subjects), all)...))
		if len(text) > maxWholeBytes {
			text, b.cut = strings.ToValidUTF8(text[:maxWholeBytes], "")+notice.Gap, true
		}
		b.whole = part{topic: b.topic + notice.WordsMark, text: text, until: b.sent.Add(wholeTime), priority: call.Low}
	}
	b.reason = b.mark(cmp.Or(b.reason, notice.Cancelled))
	b.keep([]part{{
		topic: b.topic, text: b.mark(cmp.Or(join(blockBreak, subjects...), "An earlier alert.")),
		section: notice.Section{Number: 1, Clear: true, Places: a.Infos.places(b.record.Coded)},
	}})
	return nil
}

// keep records all the parts, and keeps those that have words.
func (b *Bulletin) keep(parts []part) {
	slices.SortStableFunc(parts, func(x, y part) int { return cmp.Compare(y.priority, x.priority) })
	places := 0
	for _, p := range parts {
		if places += len(p.section.Places); places > maxPlaces {
			p.section.Places = nil
		}
		p.section.Unsent = p.text == ""
		if b.record.Sections = append(b.record.Sections, p.section); p.text != "" {
			b.parts = append(b.parts, p)
		}
	}
}

func (b *Bulletin) mark(text string) string {
	return textIf(b.record.Exercise && text != "", exerciseMark) + text
}

// wordParts numbers the topics before it leaves out other languages, so that desks agree on them.
func (b *Bulletin) wordParts(all blocks, language string) error {
	groups, err := all.byEnd()
	if err != nil {
		return err
	}
	var parts []part
	for i, g := range groups {
		section := notice.Section{Number: i + 1, Clear: g.allClear, Places: g.toEnd(language).places(b.record.Coded)}
		p := part{topic: section.Topic(b.topic), until: g.until, priority: call.Low, section: section}
		for _, in := range g.in(language) {
			words, err := in.words()
			if err != nil {
				return err
			}
			if p.text = join(blockBreak, p.text, b.mark(words)); !b.record.Exercise {
				p.priority = max(p.priority, in.priority())
			}
		}
		if len(p.text) <= maxOutlinedBytes && !g.allClear {
			p.outline = g.outline()
		}
		parts = append(parts, p)
	}
	switch b.keep(parts); {
	case len(b.parts) > 0:
		return nil
	case len(all) > 0 && len(all.in(language)) == 0:
		return fmt.Errorf("the alert is not in %.40q, only in %.20q", language, all.languages())
	}
	return errors.New("the alert has no <info> with anything to say")
}

type group struct {
	blocks
	until    time.Time
	allClear bool
}

// toEnd leaves out the blocks with no area whose words an order's notice lacks. No Cancel by areas would end them.
func (g group) toEnd(language string) blocks {
	if g.allClear || len(g.in(language)) == 0 {
		return g.blocks
	}
	return g.without(func(in info) bool { return len(in.places(false)) == 0 && len(blocks{in}.in(language)) == 0 })
}

// byEnd puts the all-clears last.
func (all blocks) byEnd() (groups []group, err error) {
	for _, allClear := range []bool{false, true} {
		for _, in := range all.without(func(in info) bool { return in.allClear() != allClear }) {
			until, err := in.end()
			if err != nil {
				return nil, err
			}
			i := slices.IndexFunc(groups, func(g group) bool { return g.allClear == allClear && g.until.Equal(until) })
			if i < 0 {
				i, groups = len(groups), append(groups, group{until: until, allClear: allClear})
			}
			groups[i].blocks = append(groups[i].blocks, in)
		}
	}
	return groups, nil
}

func (all blocks) languages() (tags []string) {
	for _, in := range all {
		tags = append(tags, in.language())
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}

// textBytes counts what would be worked on, before any of it is.
func (a *Alert) textBytes() int {
	size := len(a.Sender) + len(a.Identifier) + len(a.Note) + len(a.References)
	for _, in := range a.Infos {
		size += len(in.Language) + len(in.Event) + len(in.Headline) + len(in.Description) + len(in.Instruction) + len(in.SenderName) + len(in.Contact)
		for _, name := range []string{longText, shortText, eventCode, tsunamiCode, eventEnd, expiredReferences} {
			size += len(in.parameter(name))
		}
		for _, area := range in.Areas {
			size += len(area.Description)
		}
	}
	return size
}

// join leaves out the empty ones.
func join(between string, texts ...string) string {
	return strings.Join(slices.DeleteFunc(texts, func(text string) bool { return text == "" }), between)
}

func textIf(holds bool, text string) string {
	if holds {
		return text
	}
	return ""
}
