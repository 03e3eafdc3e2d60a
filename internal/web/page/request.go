package page

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api"
)

const (
	// pageSize is how many calls, and how many status messages, are on the screen at once.
	pageSize = 20
	// mostShown is how many calls a page can watch, with the one that is open.
	mostShown      = 201
	mostHidden     = 50
	mostStopped    = 10
	maxSearchBytes = 400
)

// request is who is looking, and at what.
type request struct {
	shared *sharedLists // or nil for a list of its own
	county index.County
	role   api.Role
	device string // as the browser knows it. A guest's is a secret, which goes back to her alone.
	// devices are the values of call.Body.Device that the reader sends under.
	devices []string
	// helpers leaves out the node's own, whose claims no browser can take back.
	helpers []string
	// callers also has the one under which a guest has called as the desk, and pass is the desk's proof of that.
	callers  []string
	pass     string
	here     *call.Position
	calls    index.Query
	shown    []floodlight.ID // calls that are wanted in full, wherever they are in the list
	checkIns []floodlight.ID // the reader's own
	stopped  []string        // the names of check-ins that the reader may have made

	noLists       bool   // the desk's screen has its own
	noticesDigest string // of those that the page has
	statusAsOf    floodlight.Cursor
	heardSince    *floodlight.Cursor // a bookmark, or End for a screen that has none yet
	skipStatus    int
}

// seesAll reports whether the reader may read other people's calls and messages.
func (req request) seesAll() bool { return req.role <= api.Crew }

func parseRequest(r *http.Request) (req request, err error) {
	query := r.URL.Query()
	req.noticesDigest, req.noLists = query.Get("notices"), query.Get("lists") == "none"
	if req.role, req.device = api.RoleOf(r), query.Get("device"); req.device != "" {
		who := api.SpeakerOf(r, req.device)
		req.devices, req.helpers, req.callers, req.pass = who.Devices, who.Devices, who.All(), api.IssuePass(r, req.device)
	}
	// What the node's programs send has no device. It belongs to the node's own screen, not to the phones around it.
	if api.FromOwnMachine(r) {
		req.devices, req.callers = append(req.devices, ""), append(req.callers, "")
	}
	if req.calls, req.here, err = parseList(query); err != nil {
		return req, err
	}
	if req.statusAsOf, req.skipStatus, err = parsePage(query, "status"); err != nil {
		return req, err
	}
	if query.Has("heard_since") {
		since, err := strconv.ParseUint(cmp.Or(query.Get("heard_since"), fmt.Sprint(uint64(floodlight.End))), 10, 64)
		if err != nil {
			return req, errors.New("heard_since is a cursor")
		}
		req.heardSince = new(floodlight.Cursor(since))
	}
	if req.shown, err = parseIDs(query, "shown"); err != nil {
		return req, err
	}
	if req.stopped = query["own_check_in"]; len(req.stopped) > mostStopped {
		return req, fmt.Errorf("own_check_in names at most %d", mostStopped)
	}
	req.checkIns, err = parseIDs(query, "check_in")
	return req, err
}

func parseIDs(query url.Values, name string) (ids []floodlight.ID, _ error) {
	if len(query[name]) > mostShown {
		return nil, fmt.Errorf("%s names at most %d", name, mostShown)
	}
	for _, text := range query[name] {
		id, err := floodlight.ParseID(text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func parseList(query url.Values) (q index.Query, here *call.Position, err error) {
	q.Order, q.Most = cmp.Or(index.Order(query.Get("order")), index.ByLatest), pageSize
	q.Search, q.Untaken, q.Hide = query.Get("search"), query.Has("untaken"), query["hide"]
	asOfS, timeErr := strconv.ParseUint(cmp.Or(query.Get("calls_as_of_s"), "0"), 10, 32)
	q.AsOfS = int64(asOfS)
	orders := []index.Order{index.ByLatest, index.ByWait, index.ByClock}
	if query.Has("here") {
		at, ok := call.ParsePosition(query.Get("here"))
		if !ok {
			return q, nil, errors.New("here is a latitude and a longitude in degrees, with a comma between them")
		}
		q.From, here, orders = at, &at, append(orders, index.ByDistance)
	}
	switch {
	case !slices.Contains(orders, q.Order):
		return q, nil, errors.New("order is latest, wait, clock or distance, and distance needs here")
	case len(q.Search) > maxSearchBytes:
		return q, nil, fmt.Errorf("search has at most %d bytes", maxSearchBytes)
	case len(q.Hide) > mostHidden:
		return q, nil, fmt.Errorf("hide names at most %d senders", mostHidden)
	case timeErr != nil:
		return q, nil, errors.New("calls_as_of_s is a time in Unix seconds")
	}
	q.AsOf, q.Skip, err = parsePage(query, "calls")
	return q, here, err
}

func parsePage(query url.Values, list string) (asOf floodlight.Cursor, skip int, err error) {
	cursor, asOfErr := strconv.ParseUint(cmp.Or(query.Get(list+"_as_of"), "0"), 10, 64)
	count, skipErr := strconv.ParseUint(cmp.Or(query.Get("skip_"+list), "0"), 10, 30)
	if asOfErr != nil || skipErr != nil {
		return 0, 0, fmt.Errorf("%s_as_of is a cursor, and skip_%[1]s a whole number from 0 to 2^30", list)
	}
	return floodlight.Cursor(cursor), int(count), nil
}
