// Package act sends what users do about calls. Package call decides what each message says; a Writer
// reads the call for it, and saves the result.
package act

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// mostRuns is how many runs a Writer remembers. To forget one only makes the next message longer.
const mostRuns = 20_000

// Node is the part of a *floodlight.Node that a Writer needs.
type Node interface {
	Status() floodlight.Status
	Newest(before floodlight.Cursor, most int) (floodlight.Page, error)
	Find(id floodlight.ID) (m floodlight.Message, sentHere, held bool)
	Repeats(kind floodlight.Kind, body []byte, idempotencyKey string) bool
	RoomForSOS(count int) error
	Wait(ctx context.Context, after floodlight.Cursor) error
	Send(ctx context.Context, kind floodlight.Kind, body []byte, idempotencyKey string) (floodlight.ID, error)
	SendWithParts(ctx context.Context, body []byte, idempotencyKey string, parts func(floodlight.Message) [][]byte) (floodlight.ID, error)
}

// Writer speaks for one node and the phones that it serves. Its methods may be called from any goroutine.
type Writer struct {
	node  Node
	index *index.Index
	save  atomic.Pointer[Send]

	// An act says what the node had, so no other on its call may come between the reading and the saving.
	// Only an update may, while the calls that are joined to it are told. All else also holds one of acting.
	turns, acting [1024]sync.Mutex
	trying        [1024]sync.Mutex // for the tries at calling again under one key
	ending        sync.Mutex       // for whatever starts or ends an exercise
	announcing    sync.Mutex
	granting      sync.Mutex
	giving        sync.Mutex // for the keys of jobs
	keeping       sync.Mutex // for the small files beside the index
	searches      chan struct{}
	leavers       leavers
	unsent        unsent
	unproved      unproved
	prompted      *rate.Limiter

	mu   sync.Mutex
	last map[run]uint32
}

type run struct {
	call floodlight.ID
	name string
}

// NewWriter makes the writer of a node, which finishes any long notice that its last run had begun.
func NewWriter(node Node, index *index.Index) *Writer {
	w := &Writer{node: node, index: index, searches: make(chan struct{}, mostSearches), last: map[run]uint32{}}
	w.SendThrough(Directly(node))
	if index.Dir() != "" {
		go w.resumeLeavers()
	}
	w.prompted = rate.NewLimiter(rate.Every(promptedTime), mostPrompted)
	w.unsent = unsentIn(index.CacheDir())
	go w.finishEarlier(w.unsent.names())
	return w
}

// Send is like Node.Send, and saves what is sealed beside the message.
type Send = func(ctx context.Context, kind floodlight.Kind, body []byte, idempotencyKey string, sealed Sealed) (floodlight.ID, error)

// Sealed is what goes beside a message, if anything.
type Sealed struct {
	// Words are an answer's, and go first. They say nothing without it, so it is saved whole or not at all.
	Words [][]byte
	// Parts makes a caller's, which name her message, and so follow it in the same write.
	Parts func(floodlight.Message) [][]byte
}

// Save sends those around a message. alone sends one that has no Parts.
func (s Sealed) Save(ctx context.Context, node Node, body []byte, key string, alone func() (floodlight.ID, error)) (floodlight.ID, error) {
	for _, part := range s.Words {
		if _, err := node.Send(ctx, floodlight.KindSOS, part, ""); err != nil {
			return floodlight.ID{}, err
		}
	}
	if s.Parts != nil {
		return node.SendWithParts(ctx, body, key, s.Parts)
	}
	return alone()
}

// Directly is the Send that refuses nothing of its own accord.
func Directly(node Node) Send {
	return func(ctx context.Context, kind floodlight.Kind, body []byte, key string, sealed Sealed) (floodlight.ID, error) {
		return sealed.Save(ctx, node, body, key, func() (floodlight.ID, error) { return node.Send(ctx, kind, body, key) })
	}
}

// SendThrough has each further message go by way of send, which may refuse it. It is given the context of the act.
func (w *Writer) SendThrough(send Send) { w.save.Store(&send) }

// Saved is a message that is on the node's disk.
type Saved struct {
	ID     floodlight.ID
	Call   floodlight.ID // the call that it makes or is about
	As     string        // its device
	Sealed bool          // some of it is
}

func savedOf(p call.Post) Saved {
	return Saved{ID: p.Message.ID, Call: cmp.Or(p.Call, p.Message.ID), As: p.Device, Sealed: p.Sealed != "" || p.Boxes != ""}
}

// Call makes a call, and reads nothing first. A retry with the same key and intent is the same
// call; an empty key makes a new one each time.
func (w *Writer) Call(ctx context.Context, who call.Speaker, in call.Intent, key string) (Saved, error) {
	ways := []call.Intent{in}
	if in.MaySeal() {
		ways = w.waysToCall(in, key)
	}
	first, err := w.call(ctx, nil, who, key, secrets{in: in}, ways...)
	if err != nil {
		return Saved{}, err
	}
	return savedOf(first), nil
}

// call goes the first of some ways, unless it is the retry of a call that went another.
func (w *Writer) call(ctx context.Context, old *call.Call, who call.Speaker, key string, hidden secrets, ways ...call.Intent) (first call.Post, err error) {
	in, retry := ways[0], false
	who = who.Salted(key, in)
	var body call.Body
	for _, way := range ways {
		tried, again, refusal := w.firstTried(floodlight.KindSOS, who, key, func(who call.Speaker) (call.Body, error) { return call.ComposeCall(old, who, way) })
		again = again || refusal == nil && key != "" && (len(ways) > 1 || tried.Sealed != "") && w.node.Repeats(floodlight.KindSOS, tried.Encode(), key)
		if way == in || again {
			body, retry, err = tried, again, refusal
		}
		if again {
			break
		}
	}
	if err != nil {
		return call.Post{}, err
	}
	first, err = w.sendSealed(ctx, body, key, &hidden)
	if err != nil {
		return call.Post{}, err
	}
	if named := (call.Body{Name: cmp.Or(body.Name, in.Whole().Name), Device: body.Device}); call.IsGuest(body.Device) && named.Name != "" &&
		body.Exercise == "" && !body.ForOther && len(w.node.Status().Former) > 0 {
		go w.strikeFormerCheckIns(context.Background(), who, named)
	}
	return first, w.sealCall(ctx, first, hidden, retry)
}

// AsFirstTried composes a body that is to be sent with a key. Its id covers the speaker's device and the
// node's name, so a retry is given those of its first try.
func (w *Writer) AsFirstTried(kind floodlight.Kind, who call.Speaker, key string, compose func(call.Speaker) (call.Body, error)) (call.Body, error) {
	body, _, err := w.firstTried(kind, who, key, compose)
	return body, err
}

func (w *Writer) firstTried(kind floodlight.Kind, who call.Speaker, key string, compose func(call.Speaker) (call.Body, error)) (body call.Body, formerly bool, err error) {
	if key != "" {
		for _, then := range who.Formerly() {
			if body, err := compose(then); err == nil && w.node.Repeats(kind, body.Encode(), key) {
				return body, true, nil
			}
		}
	}
	body, err = compose(who)
	return body, false, err
}

// Act says something about a call. A retry with the same key and intent gets the same answer,
// whatever has become of the call since.
func (w *Writer) Act(ctx context.Context, id floodlight.ID, who call.Speaker, in call.Intent, key string) (Saved, error) {
	var until time.Time
	if in.Act == call.Update {
		until = time.Now().Add(pleaPatience)
	}
	if in.Act == call.Cancel || in.Act == call.Resolved {
		w.ProveEnds(context.Background()) // as this may be the retry of one
	}
	who.Once = call.OnceOf(key, id, in)
	inTurn := func(grouped bool) (Saved, error) {
		if in.Act != call.Update {
			acting := &w.acting[id.Tag()%uint64(len(w.acting))]
			acting.Lock()
			defer acting.Unlock()
		}
		defer w.turn(id)()
		return w.act(ctx, id, who, in, until, grouped)
	}
	// It waits for the index out of turn, or it would hold up the caller's plea.
	for grouped := in.Act.Directs(); ; grouped = true {
		if grouped {
			if err := w.readGroup(ctx, id, in); err != nil {
				return Saved{}, err
			}
		}
		if saved, err := inTurn(grouped); !errors.Is(err, errNeedsGroup) {
			return saved, err
		}
	}
}

func (w *Writer) turn(id floodlight.ID) (done func()) { return w.turnOf(id.Tag()) }

func (w *Writer) turnOf(tag uint64) (done func()) {
	turn := &w.turns[tag%uint64(len(w.turns))]
	turn.Lock()
	return turn.Unlock
}

func (w *Writer) act(ctx context.Context, id floodlight.ID, who call.Speaker, in call.Intent, until time.Time, grouped bool) (Saved, error) {
	r, err := w.read(ctx, id, until)
	if try, again := w.tried(who, r); err != nil || again {
		return savedOf(try), cmp.Or(err, w.sealRest(ctx, try, secrets{in: in}, r.posts))
	}
	who.Run, who.Resumes, who.Partial = call.NewRun(), func(s call.Stamp) bool { return w.resume(id, s) }, r.partial
	if len(r.reader.Former) > 0 && (in.Act.Claims() || in.Act == call.Withdraw) && in.Side != call.AsCaller {
		if err := w.index.Read(func(v *index.View) { who.SignOns = v.SignOns(who.All()[0]) }); err != nil {
			return Saved{}, err
		}
	}
	open, err := w.openAct(id, r, who, in)
	if err != nil {
		return Saved{}, err
	}
	if open, who.InRow, err = w.forRow(id, r, who, open); err != nil {
		return Saved{}, err
	}
	body, others, err := w.compose(ctx, id, r, who, open, grouped)
	if err == nil && who.InRow && body.Withheld() && others == nil && !in.Act.Claims() && in.Act != call.Withdraw { // a crew's word counts without its words
		err = w.wordsWent(id, who)
	}
	if err != nil {
		return Saved{}, err
	}
	body = body.AsOpenAs(others)
	// The duplicates go first, so that a retry does whatever is left.
	if err := w.sendOutOfTurn(ctx, id, others); err != nil {
		return Saved{}, err
	}
	hidden := secrets{in: in}
	sent, err := w.sendSealed(ctx, body, "", &hidden)
	if err != nil && len(others) > 0 {
		return Saved{}, partlySaved(err)
	} else if err != nil {
		return Saved{}, err
	}
	saved := savedOf(sent)
	if body.Stamp.N > 0 {
		w.remember(id, body.Stamp)
	}
	if body.Act == call.Cancel && who.MayProve() && !slices.ContainsFunc(r.posts, func(p call.Post) bool { return p.Message.ID == id }) {
		w.noteUnproved(saved, who.Secret)
		w.ProveEnds(context.Background()) // the call may have come meanwhile
	}
	return saved, w.sealRest(ctx, sent, hidden, nil)
}

// sendOutOfTurn lends a call's turn to its caller's updates, since a large row takes a sync for each of its calls.
func (w *Writer) sendOutOfTurn(ctx context.Context, id floodlight.ID, bodies []call.Body) error {
	if len(bodies) == 0 {
		return nil
	}
	turn := &w.turns[id.Tag()%uint64(len(w.turns))]
	turn.Unlock()
	defer turn.Lock()
	for i, body := range bodies {
		if _, err := w.send(ctx, body, ""); err != nil && i > 0 {
			return partlySaved(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// ErrPartlySaved says that a request took several messages, and that only some are saved.
var ErrPartlySaved = errors.New("only a part of it was saved, so repeat the request")

// partlySaved does not wrap the cause, which would say that nothing was saved.
func partlySaved(cause error) error { return fmt.Errorf("%w: %s", ErrPartlySaved, cause.Error()) }

// tried also finds a try that a copied folder signed with its key as a helper.
func (w *Writer) tried(who call.Speaker, r record) (call.Post, bool) {
	for _, p := range r.posts {
		if who.Once == "" || p.Once != who.Once || p.Own {
			continue
		}
		if _, sentHere, _ := w.node.Find(p.Message.ID); sentHere {
			r.reader.Former = append(slices.Clip(r.reader.Former), p.Message.Origin)
		}
	}
	return who.Tried(r.posts, r.reader)
}

// resume forgets the run, so that a stamp whose send fails in doubt is not given again.
func (w *Writer) resume(id floodlight.ID, s call.Stamp) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	ok := w.last[run{id, s.Run}] == s.N
	if ok {
		delete(w.last, run{id, s.Run})
	}
	return ok
}

func (w *Writer) remember(id floodlight.ID, s call.Stamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.last) >= mostRuns {
		clear(w.last)
	}
	w.last[run{id, s.Run}] = s.N
}

// send waits for the outcome even if ctx ends, so that a retry finds the message.
func (w *Writer) send(ctx context.Context, body call.Body, key string) (Saved, error) {
	sent, err := w.sendSealed(ctx, body, key, nil)
	if err != nil {
		return Saved{}, err
	}
	return savedOf(sent), nil
}

// sendSealed also saves what a caller's message hides. sealRest must follow, for whatever the disk has refused of that.
func (w *Writer) sendSealed(ctx context.Context, body call.Body, key string, hidden *secrets) (call.Post, error) {
	sealed := Sealed{Words: body.SealedParts()}
	if hidden != nil && body.Sealed != "" {
		sealed.Parts = w.partsOf(body, hidden)
	}
	id, err := (*w.save.Load())(context.WithoutCancel(ctx), floodlight.KindSOS, body.Encode(), key, sealed)
	return call.Post{Body: body, Message: floodlight.Message{ID: id}}, err
}
