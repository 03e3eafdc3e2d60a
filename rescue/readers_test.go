package rescue_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/call/calltest"
	"floodlight.example/floodlight/internal/dispatch/export"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/trust"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/page"
	"floodlight.example/floodlight/mobile"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
	"floodlight.example/floodlight/rescue"
)

var histories = flag.Uint64("histories", 3, "how many to play against the model")

// phone is a real node, with each way to read its calls.
type phone struct {
	*rescue.Node
	dir     string
	limit   int64
	backups []string
	wrongBy atomic.Int64
	index   *index.Index
	api     http.Handler

	// A follower of the feed outlasts the node's restores.
	cursor   string
	followed schema.Call
}

func (p *phone) now() time.Time { return time.Now().Add(time.Duration(p.wrongBy.Load())) }

func (p *phone) ask(method, path string, doc, answer any) error {
	var body []byte
	if doc != nil {
		body = must(json.Marshal(doc))
	}
	got, request := httptest.NewRecorder(), httptest.NewRequest(method, "http://localhost"+path, bytes.NewReader(body))
	request.RemoteAddr = "127.0.0.1:1"
	if p.api.ServeHTTP(got, request); got.Code >= http.StatusBadRequest {
		refusal := new(schema.Problem)
		return errors.Join(json.UnmarshalRead(got.Body, refusal), refusal)
	}
	return json.UnmarshalRead(got.Body, answer)
}

func (p *phone) feed(_ context.Context, cursor string, _ time.Duration) (calls schema.Calls, err error) {
	err = p.ask(http.MethodGet, "/v1/calls?cursor="+url.QueryEscape(cursor), nil, &calls)
	return calls, err
}

// valley has its phones meet in pairs. A message is lost if its phone is restored before it meets another.
type valley struct {
	*rand.Rand
	t      *testing.T
	air    inproc.Air
	phones [calltest.Nodes]*phone
	id     floodlight.ID
	county calltest.County
	grants []floodlight.ID
}

func (v *valley) check(err error) {
	if v.t.Helper(); err != nil {
		v.t.Fatal(err)
	}
}

func (v *valley) start(i int) {
	p := v.phones[i]
	own := v.air.NewRadio(inproc.DefaultLimits(radio.Addr(1 + i)))
	p.Node = must(rescue.Open(floodlight.Config{Dir: p.dir, Clock: p.now, MaxBytes: p.limit, Radio: own}))
	p.index = index.New(p.Node.Node, index.Options{Now: p.now})
	p.api = api.New(p.Node.Node, api.Config{
		Calls: p.index, Trust: func() call.Trust { return must(trust.Load(p.dir)) },
		Mounts: map[string]http.Handler{"/": page.New(p.Node, p.index)},
	})
}

func (v *valley) trustDesks(p *phone) {
	for _, desk := range v.phones[calltest.Desk:] {
		v.check(p.Trust(desk.Status().Identity, "County EOC"))
	}
}

// enrolCrews has every phone hear of that before the play, whose model knows only the messages about its calls.
func (v *valley) enrolCrews() {
	for i, p := range v.phones[:calltest.Desk] {
		v.check(v.phones[calltest.Desk].Enrol(v.t.Context(), rescue.Grant{Code: p.Code(), Name: fmt.Sprint("Boat ", i)}))
	}
	v.HearAll(calltest.Desk)
	v.grants = v.held(calltest.Desk)
}

func (v *valley) stop(i int) {
	v.phones[i].index.Close()
	v.check(v.phones[i].Close())
}

func (v *valley) copyOf(dir string) string {
	to := v.t.TempDir()
	v.check(os.CopyFS(to, os.DirFS(dir)))
	return to
}

func (v *valley) snapshot(i int) string {
	synctest.Wait()
	return v.copyOf(v.phones[i].dir)
}

func (v *valley) BackUp(i int) { v.phones[i].backups = append(v.phones[i].backups, v.snapshot(i)) }

func (v *valley) Restore(i int) {
	p := v.phones[i]
	v.stop(i)
	v.check(errors.Join(os.RemoveAll(p.dir), os.CopyFS(p.dir, os.DirFS(p.backups[v.IntN(len(p.backups))]))))
	v.start(i)
}

func (v *valley) Do(i int, in call.Intent, clock time.Duration) (floodlight.ID, error) {
	p := v.phones[i]
	p.wrongBy.Store(int64(clock))
	defer p.wrongBy.Store(0)
	switch {
	case in.Act == "":
		v.id = must(p.CallForHelp(v.t.Context(), in, ""))
		return v.id, nil
	case v.IntN(4) == 0:
		return p.Act(v.t.Context(), v.id, in, "")
	}
	var saved schema.Acted
	err := p.ask(http.MethodPost, fmt.Sprintf("/v1/calls/%s/acts", v.id), in, &saved)
	return floodlight.ID(saved.ID), err
}

func (v *valley) held(i int) (ids []floodlight.ID) {
	for _, e := range must(v.phones[i].History(floodlight.Start, 0)).Entries {
		if !slices.Contains(v.grants, e.ID) {
			ids = append(ids, e.ID)
		}
	}
	slices.SortFunc(ids, func(a, b floodlight.ID) int { return bytes.Compare(a[:], b[:]) })
	return ids
}

func (v *valley) meet(a, b int) {
	v.air.SetRange(radio.Addr(1+a), radio.Addr(1+b), a != b)
	for began := time.Now(); !slices.Equal(v.held(a), v.held(b)); time.Sleep(time.Second) {
		if time.Since(began) > 10*time.Minute {
			v.t.Fatalf("nodes %d and %d never agree", a, b)
		}
	}
	v.air.SetRange(radio.Addr(1+a), radio.Addr(1+b), false)
}

func (v *valley) Hear(i int) { v.meet(i, (i+1+v.IntN(calltest.Nodes-1))%calltest.Nodes) }

func (v *valley) HearAll(i int) {
	for _, other := range v.Perm(calltest.Nodes) {
		v.meet(i, other)
	}
}

// A wrong clock may make a claim lapse, which the model leaves out.
func shownBy(c schema.Call) calltest.Shown {
	shown := calltest.Shown{State: c.State, Coming: c.Coming + c.Lapsed}
	for _, d := range append(c.Rivals, schema.Rival{At: c.At, People: c.People}) {
		shown.Add(cmp.Or(d.At, new(call.Position)).Lon, d.People)
	}
	return shown
}

func (v *valley) Look(i int) ([]floodlight.ID, string, map[string]calltest.Shown) {
	p := v.phones[i]
	if v.county.Crews != nil {
		return v.lookAsADesk(i)
	}
	onPage := v.onPage(p)
	return v.held(i), onPage.Version, map[string]calltest.Shown{
		"the page":    shownBy(onPage),
		"the feed":    shownBy(v.inFeed(p)),
		"the export":  shownBy(v.inExport(p)),
		"the library": shownBy(must(p.Call(v.t.Context(), v.id))),
		"mobile":      v.inApp(i),
	}
}

func (v *valley) onPage(p *phone) schema.Call {
	type row struct {
		State   call.State     `json:"state"`
		Coming  int            `json:"coming"`
		Lapsed  int            `json:"lapsed_claims"`
		At      *call.Position `json:"at"`
		People  int            `json:"people"`
		Rivals  []schema.Rival `json:"rivals"`
		Version string         `json:"version"`
	}
	var all, untaken struct {
		Open  int   `json:"open"`
		Calls []row `json:"calls"`
	}
	v.check(errors.Join(p.ask(http.MethodGet, "/page/board", nil, &all), p.ask(http.MethodGet, "/page/board?untaken", nil, &untaken)))
	c := all.Calls[0]
	if open := c.State == call.StateOpen; open != (all.Open == 1) || (open && c.Coming == 0) != (len(untaken.Calls) == 1) {
		v.t.Fatalf("the call is %+v, and the lists have %d open and %d not taken", c, all.Open, len(untaken.Calls))
	}
	return schema.Call{
		Post: schema.Post{At: c.At, People: c.People}, State: c.State, Coming: c.Coming, Lapsed: c.Lapsed, Rivals: c.Rivals, Version: c.Version,
	}
}

func (v *valley) inFeed(p *phone) schema.Call {
	changes := must(p.feed(v.t.Context(), p.cursor, 0))
	if p.cursor = changes.Next; changes.Restarted {
		p.followed = schema.Call{}
	}
	for _, c := range changes.Calls {
		if floodlight.ID(c.ID) == v.id {
			p.followed = c
		}
	}
	return p.followed
}

func (v *valley) inExport(p *phone) (c schema.Call) {
	var file bytes.Buffer
	x := export.Export{Feed: p.feed, Out: export.JSON(&file), Note: v.t.Error}
	if p.limit != 0 { // it says that older messages are left out
		x.Note = func(...any) {}
	}
	v.check(errors.Join(x.All(v.t.Context()), x.Out.Close(), json.UnmarshalRead(&file, &c)))
	return c
}

func (v *valley) inApp(i int) calltest.Shown {
	app := must(mobile.Open(mobile.NewConfig(v.snapshot(i))))
	defer app.Close()
	c := must(app.Calls(mobile.NewQuery(1))).Get(0)
	shown := calltest.Shown{State: call.State(c.State), Coming: c.OnTheWay + c.Lapsed}
	shown.Add(c.At.Lon, c.People)
	for i := range c.Rivals.Size() {
		rival := c.Rivals.Get(i)
		shown.Add(cmp.Or(rival.At, new(mobile.Position)).Lon, rival.People)
	}
	return shown
}

func TestEveryReaderAgreesWithThePlainModel(t *testing.T) { play(t, *histories, func(*valley) {}) }

func play(t *testing.T, histories uint64, prepare func(*valley)) {
	for seed := range histories {
		synctest.Test(t, func(t *testing.T) {
			defer func() {
				if t.Failed() {
					t.Log("the seed was", seed)
				}
			}()
			v := &valley{Rand: rand.New(rand.NewPCG(seed, 1)), t: t}
			for i := range v.phones {
				v.phones[i] = &phone{dir: t.TempDir(), cursor: "start"}
				v.start(i)
				defer v.stop(i)
			}
			for _, p := range v.phones {
				v.trustDesks(p)
			}
			v.enrolCrews()
			prepare(v)
			if _, err := calltest.Play(v, v.county, v.Rand, 60); err != nil {
				t.Fatal(err)
			}
			if v.county.Crews == nil {
				v.fillADisk()
			}
		})
	}
}
