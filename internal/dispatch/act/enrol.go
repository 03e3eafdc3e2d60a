package act

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/inert"
)

// ErrRevoked says that nothing was written, since the node that it is about has been revoked.
var ErrRevoked = errors.New("it has been revoked")

// Enrolment asks for a grant.
type Enrolment struct {
	Code call.Holder `json:"code"`
	Name string      `json:"name"`
	// Role is a crew's by default, and at a station a volunteer's.
	Role call.Role `json:"role,omitzero"`
	// Enrols lets a station enrol volunteers.
	Enrols bool `json:"enrols,omitzero"`
	// Again undoes a revocation. All that has been said under the key since then counts too.
	Again bool `json:"again,omitzero"`
}

// Enrol gives another node a role, or another name. A repeat sends nothing.
func (w *Writer) Enrol(ctx context.Context, e Enrolment) error {
	if e.Name = strings.Join(strings.Fields(e.Name), " "); e.Code == (call.Holder{}) || e.Name == "" || inert.Escape(e.Name, inert.AsJSON) != e.Name {
		return fmt.Errorf("%w: it needs a code, and a name in plain text", call.ErrMalformed)
	} else if err := (call.Body{Name: e.Name}).CheckDetails(); err != nil {
		return fmt.Errorf("%w: %w", call.ErrMalformed, err)
	}
	return w.grant(ctx, e.Code, func(v *index.View, was call.Member) (string, []call.Grant, error) {
		roles := v.Reader().MayEnrol()
		g := call.Grant{Holder: e.Code, Role: cmp.Or(e.Role, roles[0]), Round: was.Round, Enrols: e.Enrols}
		switch {
		case !slices.Contains(roles, g.Role):
			return "", nil, fmt.Errorf("%w: this node can give the roles %v, and not %.40q", call.ErrMalformed, roles, g.Role)
		case g.Enrols && g.Role != call.RoleStation:
			return "", nil, fmt.Errorf("%w: only a station can enrol others", call.ErrMalformed)
		case was.Role == call.RoleRevoked && !e.Again:
			return "", nil, fmt.Errorf("%w; if it is back in safe hands, enrol it again", ErrRevoked)
		case was.Role == call.RoleRevoked:
			g.Round++
		case was.Role == g.Role && was.As == e.Name && was.Enrols == g.Enrols && (was.Station == call.Holder{}) == (v.Trusted() != ""):
			return "", nil, nil
		}
		return e.Name, []call.Grant{g}, nil
	})
}

// Revoke ends a node's role, and that of everyone whom it has vouched for. The rescues that this node knows them to have
// reported stand, unless they are doubted. A repeat sends nothing.
func (w *Writer) Revoke(ctx context.Context, holder call.Holder, doubt bool) error {
	return w.grant(ctx, holder, func(v *index.View, was call.Member) (string, []call.Grant, error) {
		switch {
		case was.Role == "":
			return "", nil, unknown("the node knows of nobody who is enrolled with the code %v", holder)
		case was.Role == call.RoleRevoked && (was.Station == call.Holder{} || v.Trusted() == ""):
			return "", nil, nil
		}
		g := leavings(v, holder)
		if g.Round = was.Round; doubt {
			g.Stands = nil
		}
		return was.As, g.Parts(), nil
	})
}

// grant sends the words that decide gives, if the node may speak of the holder.
func (w *Writer) grant(ctx context.Context, holder call.Holder, decide func(*index.View, call.Member) (name string, words []call.Grant, err error)) (err error) {
	w.granting.Lock()
	defer w.granting.Unlock()
	var words []call.Grant
	body := call.Body{Act: call.Enrol, Call: call.NoCall}
	readErr := w.index.ReadAll(ctx, func(v *index.View) {
		was := *cmp.Or(v.Reader().Roster.Member(holder), new(call.Member))
		if err = mayGrant(v.Reader(), was, holder); err == nil {
			body.Seq = min(max(v.Reader().Now.UnixMilli(), was.Seq+1), call.MaxSeq)
			body.Name, words, err = decide(v, was)
		}
	})
	if err = cmp.Or(readErr, err); err != nil {
		return err
	}
	for i := range words {
		body.Grant = &words[i]
		if _, err := w.send(ctx, body, ""); err != nil {
			return err
		}
	}
	return nil
}

func mayGrant(r call.Reader, was call.Member, holder call.Holder) error {
	own := call.HolderOf(r.Identity)
	if r.MayEnrol() == nil {
		return reworded{call.ErrNotTrusted, "only a desk can do that, or a station that a desk has allowed to enrol volunteers"}
	}
	for key := range r.Trust {
		if call.HolderOf(key[:]) == holder {
			return fmt.Errorf("%w: that is the code of a desk, which only the list of trusted keys can make or unmake", call.ErrMalformed)
		}
	}
	if r.Trust.Name(r.Identity) == "" && was.Role != "" && was.Station != own {
		return reworded{call.ErrNotTrusted, fmt.Sprintf("%s has spoken of that node, so only a desk can change its role", was.By)}
	}
	return nil
}

// leavings is a revocation that lists the crews under a holder, and what they have finished.
func leavings(v *index.View, holder call.Holder) call.Grant {
	roster, g := v.Reader().Roster, call.Grant{Holder: holder, Role: call.RoleRevoked}
	under := []call.Holder{holder}
	for _, m := range roster.Members() {
		if m.Station == holder {
			under = append(under, m.Holder)
		}
	}
	covered := func(p *call.Post) bool {
		return p.Message.Origin != nil && slices.Contains(under, call.HolderOf(p.Message.Origin))
	}
	for _, id := range v.CallsAnsweredBy(under) {
		c, _ := v.Call(id, math.MaxInt)
		for _, r := range c.Replies {
			if covered(&r.Post) && r.Finishes() {
				g.Stands = append(g.Stands, r.Message.ID.Tag())
			}
		}
		for i := range c.Posts { // any of a guest's ends may be the one that has seen her last plea
			if p := &c.Posts[i]; covered(p) && c.Over() && call.IsGuest(c.First.Device) && (p.Act == call.Cancel || p.Act == call.Resolved && p.Device == c.First.Device) {
				g.Stands = append(g.Stands, p.Message.ID.Tag())
			}
		}
	}
	for _, crew := range v.Crews(0) {
		if covered(&crew.Post) && crew.MoreJobs > 0 {
			g.Crews = append(g.Crews, uint64(crew.ID))
		}
	}
	return g
}
