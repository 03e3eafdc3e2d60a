package schema

import (
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/talk"
)

// Assignment gives a call to a crew.
type Assignment struct {
	Crew  call.Crew `json:"crew"`
	Name  string    `json:"name"`
	By    string    `json:"by"` // the desk's office
	Text  string    `json:"text,omitzero"`
	State call.Job  `json:"state"`
	Due   time.Time `json:"due,omitzero"` // when the crew's next word is, or was
}

// Group is a call with all that the node knows of it from other messages than its own.
type Group struct {
	Call
	Duplicates    []Call `json:"duplicates,omitzero"`
	Main          *Call  `json:"main,omitzero"`    // the call among whose duplicates it is
	Reached       string `json:"reached,omitzero"` // the office whose desk has said that it has the call
	ReachedLatest bool   `json:"reached_latest,omitzero"`
}

// FromGroup makes its document.
func FromGroup(g index.Group) Group {
	doc := Group{Call: FromCall(g.Call), Reached: g.Reached, ReachedLatest: g.ReachedLatest}
	for _, c := range g.Duplicates {
		doc.Duplicates = append(doc.Duplicates, FromCall(c))
	}
	if g.Main != nil {
		doc.Main = new(FromCall(*g.Main))
	}
	return doc
}

// Case is a row of the desk's list. Its Danger is the gravest among its duplicates too.
type Case struct {
	Group
	Stage index.Stage `json:"stage"`
	WaitS int64       `json:"wait_s"` // until now, or until it ended
	// WaitUnsure says that the call came in a catch-up, so its sender's clock dates it.
	WaitUnsure bool         `json:"wait_unsure,omitzero"`
	Flood      *index.Flood `json:"flood,omitzero"` // that it is in
	// Directions are only in a Report, the earliest first.
	Directions []Direction `json:"directions,omitzero"`
}

// Direction is what a desk did to a call or one of its duplicates, whether or not that still stands.
type Direction struct {
	Sent time.Time `json:"sent"`
	By   string    `json:"by"`
	Code string    `json:"code"` // of the call
	Act  call.Act  `json:"act"`
	To   string    `json:"to,omitzero"` // the crew's name, the danger, or the other call's code
	Text string    `json:"text,omitzero"`
}

// Desk is all that a desk's screen shows.
type Desk struct {
	Now        time.Time     `json:"now"`
	Office     string        `json:"office,omitzero"`  // the name under which the node trusts its own key
	Station    *roll.Setting `json:"station,omitzero"` // the node's own
	Links      int           `json:"links"`
	CatchingUp bool          `json:"catching_up,omitzero"`
	// Reading says that the calls are still growing from history. Until then there are no stations or orders, and a crew may lack jobs.
	Reading bool `json:"reading,omitzero"`
	Cut     bool `json:"cut,omitzero"` // older calls are left out
	// Messages is how many the node holds, Unread about how many of those the list lacks, and Missing about how many a neighbour has yet to give.
	Messages int `json:"messages,omitzero"`
	Unread   int `json:"unread,omitzero"`
	Missing  int `json:"missing,omitzero"`

	Counts index.Counts `json:"counts"`
	Total  int          `json:"total"`
	Calls  []Case       `json:"calls"`
	// Newest is the place in history of the latest plea on an open call, and NewestCall that call.
	Newest     floodlight.Cursor `json:"newest,string"`
	NewestCall ID                `json:"newest_call,omitzero"`

	Gateway *gatewayhost.Status `json:"gateway,omitzero"` // the node's own

	Stations []roll.Station `json:"stations"`
	Crews    []Crew         `json:"crews"`
	Orders   []Order        `json:"orders"`

	Network roll.Network  `json:"network"`
	Ground  []Part        `json:"ground"` // the latest first
	Threads []talk.Thread `json:"threads"`

	Returned   []Returned `json:"returned,omitzero"`
	OverRation []Member   `json:"over_ration,omitzero"` // those who have taken suspiciously many calls
}

// Order is a notice with the stations' receipts for it, or for its withdrawal.
type Order struct {
	Notice
	Cut     bool     `json:"cut,omitzero"` // its text is
	Held    int      `json:"held"`
	Lacking []string `json:"lacking"`
}

// ReportCalls is how many open calls a report lists, and how many ended ones, unless it is asked for another number.
const ReportCalls = 500

// Report is the log for the next shift. Its Orders have the ended ones too.
type Report struct {
	Desk
	Node  string `json:"node"`  // its fingerprint
	Ended []Case `json:"ended"` // the latest first
	Log   Log    `json:"log"`
	// SOSKeptSince is about how far back the node has every call, if not to the start.
	SOSKeptSince time.Time `json:"sos_kept_since,omitzero"`
}

// Stations lists first those with an alarm.
type Stations struct {
	Stations []roll.Station `json:"stations"`
	Network  roll.Network   `json:"network"`
}

// Pin is an open call on a map.
type Pin struct {
	ID       ID            `json:"id"`
	Code     string        `json:"code"`
	At       call.Position `json:"at"`
	Moved    bool          `json:"moved,omitzero"` // she has left there
	Danger   call.Danger   `json:"danger,omitzero"`
	Stage    index.Stage   `json:"stage"`
	Practice bool          `json:"practice,omitzero"`
}

// Pins are in the order of the desk's list.
type Pins struct {
	Total int   `json:"total"`
	Pins  []Pin `json:"pins"`
}

// CrewState is the most pressing thing that is true of a crew.
type CrewState string

// The states, the most pressing first.
const (
	CrewOverdue  CrewState = "overdue"
	CrewOff      CrewState = "off"
	CrewAssigned CrewState = "assigned" // it has yet to answer
	CrewBusy     CrewState = "busy"
	CrewFree     CrewState = "free"
)

// Crew is a helper's phone that has signed on. Only a crew's or a volunteer's name is that of its grant.
type Crew struct {
	call.Standing
	ID       call.Crew      `json:"id"`
	Thread   call.Crew      `json:"thread,omitzero"`
	Name     string         `json:"name"`
	State    CrewState      `json:"state"`
	At       *call.Position `json:"at,omitzero"`
	Grid     string         `json:"grid,omitzero"`
	Via      string         `json:"via,omitzero"`
	Heard    time.Time      `json:"heard"`
	QuietS   int64          `json:"quiet_s"`
	Jobs     []Job          `json:"jobs"`
	MoreJobs int            `json:"more_jobs,omitzero"`
	Reading  bool           `json:"reading,omitzero"` // only in the answer to a sign-on, whose jobs may then be missing
}

// Job is an open call that a crew was given, or is going to.
type Job struct {
	Call  ID       `json:"call"`
	Code  string   `json:"code"`
	State call.Job `json:"state"`
}

// Crews are by name.
type Crews struct {
	Crews []Crew `json:"crews"`
}

// Jobs is what one crew has to do.
type Jobs struct {
	Crew  *Crew     `json:"crew,omitzero"`
	Calls []JobCall `json:"calls"`
}

// JobCall is a job with its call.
type JobCall struct {
	Group
	Job     call.Job `json:"job"`
	JobText string   `json:"job_text,omitzero"` // the desk's words
}

// SignOn says that a crew is on duty, or off.
type SignOn struct {
	Device string         `json:"device,omitzero"`
	Name   string         `json:"name"`
	At     *call.Position `json:"at,omitzero"`
	Off    bool           `json:"off,omitzero"`
}

// CheckIn says that somebody is safe.
type CheckIn struct {
	Device string `json:"device,omitzero"`
	Name   string `json:"name"`
	Text   string `json:"text,omitzero"`
}

// Person is somebody who has checked in.
type Person struct {
	ID   ID        `json:"id"`
	Name string    `json:"name_unverified"`
	Text string    `json:"text"`
	Via  string    `json:"via,omitzero"`
	Sent time.Time `json:"sent"`
	AgoS int64     `json:"ago_s"`
	// CalledSince says that a later call, which its caller has not ended, is under this name or from the same phone.
	CalledSince bool `json:"called_since,omitzero"`
}

// People are the latest first.
type People struct {
	People  []Person `json:"people"`
	More    bool     `json:"more,omitzero"`
	Reading bool     `json:"reading,omitzero"` // older history has yet to be searched
}

// Place is a position in both forms.
type Place struct {
	At      call.Position `json:"at"`
	Grid    string        `json:"grid,omitzero"`
	WithinM int           `json:"within_m,omitzero"`
}
