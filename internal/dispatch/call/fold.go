package call

import (
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// MostUpdates is how many of a caller's latest updates a Call lists, and how many of her latest
// texts. So it does the latest to give each detail. All of them count.
const MostUpdates = 20

// Call is a call and everything that has been said about it.
type Call struct {
	First Post // the message that made the call, and gives it its id
	State State
	Details
	// Rivals are other values that she gave from a restored phone, so that nobody can say which is
	// the later. Each has one detail.
	Rivals []Details
	Stale  bool // she has written since she gave the position

	Danger      Danger
	DangerBy    string // the office, if it is a desk's word that counts
	OwnLife     bool   // a desk's last word on this call by itself, and not on its row, is Life
	Assignments []Assignment
	JoinedTo    floodlight.ID // the call of which a desk says that this is a duplicate
	ContinuedIn floodlight.ID // the call that she has made in its place, if that is hers
	FollowUps

	// Coming and SaidResolved count the people, other than the caller, whose last word that is.
	// Lapsed and Unconfirmed count those whose word does not count: see Reply.
	Coming, SaidResolved, Lapsed, Unconfirmed int
	// Neighbours counts those who say that they are on their way, and whom the node does not believe.
	Neighbours int
	// Returned has the members that had the open call until they were revoked.
	Returned []*Member
	// Judged says, of each speaker whose word a grant or a revocation can change, whether it is disbelieved.
	Judged map[Crew]bool
	// TakenUntil is when the last claim lapses or lapsed, ComingUntil the last of those who are
	// on their way, and SaidResolvedUntil the last that calls it resolved. See Pending.
	TakenUntil, ComingUntil, SaidResolvedUntil time.Time

	ClosedBy   string // for StateClosed, the name of the trusted key
	Reopened   bool   // it is open, and a trusted key had closed it
	Unseen     bool   // that key has not taken its close back, but had not seen all of her pleas
	AskedAgain bool   // it is open, and she had ended it

	// Missing counts her updates that others show to exist, and that are not here.
	Missing int
	// StandIn says that the first message is missing. First is then the earliest update, under the
	// call's id. Partial says that this or any other may be missing.
	Partial, StandIn bool
	// Began is when the first was sent, or zero if it is missing and no update says.
	Began time.Time
	// Exercise is the id of the exercise, if she made the call as practice.
	Exercise string

	Updates     []Post // latest first; see MostUpdates
	MoreUpdates int    // those that are left out
	// Replies has first the one that ended the call, and then the others, latest first by their clocks.
	Replies     []Reply
	MoreReplies int     // those that Trim left out
	Said        []Reply // the last word as a helper of each of this node's phones

	Spoke []Post // every update of hers, latest first, and then the first message
	// LastNote is her note, if she has written nothing since. Trim leaves it.
	LastNote *Post
	Words    []string // each different text and name in those, to search
	Answers  []string // the latest texts of desks and helpers, likewise

	Sealing Sealing
	Hidden  Hidden
	Keys    []seal.Key // that have opened its sealed parts
	// SealsAnswers says that this reader's will be sealed too, unless it asks otherwise. HasKey says that they can be.
	SealsAnswers, HasKey bool

	sent     *Call                    // see AsSent
	answered map[floodlight.ID]string // see TextOf

	// Version stands for what a reader of the call has seen. See Intent.Version.
	Version string
	// NextSeq, Seen and Heard are for a script that writes the node's next body by hand.
	NextSeq int64
	Seen    floodlight.ID
	Heard   int
}

// Over reports whether the caller herself has ended the call.
func (c *Call) Over() bool { return c.State.Over() }

// Fold makes a call of the messages about it. They may come in any order and more than once, and
// those about other calls are ignored. It reports false if none makes the call or updates it.
func Fold(id floodlight.ID, posts []Post, r Reader) (c Call, ok bool) {
	t, ok := newThread(id, posts, r)
	if ok {
		t.fold(&c)
		t.unseal(&c, posts)
	}
	return c, ok
}

// FoldLog is Fold for a record of the call. It lists her latest updates and the latest replies, up to most of each,
// with those that later ones have replaced.
func FoldLog(id floodlight.ID, posts []Post, r Reader, most int) (c Call) {
	if t, ok := newThread(id, posts, r); ok {
		t.logged = most
		t.fold(&c)
		t.unseal(&c, posts)
		c.Trim(most)
	}
	return c
}

func (t *thread) fold(c *Call) {
	v := t.verdict()
	c.First, c.State, c.StandIn, c.Began, c.Exercise = t.first, v.state, t.standIn, t.began(), t.first.Exercise
	switch v.state {
	case StateOpen:
		c.Reopened, c.Unseen, c.AskedAgain = len(t.closes) > 0, len(v.kept) > 0, len(v.hers) > 0
	case StateClosed:
		c.ClosedBy = v.closer.Verified
	}
	c.Missing, c.JoinedTo, c.ContinuedIn = t.missing(), t.joinedTo(), t.continuedIn()
	c.FollowUps = t.followUps(v)
	c.Partial = t.standIn || c.Missing > 0
	seen := t.version()
	c.Version, c.NextSeq, c.Seen, c.Heard = seen.String(), t.nextSeq(""), seen.latest, t.heardHere()

	news := where(t.news(), func(w *word) bool { return !w.Noted })
	listed := shownUpdates(news)
	if t.logged > 0 {
		listed = news[:min(len(news), t.logged)]
	}
	updates := slices.Concat(listed, t.rivalCallers())
	c.Updates, c.MoreUpdates = postsOf(updates), len(news)-len(listed)
	shown := map[*word]*Post{}
	for i, w := range updates {
		shown[w] = &c.Updates[i]
	}
	t.describe(c, shown)
	t.tally(c, v)
	c.Judged = t.judged()
	if c.Spoke = postsOf(t.updates); !t.standIn {
		c.Spoke = append(c.Spoke, t.first)
	}
	c.Words, c.LastNote = t.searchWords(), t.lastNote()
	for _, w := range latest(where(t.words, func(w *word) bool { return w.Text != "" && w.Act != Update && w.Act != Cancel && !t.byCaller(w) })) {
		c.Answers = append(c.Answers, w.Text)
	}
}

func (t *thread) missing() int {
	if len(t.updates) == 0 {
		return 0
	}
	return known(stamped(t.updates), true).lacking()
}

func postsOf(words []*word) (posts []Post) {
	posts = slices.Grow(posts, len(words))
	for _, w := range words {
		posts = append(posts, *w.Post)
	}
	return posts
}

func shownUpdates(updates []*word) []*word {
	if len(updates) <= MostUpdates {
		return updates
	}
	var texts []string
	var gave [4]bool
	count := 0
	return where(updates, func(w *word) bool {
		count++
		show := count <= MostUpdates
		if w.Text != "" && len(texts) < MostUpdates && !slices.Contains(texts, w.Text) {
			texts, show = append(texts, w.Text), true
		}
		for i, gives := range [...]bool{w.At != nil, w.Moved, w.People != 0 || w.Uncounted, w.Name != ""} {
			if gives && !gave[i] {
				gave[i], show = true, true
			}
		}
		return show
	})
}

func (t *thread) searchWords() []string {
	words := []string{t.first.Text, t.first.Name, t.first.Via}
	for _, w := range t.words {
		if w.Act == Update && (t.standIn || t.byCaller(w)) || w.Act == Note && t.byCaller(w) {
			words = append(words, w.Text, w.Name, w.Place)
		}
	}
	if t.standIn || t.missing() > 0 { // or what an update repeats is here already
		for _, w := range shownUpdates(t.updates) {
			words = append(words, w.Earlier)
		}
	}
	slices.Sort(words)
	return slices.DeleteFunc(slices.Compact(words), func(text string) bool { return text == "" })
}
