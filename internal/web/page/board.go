package page

import (
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/web/api"
)

const (
	mostReplies  = 30  // under one call; the earlier ones are counted
	mostPinned   = 100 // of the calls that the reader has sent, and of those that it is on the way to
	mostUnmarked = 5   // of the calls that the node's programs have sent, which may be thousands
	mostEnded    = 50  // of the notices; every one in force is listed
	mostReopened = 20
)

// board is everything on the screen. Its size does not depend on the length of history.
// assets/node.js declares the same shapes.
type board struct {
	Fingerprint string   `json:"fingerprint"`
	Role        api.Role `json:"role"`
	Office      string   `json:"office,omitempty"` // in whose name the reader may close and reopen calls
	Pass        string   `json:"pass,omitempty"`   // see api.IssuePass
	Map         bool     `json:"map,omitzero"`     // the node has one
	Links       int      `json:"links"`
	ByRadio     bool     `json:"by_radio,omitzero"` // see WithRadio
	DeskSilent  bool     `json:"desk_silent,omitzero"`
	CatchingUp  bool     `json:"catching_up"`
	Missing     int      `json:"missing"`
	KeptSinceS  int64    `json:"kept_since_s,omitempty"` // how far back the node has every call, if not to the start
	MeshFull    bool     `json:"mesh_full"`
	DiskFull    bool     `json:"disk_full"`

	SealedFor    []string     `json:"sealed_for,omitempty"`   // the offices to which a call from here would be sealed
	SealTo       call.Offices `json:"seal_to,omitzero"`       // their keys
	KeylessDesks int          `json:"keyless_desks,omitzero"` // for an office: its desks that have not been given the key in use
	Enrolment    *enrolment   `json:"enrolment,omitzero"`
	Thread       *thread      `json:"thread,omitzero"`

	OtherRelease    bool `json:"other_release,omitzero"` // a node in range cannot link, for its version of the protocol
	Rationed        bool `json:"rationed,omitzero"`
	BeyondThinLines int  `json:"beyond_thin_lines,omitzero"`

	Reading bool              `json:"reading"`    // the lists are still growing from history
	Cut     bool              `json:"cut"`        // they leave out older calls
	End     floodlight.Cursor `json:"end,string"` // the as_of of a new list

	News string `json:"news,omitzero"` // what to wait for before asking again; see sight

	Notices       []shownNotice `json:"notices,omitzero"` // left out if the request named their digest
	NoticesDigest string        `json:"notices_digest"`
	Exercise      *exercise     `json:"exercise,omitzero"`

	Open     int          `json:"open"`
	Calls    []*shownCall `json:"calls"` // without their replies, and with at most two updates
	CallPage paging       `json:"call_page"`
	Crowds   []crowd      `json:"crowds"`   // among the senders on this page
	Hidden   int          `json:"hidden"`   // the calls of senders that the reader hides
	MyCalls  []*shownCall `json:"my_calls"` // sent or answered by the reader, and still open
	Shown    []*shownCall `json:"shown"`    // asked for, and not among MyCalls
	Reopened []*shownCall `json:"reopened"` // for an office: those that it closed, and that want help again
	Heard    *heard       `json:"heard,omitzero"`

	Statuses   []*post `json:"statuses"`
	StatusPage paging  `json:"status_page"`
	MyStatus   *post   `json:"my_status,omitempty"`

	CheckInsPassed []string       `json:"check_ins_passed,omitempty"`
	OwnCheckIns    []checkIn      `json:"own_check_ins,omitempty"`
	StationAt      *call.Position `json:"station_at,omitzero"`
}

// enrolment is the reader's as a helper. Only the node's owner is given its code.
type enrolment struct {
	call.Standing
	Code     call.Holder `json:"code,omitzero"`
	MayEnrol []call.Role `json:"may_enrol,omitzero"`
}

func (r reader) enrolment() *enrolment {
	node := r.view.Reader()
	if node.Roster == nil || !r.seesAll() {
		return nil
	}
	own := &enrolment{Standing: node.Roster.Of(node.Identity, r.role.Guest())}
	if r.role == api.Owner {
		own.Code, own.MayEnrol = call.HolderOf(node.Identity), node.MayEnrol()
	}
	return own
}

type checkIn struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

// paging says where a page is in its list.
type paging struct {
	AsOf  floodlight.Cursor `json:"as_of,string"`
	AsOfS int64             `json:"as_of_s,omitempty"`
	Size  int               `json:"size"`
	Total int               `json:"total"`
	Newer int               `json:"newer"`
}

// crowd is a sender with many open calls.
type crowd struct {
	Fingerprint string `json:"fingerprint"`
	Open        int    `json:"open"`
	SetBack     int    `json:"set_back"`
}

// reader draws up a board for one request.
type reader struct {
	request
	node     Node
	view     *index.View
	official *notice.Board
	crew     call.Crew
}

func newBoard(node Node, v *index.View, official *notice.Board, req request) *board {
	status := node.Status()
	r := reader{req, node, v, official, v.OwnCrew(req.role.CrewDevice(v, req.device))}
	if req.role.Guest() {
		v.ReadAsGuest(req.callers, r.crew)
	}
	var list index.List
	var statuses index.Statuses
	if r.seesAll() && !req.noLists {
		list, statuses = req.list(v), v.Statuses(req.statusAsOf, req.skipStatus, pageSize)
	}
	var office string
	var reopened []floodlight.ID
	if v.Trusted() != "" && slices.Contains(req.devices, "") {
		office, reopened = v.Trusted(), v.Reopened(mostReopened)
	}
	mine := r.involved()
	b := &board{
		Fingerprint: status.Fingerprint,
		Role:        req.role,
		Office:      office,
		Pass:        req.pass,
		Links:       len(status.Links),
		DeskSilent:  roll.DesksSilent(v),
		CatchingUp:  status.CatchingUp,
		Missing:     status.Missing,
		MeshFull:    status.MeshFull,
		DiskFull:    status.DiskRefusing,
		Reading:     v.Reading(),
		Cut:         v.Cut(),
		End:         v.Moment(),
		Open:        list.Open,
		Calls:       r.readCalls(list.IDs, 0),
		CallPage:    paging{list.AsOf, list.AsOfS, pageSize, list.Total, list.Newer},
		Crowds:      convert(list.Crowds, func(c index.Crowd) crowd { return crowd(c) }),
		Hidden:      list.Hidden,
		MyCalls:     r.readCalls(mine, mostReplies),
		Shown:       r.readCalls(slices.DeleteFunc(req.shown, func(id floodlight.ID) bool { return slices.Contains(mine, id) }), mostReplies),
		Reopened:    r.readCalls(reopened, mostReplies),
		Statuses:    convert(slices.DeleteFunc(statuses.Posts, r.takenBack), r.status),
		StatusPage:  paging{statuses.AsOf, 0, pageSize, statuses.Total, statuses.Newer},

		OtherRelease: status.OtherVersion != 0, Rationed: status.Rationed && status.MeshFull, BeyondThinLines: status.BeyondThinLines,
	}
	b.Notices, b.NoticesDigest = r.notices(official, status)
	b.Heard, b.OwnCheckIns, b.Enrolment = r.heard(), r.ownCheckIns(), r.enrolment()
	b.SealedFor, b.SealTo, b.Thread = req.county.Offices(), req.county.SealTo(), r.thread()
	if key, seals := req.county.Keys[office]; seals && !v.Reading() {
		for desk, name := range v.Reader().Trust {
			if name == office && !v.HasBeenGiven(call.HolderOf(desk[:]), key.Public) {
				b.KeylessDesks++
			}
		}
	}
	for _, id := range req.checkIns {
		if p, held := v.CheckIn(id); held && r.post(p).Passed {
			b.CheckInsPassed = append(b.CheckInsPassed, id.String())
		}
	}
	if station, is := v.OwnStation(); is {
		b.StationAt = station.At
	}
	b.Exercise = runningExercise(r.official, status)
	if !status.SOSKeptSince.IsZero() {
		b.KeptSinceS = status.SOSKeptSince.Unix()
	}
	if own, ok := v.OwnStatus(req.devices...); ok && !r.takenBack(own) {
		b.MyStatus = r.post(own)
	}
	return b
}

func (r request) list(v *index.View) index.List {
	if r.shared == nil {
		return v.List(r.calls)
	}
	return r.shared.list(v, r.calls)
}

func (r reader) ownCheckIns() (own []checkIn) {
	for _, name := range r.stopped {
		found, _ := r.view.CheckIns(name, mostPinned)
		for _, c := range found {
			if c.Own && slices.Contains(r.devices, c.Device) {
				own = append(own, checkIn{c.Message.ID.String(), c.Name})
			}
		}
	}
	return own
}

func (r reader) involved() (ids []floodlight.ID) {
	listed := func(id floodlight.ID) bool { return slices.Contains(ids, id) }
	for _, device := range r.callers {
		sent, going := r.view.Involving(device, mostPinned)
		if device == "" {
			sent = sent[:min(len(sent), mostUnmarked)]
		} else if !slices.Contains(r.devices, device) {
			going = nil // a pass gives no power over what she has answered
		}
		ids = slices.Concat(ids, sent, slices.DeleteFunc(going, listed))
	}
	return append(ids, slices.DeleteFunc(r.jobs(), listed)...)
}

// convert never gives nil, which JSON would call null.
func convert[From, To any](items []From, f func(From) To) []To {
	all := make([]To, len(items))
	for i, item := range items {
		all[i] = f(item)
	}
	return all
}

func (r reader) takenBack(status call.Post) bool { return status.ChecksIn() && r.view.Struck(&status) }

func (r reader) status(status call.Post) *post {
	p := r.post(status)
	p.Outdated = r.official.Outdated(status)
	return p
}
