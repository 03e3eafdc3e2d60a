// Package api serves a node over HTTP. openapi.yaml describes every path.
package api

import (
	"cmp"
	"crypto/rand"
	_ "embed" // for the OpenAPI description
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/gate"
)

//go:embed openapi.yaml
var openAPI []byte

// Config is what a server needs beside its node.
type Config struct {
	Token   string // empty for none, which Listen allows only on loopback
	Version string
	// Dir is the data folder, where it is noted which calls other users of the machine have made. With none, a stop forgets that.
	Dir string
	// DeskToken gives that of the role Desk, with which any user of the machine speaks for the office. It may be nil.
	DeskToken func() string
	// Calls is the index that the server shares with whatever it mounts. With none, it makes its own.
	Calls *index.Index
	// Writer is that of a station, whose Calls follow the trusted keys by themselves. With none, the server makes its own.
	Writer *act.Writer
	// Trust gives the trusted keys as they are now, and must be quick. With none, the index keeps those that it has.
	Trust func() call.Trust
	// TrustFault says what is wrong with the list of those keys. It may be nil.
	TrustFault func() error
	// Station is the name of the place where the node stands, which the calls of its guests carry.
	Station string
	// Herald speaks for the node as a station, and gives the default of Station. With none it cannot be made one.
	Herald *roll.Herald
	// CertificateEnd gives that of the county's certificate, or zero if it cannot be read. It is nil where there is to be none.
	CertificateEnd func() time.Time
	// Gateway is nil for a node with none.
	Gateway func() gatewayhost.Status
	// Mounts adds handlers behind the same guard, by http.ServeMux pattern.
	Mounts map[string]http.Handler
}

type server struct {
	node    *floodlight.Node
	sender  rationed
	version string
	calls   *index.Index
	keys    func() call.Trust
	writer  *act.Writer
	talk    *talk.Writer
	station string
	herald  *roll.Herald
	callers callers
	// alone says that no station keeps the index's trusted keys up to date.
	alone bool

	certificateEnd func() time.Time
	trustFault     func() error
	gateway        func() gatewayhost.Status

	// Whatever waits for the node does so in a room, so that together they leave connections for an SOS.
	capacity          gate.Capacity
	inbox, inboxQueue gate.Room  // for the one request that is at the inbox, and those that wait for it
	lines             gate.Room  // for the connections that have left HTTP
	waiters           *roleRooms // for the requests that wait for news
	latests           gate.Room
	// Readers of all calls may wait long for history to be read, and pages do not wait behind them.
	allCalls, allNotices, pages, screens, lookups, signers, talkers *roleRooms
	// stepping makes readers of history take turns on half of the cores, or a send would wait for the CPU behind all of them.
	stepping gate.Room
}

// New returns the handler of the whole API.
func New(node *floodlight.Node, cfg Config) http.Handler {
	most := gate.OwnCapacity()
	s := &server{
		stepping: make(gate.Room, max(runtime.GOMAXPROCS(0)/2, 1)),
		node:     node, version: cfg.Version, calls: cmp.Or(cfg.Calls, index.New(node, index.Options{})), keys: cfg.Trust,
		inbox: make(gate.Room, 1), inboxQueue: make(gate.Room, maxInboxQueue), waiters: newRoleRooms(most.Waiters), latests: make(gate.Room, maxLatests),
		allCalls: newRoleRooms(2), allNotices: newRoleRooms(1), pages: newRoleRooms(2), screens: newRoleRooms(2), lookups: newRoleRooms(2), signers: newRoleRooms(1),
		talkers: newRoleRooms(2), lines: make(gate.Room, maxLines), capacity: most,
	}
	s.pages[Crew] = make(gate.Room, 1) // such a board scans every call, and a second would only take the CPU from the others
	s.sender = rationed{node, newGuestRations(), s.checkUser, s.noteCaller}
	s.callers.dir, s.gateway = cfg.Dir, cfg.Gateway
	s.writer, s.station, s.alone = cfg.Writer, cfg.Station, cfg.Writer == nil
	s.certificateEnd, s.trustFault, s.herald = cfg.CertificateEnd, cfg.TrustFault, cfg.Herald
	if s.alone {
		s.writer = act.NewWriter(node, s.calls)
		go s.writer.WatchFollowUps(s.followTrust)
	}
	s.writer.SendThrough(s.sender.Send)
	s.talk = talk.NewWriter(s.calls, s.sender.Send)
	mux := http.NewServeMux()
	run := rand.Text()
	for path, route := range s.routes() {
		mux.Handle(path, inRun(run, route))
	}
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		refuse(w, problem(http.StatusNotFound, "not_found", "there is no %.80q; /openapi.yaml lists the paths", r.URL.Path))
	})
	for pattern, handler := range cfg.Mounts {
		mux.Handle(pattern, s.mount(handler))
	}
	return Guard(cfg.Token, markUnproven(cfg, withBudgets(mux)))
}

// mount takes every request but those for the page's files to be one that reads the calls.
func (s *server) mount(handler http.Handler) http.HandlerFunc {
	reading := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.updateTrust()
		handler.ServeHTTP(w, r)
	})
	return func(w http.ResponseWriter, r *http.Request) {
		if takesNoWork(r) {
			handler.ServeHTTP(w, r)
		} else {
			s.pages.of(r.Context()).Serve(reading, w, r)
		}
	}
}

func (s *server) routes() map[string]route {
	acts, endings, orders, settings := newRoleRooms(maxActs), make(gate.Room, 1), make(gate.Room, 1), make(gate.Room, 1)
	grants, sayings := make(gate.Room, 1), newRoleRooms(2)
	signOns := make(gate.Room, maxSignOns) // which may wait for a search of history, and must not keep a caller's act waiting
	return map[string]route{
		"/v1/latest":               {http.MethodGet: s.latest},
		"/v1/messages":             {http.MethodPost: s.send, http.MethodGet: s.history},
		"/v1/inbox":                {http.MethodPost: forOwnUser(s.take)},
		"/v1/inbox/resume":         {http.MethodPost: forOwnUser(s.resume)},
		"/v1/calls":                {http.MethodGet: s.changes, http.MethodPost: s.makeCall},
		"/v1/calls/{id}/acts":      {http.MethodPost: s.withinOwn(acts, s.act)},
		"/v1/calls/{id}":           {http.MethodGet: s.call},
		"/v1/exercise":             {http.MethodGet: s.within(endings, s.previewEnding)},
		"/v1/exercise/start":       {http.MethodPost: s.within(endings, s.startExercise)},
		"/v1/exercise/end":         {http.MethodPost: s.within(endings, s.endExercise)},
		"/v1/exercise/undo":        {http.MethodPost: s.within(endings, s.undoEnding)},
		"/v1/notices":              {http.MethodGet: s.notices, http.MethodPost: s.within(orders, order(s.writer.SendNotice))},
		"/v1/notices/update":       {http.MethodPost: s.within(orders, order(s.writer.UpdateNotice))},
		"/v1/notices/withdraw":     {http.MethodPost: s.within(orders, order(s.writer.WithdrawNotice))},
		"/v1/notices/parts":        {http.MethodPost: s.within(orders, s.sendParts)},
		"/v1/notices/answers":      {http.MethodPost: s.answerQuestion},
		"/v1/desk":                 {http.MethodGet: s.desk},
		"/v1/pins":                 {http.MethodGet: s.pins},
		"/v1/report":               {http.MethodGet: s.report},
		"/v1/position":             {http.MethodGet: s.position},
		"/v1/station":              {http.MethodGet: s.ownStation, http.MethodPut: s.within(settings, s.forOffice(s.setStation)), http.MethodDelete: s.within(settings, s.forOffice(s.setStation))},
		"/v1/station/occupancy":    {http.MethodGet: s.occupancy, http.MethodPut: s.within(settings, s.forOffice(s.occupancy))},
		"/v1/threads":              {http.MethodGet: s.threads},
		"/v1/threads/{id}":         {http.MethodGet: s.thread, http.MethodPost: s.withinOwn(sayings, s.say)},
		"/v1/threads/{id}/read":    {http.MethodPost: s.withinOwn(sayings, s.markRead)},
		"/v1/log":                  {http.MethodGet: s.log},
		"/v1/stations":             {http.MethodGet: s.stations},
		"/v1/stations/{id}":        {http.MethodDelete: s.withinOwn(acts, s.forgetStation)},
		"/v1/crews":                {http.MethodGet: s.crews, http.MethodPost: s.within(signOns, s.signOn)},
		"/v1/crews/{id}":           {http.MethodDelete: s.withinOwn(acts, s.forgetCrew)},
		"/v1/enrolment":            {http.MethodGet: s.enrolment},
		"/v1/roster":               {http.MethodGet: s.roster, http.MethodPost: s.within(grants, s.enrol)},
		"/v1/roster/{code}/revoke": {http.MethodPost: s.within(grants, s.revoke)},
		"/v1/jobs":                 {http.MethodGet: s.jobs},
		"/v1/safe":                 {http.MethodGet: s.withinOwn(s.pages, s.people), http.MethodPost: s.checkIn},
		"/v1/safe/{id}/withdraw":   {http.MethodPost: s.withinOwn(acts, s.withdrawCheckIn)},
		"/v1/trust":                {http.MethodGet: s.trust},
		"/v1/status":               {http.MethodGet: s.status},
		"/metrics":                 {http.MethodGet: s.metrics},
		"/openapi.yaml":            {http.MethodGet: serveOpenAPI},
	}
}

// inRun refuses a request that is meant for an earlier run, whose cursors may be those of another history.
func inRun(run string, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set(schema.RunHeader, run); cmp.Or(r.Header.Get(schema.RunHeader), run) != run {
			drain(r)
			refuse(w, schema.FromError(fmt.Errorf("%w, and has started again", floodlight.ErrClosed)))
			return
		}
		next.ServeHTTP(w, r)
	}
}

// route holds one path's handlers by method. A handler returns an error only if it has written nothing.
type route map[string]handler

type handler = func(http.ResponseWriter, *http.Request) error

func (rt route) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	handle, ok := rt[r.Method]
	if !ok {
		allowed := strings.Join(slices.Sorted(maps.Keys(rt)), ", ")
		w.Header().Set("Allow", allowed)
		refuse(w, problem(http.StatusMethodNotAllowed, "bad_method", "%s takes %s, not %.20s", r.URL.Path, allowed, r.Method))
		return
	}
	if err := handle(w, r); err != nil {
		// The node is stopping, or nobody is left to read this. Any other failure may have left a message saved.
		if ended := r.Context().Err(); ended != nil && errors.Is(err, ended) {
			err = floodlight.ErrClosed
		}
		drain(r)
		if p := schema.FromError(err); p.Status >= http.StatusInternalServerError && wantsStream(r) {
			postpone(w, p, "")
		} else {
			refuse(w, p)
		}
	}
}

const drainTime = 2 * time.Second

// drain discards the rest of a refused body, for a moment. Many clients read no answer until they have
// sent it all, and would see only a broken connection. One that asks before it sends is listening.
func drain(r *http.Request) {
	if r.ContentLength == 0 || r.Header.Get("Expect") != "" {
		return
	}
	for end, err := time.Now().Add(drainTime), error(nil); err == nil && time.Now().Before(end); {
		_, err = io.CopyN(io.Discard, r.Body, 64<<10)
	}
}

func (s *server) status(w http.ResponseWriter, _ *http.Request) error {
	doc := schema.FromStatus(s.node.Status(), s.version)
	doc.Folder, doc.End = s.node.Folder(), s.node.Bookmark(doc.End)
	if doc.Gateway = s.gatewayStatus(); s.trustFault != nil {
		if err := s.trustFault(); err != nil {
			doc.TrustFault = strings.ToValidUTF8(err.Error(), "?")
		}
	}
	return answer(w, http.StatusOK, doc)
}

func serveOpenAPI(w http.ResponseWriter, _ *http.Request) error {
	write(w, http.StatusOK, "application/yaml", openAPI)
	return nil
}
