// Package news decides what a phone's owner is notified of: official notices, answers to her calls, changes in the
// calls that she has answered, and a crew's jobs and thread. The page alerts her too, but only while the screen is on.
package news

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"slices"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/android/internal/say"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/dispatch/talk"
)

const (
	// mostShown is under Android's limit for an app, past which it drops each new notification.
	mostShown = 20
	// mostAtOnce is for a phone that joins late. One more note stands for the rest.
	mostAtOnce  = 5
	mostCalls   = 50
	mostReplies = 50
	moreTag     = "more"
)

// Tray is where notifications are shown.
type Tray interface {
	Show(Note)
	Remove(tag string)
}

// memory outlasts a restart. If it is lost, the owner is told again of what stands.
type memory struct {
	Read  floodlight.Cursor // a bookmark
	Calls []floodlight.ID   // that she has made, answered or been given, the latest last
	Crew  call.Crew         `json:",omitzero"` // under which she has signed on, if she has
	Told  map[string]string // the version of each tag
	Shown []string          // tags, the latest last
}

// Watch follows one node. Its calls must come one at a time.
type Watch struct {
	station *station.Station
	tray    Tray
	path    string
	saved   []byte // the memory as it was last saved, but for its bookmark
	memory
}

// New returns a watch that keeps its memory in a file.
func New(s *station.Station, tray Tray, path string) *Watch {
	w := &Watch{station: s, tray: tray, path: path}
	if raw, err := os.ReadFile(path); err != nil || json.Unmarshal(raw, &w.memory) != nil || w.Told == nil {
		w.memory = memory{Told: map[string]string{}}
	}
	return w
}

// Review brings the tray up to date. Call it when history has grown, and each minute, since claims lapse and notices expire.
func (w *Watch) Review(ctx context.Context, language say.Language) error {
	notices, noticesErr := w.notices(ctx, language)
	w.tell(notices, language) // first, since the calls can take long to read
	calls, callsErr := w.calls(ctx, language)
	w.tell(calls, language)
	err := errors.Join(noticesErr, callsErr)
	if err == nil {
		w.forgetAllBut(append(notices, calls...))
	}
	return errors.Join(err, w.save())
}

func (w *Watch) notices(ctx context.Context, language say.Language) (notes []Note, _ error) {
	all, err := w.station.Notices(ctx)
	for _, n := range all {
		if !n.Over(w.station.Index.Now().Unix() + 1) {
			notes = append(notes, ofNotice(n, language))
		}
	}
	return notes, err
}

func (w *Watch) calls(ctx context.Context, language say.Language) (notes []Note, _ error) {
	if err := w.findOwnCalls(ctx); err != nil || len(w.Calls) == 0 && w.Crew == 0 && !w.hasThread() { // most phones are spared the index
		return nil, err
	}
	err := w.station.Index.ReadAll(ctx, func(v *index.View) {
		notes = append(w.jobs(v, language), ofThreads(talk.NewReader(v, "").Threads(), language)...)
		for _, id := range slices.Backward(w.Calls) {
			if c, held := v.Group(id, mostReplies); held {
				if note, ok := ofCall(&c, language); ok {
					notes = append(notes, note)
				}
				for _, other := range c.Others() {
					if !c.First.Own && other.State == call.StateOpen && !slices.Contains(w.Calls, other.First.Message.ID) {
						notes = append(notes, ofJoined(&other.Call, language))
					}
				}
			}
		}
	})
	return notes, err
}

func (w *Watch) hasThread() bool {
	return w.station.Herald.Setting().Name != "" || w.station.Index.County().Helps
}

func (w *Watch) jobs(v *index.View, language say.Language) (notes []Note) {
	crew, _ := v.Crew(w.Crew, mostCalls)
	for _, job := range crew.Jobs {
		if note, ok := ofJob(job, language); ok {
			if !slices.Contains(w.Calls, job.Call) && len(notes) < mostCalls/2 {
				w.follow(job.Call)
			}
			notes = append(notes, note)
		}
	}
	return notes
}

func (w *Watch) findOwnCalls(ctx context.Context) error {
	node := w.station.Node
	me := node.Status().Identity
	at, _ := node.Locate(w.Read) // another history is read from its start
	for ctx.Err() == nil {
		page, err := node.History(at, floodlight.MaxPage)
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			if !me.Equal(e.Origin) {
				continue
			}
			body := call.Parse(e.Body)
			if body.Act == call.SignOn {
				w.Crew = call.CrewOf(me, body.Device)
			} else if id, ok := call.About(e.Message, body); ok {
				w.follow(id)
			}
		}
		if at, w.Read = page.Next, node.Bookmark(page.Next); len(page.Entries) < floodlight.MaxPage {
			break
		}
	}
	return ctx.Err()
}

func (w *Watch) follow(id floodlight.ID) {
	w.Calls = moveLast(w.Calls, id)
	w.Calls = w.Calls[max(len(w.Calls)-mostCalls, 0):]
}

func moveLast[T comparable](list []T, item T) []T {
	return append(slices.DeleteFunc(list, func(other T) bool { return other == item }), item)
}

// tell takes notes with the most urgent first, and shows that one last, so that it is on top.
func (w *Watch) tell(notes []Note, language say.Language) {
	var fresh []Note
	for _, note := range notes {
		if told := w.Told[note.Tag]; told != note.version && (told != "" || !note.sequel) {
			fresh = append(fresh, note)
		}
		w.Told[note.Tag] = note.version
	}
	if len(fresh) > mostAtOnce {
		for _, outdated := range fresh[mostAtOnce:] {
			w.remove(outdated.Tag)
		}
		fresh = append(fresh[:mostAtOnce], Note{Tag: moreTag, Title: say.MoreNews.In(language)})
	}
	for _, note := range slices.Backward(fresh) {
		if w.Shown = moveLast(w.Shown, note.Tag); len(w.Shown) > mostShown {
			w.remove(w.Shown[0])
		}
		w.tray.Show(note)
	}
}

func (w *Watch) remove(tag string) {
	if at := slices.Index(w.Shown, tag); at >= 0 {
		w.Shown = slices.Delete(w.Shown, at, at+1)
		w.tray.Remove(tag)
	}
}

func (w *Watch) forgetAllBut(notes []Note) {
	gone := maps.Clone(w.Told)
	for _, note := range notes {
		delete(gone, note.Tag)
	}
	for tag := range gone {
		delete(w.Told, tag)
		w.remove(tag)
	}
}

// save spares the disk while only the bookmark moves. That costs a longer read at the next start.
func (w *Watch) save() error {
	rest := w.memory
	rest.Read = 0
	changed, _ := json.Marshal(rest, json.Deterministic(true)) // numbers and digits always encode
	if bytes.Equal(changed, w.saved) {
		return nil
	}
	whole, _ := json.Marshal(w.memory)
	err := os.WriteFile(w.path, whole, 0o600)
	if err == nil {
		w.saved = changed
	}
	return err
}
