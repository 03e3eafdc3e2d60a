package news

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"floodlight.example/floodlight/android/internal/say"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/support/inert"
)

// mostLetters is about what an opened notification shows.
const mostLetters = 300

// Note is one notification.
type Note struct {
	Tag         string // names its notice or call; a later note with the same tag replaces it
	Title, Text string

	version string // changes whenever there is something new to say, but not with the language
	// sequel says that it is news only to someone who knew an earlier version.
	sequel bool
}

func digest(facts ...any) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(nil, facts...)))
}

// text says first that it has been cut, since half of a sentence can say the opposite of the whole.
func text(language say.Language, paragraphs ...string) string {
	whole := []rune(inert.Lines(strings.Join(slices.DeleteFunc(paragraphs, func(p string) bool { return p == "" }), "\n")))
	if len(whole) > mostLetters {
		return say.OnlyTheStart.In(language) + "\n" + string(whole[:mostLetters]) + "…"
	}
	return string(whole)
}

func ofNotice(n notice.Notice, language say.Language) Note {
	note := Note{Tag: digest(n.Verified, n.Topic)}
	if n.Withdrawal != nil {
		note.Title, note.version, note.sequel = say.NoticeWithdrawn.In(language, n.Verified), digest("withdrawn", n.Withdrawal.Text), true
		note.Text = text(language, n.Withdrawal.Text, say.NoLongerStands.In(language, n.Text))
		return note
	}
	if note.Title = say.Notice.In(language, n.Verified); n.Updated {
		note.Title = say.NoticeUpdated.In(language, n.Verified)
	}
	var caveat string
	switch {
	case len(n.Beside) > 0:
		caveat = say.MoreBeside.In(language)
	case n.Missing > 0:
		caveat = say.PartMissing.In(language)
	case n.Partial:
		caveat = say.MayBeReplaced.In(language)
	}
	facts := []any{n.Edition, n.Text}
	for _, word := range n.Beside {
		if word.Cancels {
			facts = append(facts, word.Topic)
		}
	}
	note.Text, note.version = text(language, caveat, n.Text), digest(facts...)
	return note
}

// quote keeps a stranger's words on one line, where they cannot pass for a verified sender's.
func quote(p call.Post, language say.Language) string {
	switch words := strings.Join(strings.Fields(strings.ReplaceAll(p.Text, call.SealedWords, say.Sealed.In(language))), " "); {
	case words == "":
		return ""
	case p.Verified != "":
		return say.Verified.In(language, p.Verified, words)
	default:
		return say.Unverified.In(language, words)
	}
}

// answers returns what others have said about a call, and the latest of it that still counts.
func answers(c *call.Call) (ids []any, latest call.Post) {
	for _, reply := range slices.Backward(c.Replies) {
		if !reply.Own {
			if reply.Boxes != "" { // its words may come later
				ids = append(ids, reply.Text)
			}
			if ids = append(ids, reply.Message.ID); !reply.Outdated {
				latest = reply.Post
			}
		}
	}
	return ids, latest
}

// ofCall goes by the call as it stands, and not by the last message to arrive, which may be an old one.
func ofCall(c *index.Group, language say.Language) (note Note, ok bool) {
	if c.First.Own {
		note, ok = forCaller(c, language)
	} else {
		note, ok = forHelper(&c.Call.Call, language), true
	}
	if note.Tag = c.First.Message.ID.String(); c.Exercise != "" {
		note.Title = say.Practice.In(language, note.Title)
	}
	return note, ok
}

// ofJoined tells a helper what the caller of another call of the same emergency has said.
func ofJoined(c *call.Call, language say.Language) Note {
	ids, hers := []any{c.First.Message.ID}, c.First
	for _, update := range slices.Backward(c.Updates) {
		if ids = append(ids, update.Message.ID); update.Text != "" {
			hers = update
		}
	}
	note := Note{Tag: digest("joined", ids[0]), Title: say.CallNews.In(language), Text: text(language, quote(hers, language)), version: digest(ids), sequel: len(ids) == 1}
	if c.Exercise != "" {
		note.Title = say.Practice.In(language, note.Title)
	}
	return note
}

func forCaller(c *index.Group, language say.Language) (note Note, ok bool) {
	ids, latest := answers(&c.Call.Call)
	helpers, _ := c.Help()
	coming := helpers > 0
	var advice string
	switch {
	case c.State == call.StateClosed:
		note.Title, advice = say.ClosedBy.In(language, c.ClosedBy), say.SaySo.In(language)
	case c.State != call.StateOpen:
		return note, false
	case c.SaidResolved > 0:
		note.Title, advice = say.SaidResolved.In(language), say.SaySo.In(language)
	case coming:
		note.Title = say.Coming.In(language)
	case c.Neighbours > 0:
		note.Title = say.Neighbour.In(language)
	case c.Reached != "":
		note.Title = say.Reached.In(language, c.Reached)
	default:
		note.Title, note.sequel = say.NobodyComing.In(language), len(ids) == 0
	}
	note.Text, note.version = text(language, advice, quote(latest, language)), digest(c.State, c.SaidResolved > 0, coming, !coming && c.Reached != "", ids)
	if !coming && c.Neighbours > 0 { // so that she hears when it lapses
		note.version = digest(note.version)
	}
	return note, true
}

func ofJob(job index.Job, language say.Language) (note Note, ok bool) {
	if job.Answer == call.JobWaiting { // it may be overdue by the time it reaches the phone
		job.State = job.Answer
	}
	title, ok := map[call.Job]say.Phrase{call.JobWaiting: say.NewJob, call.JobRecalled: say.Recalled}[job.State]
	return Note{Tag: digest("job", job.Call), Title: title.In(language, job.Code), version: string(job.State)}, ok
}

func forHelper(c *call.Call, language say.Language) Note {
	ids, latest := answers(c)
	for _, update := range c.Updates {
		ids = append(ids, update.Message.ID)
	}
	title, lapsed := say.CallNews, slices.ContainsFunc(c.Said, func(own call.Reply) bool { return own.Act == call.OnMyWay && own.Lapsed })
	// Neither clocks nor the order of arrival can say whose word came last, so the caller's is quoted beside the others'.
	var hers call.Post
	if c.State != call.StateOpen {
		title, lapsed = say.CallEnded, false
	} else if i := slices.IndexFunc(c.Updates, func(p call.Post) bool { return p.Text != "" }); i >= 0 {
		hers = c.Updates[i]
	}
	if lapsed {
		title = say.StillGoing
	}
	if c.State == call.StateOpen && slices.ContainsFunc(c.Said, func(own call.Reply) bool { return own.Unheeded && own.Role == call.RoleRevoked }) {
		return Note{Title: say.Revoked.In(language), version: string(call.RoleRevoked)}
	}
	quotes := []string{quote(hers, language), quote(latest, language)}
	if len(quotes[0]) > len(quotes[1]) && len(quotes[0])+len(quotes[1]) >= mostLetters { // so that the cut falls in the longer
		slices.Reverse(quotes)
	}
	return Note{Title: title.In(language), Text: text(language, quotes...), version: digest(c.State, lapsed, ids), sequel: true}
}

// ofThreads gives each unread line a note of its own, which goes once that has been read.
func ofThreads(threads []talk.Thread, language say.Language) (notes []Note) {
	for _, t := range threads {
		for _, l := range t.Lines {
			if l.FromDesk || !l.Doubted {
				notes = append(notes, Note{Tag: digest(t.ID, l.ID), Title: say.Writes.In(language, l.From), Text: text(language, l.Text), version: "unread"})
			}
		}
	}
	return notes
}
