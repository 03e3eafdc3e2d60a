package portal

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

const (
	// boardPatience is the longest that the form for an SOS waits for what stands around it.
	boardPatience = 2 * time.Second
	mostWatched   = 5
)

// board is the part of the page's board that is shown here.
type board struct {
	Unread     bool     `json:"-"`
	Reading    bool     `json:"reading"`
	Links      int      `json:"links"`
	ByRadio    bool     `json:"by_radio"`
	DeskSilent bool     `json:"desk_silent"`
	Notices    []notice `json:"notices"`
	Exercise   struct {
		ID string `json:"id"`
	} `json:"exercise"`
	Calls  []shownCall `json:"my_calls"`
	Ended  []shownCall `json:"shown"`
	Status *post       `json:"my_status"`
}

type post struct {
	ID       string   `json:"id"`
	Act      call.Act `json:"act"`
	Text     string   `json:"text"`
	Name     string   `json:"name"`
	Verified string   `json:"verified"`
	SentS    int64    `json:"sent_s"`
	Mine     bool     `json:"mine"`
	Passed   bool     `json:"passed"`
	Safe     bool     `json:"safe"`
	Partial  bool     `json:"partial"`

	call.Standing
}

// Enrolled reports whether the county vouches for its sender.
func (p post) Enrolled() bool {
	return p.Role != "" && p.Role != call.RoleNeighbour && p.Role != call.RoleRevoked
}

// Minutes is how long ago it was sent.
func (p post) Minutes() int64 { return max(time.Now().Unix()-p.SentS, 0) / 60 }

type shownCall struct {
	post
	Code         string     `json:"code"`
	State        call.State `json:"state"`
	ClosedBy     string     `json:"closed_by"`
	ForOther     bool       `json:"for_other"`
	Exercise     string     `json:"exercise"`
	Reached      string     `json:"reached"`
	People       int        `json:"people"`
	SaidDanger   bool       `json:"said_danger"`
	Neighbours   int        `json:"neighbours"`
	Coming       int        `json:"coming"`
	SaidResolved int        `json:"said_resolved"`
	Updates      []post     `json:"updates"`
	Replies      []post     `json:"replies"`
}

type notice struct {
	post
	UntilS    int64  `json:"until_s"`
	BehindS   int64  `json:"behind_s"`
	EndUnsure bool   `json:"end_unsure"`
	Missing   int    `json:"missing"`
	Withdrawn bool   `json:"withdrawn"`
	Reason    string `json:"reason"`
	Beside    []post `json:"beside"`
}

// Expired goes by the node's clock.
func (n notice) Expired() bool { return n.UntilS != 0 && n.UntilS+n.BehindS < time.Now().Unix() }

func (v *visit) readBoard() {
	ctx, cancel := context.WithTimeout(v.r.Context(), boardPatience)
	defer cancel()
	query := url.Values{"device": {v.device()}, "shown": v.recent.of(v.pass)}
	if v.ask(ctx, http.MethodGet, "/page/board?"+query.Encode(), "", nil, &v.Board) != nil {
		v.Board = board{Unread: true}
	}
	for _, c := range v.Board.Calls {
		v.recent.add(v.pass, c.ID)
	}
	v.Board.Notices = slices.DeleteFunc(v.Board.Notices, func(n notice) bool { return n.Expired() && !n.EndUnsure })
}

// Waits reports whether she has a real call of her own open. Until then the form for one comes first.
func (b board) Waits() bool { return b.own() != nil }

func (b board) own() *shownCall {
	if i := slices.IndexFunc(b.Calls, func(c shownCall) bool { return !c.ForOther && c.Exercise == "" }); i >= 0 {
		return &b.Calls[i]
	}
	return nil
}

// saysOnly reports whether a call has just those words and details, and nothing has been said since.
func (c shownCall) saysOnly(said call.Intent) bool {
	return len(c.Replies)+len(c.Updates) == 0 && (c.Text == said.Text || said.Text == "") && c.Name == said.Name && c.People == said.People &&
		c.SaidDanger == (said.Danger == call.Life)
}

// All has the open calls first.
func (b board) All() []shownCall { return slices.Concat(b.Calls, b.Ended) }

// Thread is all that has been said, the latest first.
func (c shownCall) Thread() []post {
	later := slices.Concat(c.Replies, c.Updates)
	slices.SortStableFunc(later, func(a, b post) int { return cmp.Compare(b.SentS, a.SentS) })
	return append(later, c.post)
}
