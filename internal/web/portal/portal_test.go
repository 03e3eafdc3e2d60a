package portal

import (
	"html"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/page"
	"floodlight.example/floodlight/meshtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// point is a help point that is also the county's desk.
type point struct {
	t         *testing.T
	url       string
	residents string // their API
	desk      *client.Client
	node      *floodlight.Node
	index     *index.Index
	mesh      *meshtest.Mesh
}

func newPoint(t *testing.T) *point {
	t.Parallel()
	mesh := meshtest.New(t.TempDir())
	t.Cleanup(func() { mesh.Close() })
	node := must(mesh.Add("point"))
	calls := index.New(node, index.Options{})
	trusted := call.Trust{[32]byte(node.Status().Identity): "County EOC"}
	handler := api.New(node, api.Config{Calls: calls, Trust: func() call.Trust { return trusted }, Mounts: map[string]http.Handler{"/": page.New(node, calls)}})
	serve := func(h http.Handler) string {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server.URL
	}
	residents := api.WithRoles(api.Tokens{api.Desk: "the-desk's-own-token"}, handler)
	form := New(Config{
		API: residents, Secret: "secret", Hardware: func(netip.Addr) string { return "" },
		FullPage: func(local netip.Addr) string { return "https://" + local.String() + "/" },
	})
	desk := must(client.New(serve(handler), ""))
	t.Cleanup(desk.Close)
	return &point{t, serve(form.Plain()), serve(residents), desk, node, calls, mesh}
}

func (p *point) makeCountyKey() {
	p.calls() // the index learns whom to trust
	go act.NewWriter(p.node, p.index).KeepKeys(p.t.Context(), func() bool { return true })
	for len(p.index.County().Keys) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// shown is a page, in a browser that keeps nothing.
type shown struct {
	*point
	status int
	html   string
}

func (p *point) read(answer *http.Response, err error) shown {
	defer must(answer, err).Body.Close()
	return shown{p, answer.StatusCode, string(must(io.ReadAll(answer.Body)))}
}

func (p *point) open(path string) shown { return p.read(http.Get(p.url + path)) }

func (s shown) find(pattern string) string {
	s.t.Helper()
	found := regexp.MustCompile(pattern).FindStringSubmatch(s.html)
	if found == nil {
		s.t.Fatalf("no %s in %s", pattern, s.html[strings.Index(s.html, "</style>")+1:])
	}
	return html.UnescapeString(found[len(found)-1])
}

func (s shown) has(text string) { s.t.Helper(); s.find(regexp.QuoteMeta(text)) }

func (s shown) follow(label string) shown {
	return s.open(s.find(`href="([^"]+)"[^>]*>` + regexp.QuoteMeta(label)))
}

// submit takes names and values.
func (s shown) submit(typed ...string) shown {
	fields := url.Values{}
	for _, found := range regexp.MustCompile(`type="hidden" name="(\w+)" value="([^"]*)"`).FindAllStringSubmatch(s.html, -1) {
		fields.Set(found[1], html.UnescapeString(found[2]))
	}
	for i := 0; i < len(typed); i += 2 {
		fields.Set(typed[i], typed[i+1])
	}
	return s.read(http.PostForm(s.url+s.find(`method="post" action="([^"]+)"`), fields))
}

func (s shown) code() string { return s.find(`class="code">([^<]+)`) }

func (p *point) calls() []client.Call {
	return must(p.desk.Calls(p.t.Context(), "", client.Filter{}, 0)).Calls
}

func (p *point) say(code string, intent client.Intent) {
	must(p.desk.Act(p.t.Context(), floodlight.ID(must(p.desk.Call(p.t.Context(), code)).ID), intent, ""))
}

func TestSecondTapSendsNoSecondCallAndNewsJoinsTheFirst(t *testing.T) {
	p := newPoint(t)
	form := p.open("/generate_204")
	typed := []string{"text", "On the <b>roof</b>\r\nof 12 Oak", "name", "Ann", "people", "2", "life", "on"}
	form.submit(typed...)
	home := form.submit(typed...)
	home.has("On the &lt;b&gt;roof&lt;/b&gt;\nof 12 Oak")
	home = home.follow("Add news").submit("text", "The water is rising")
	home.has("The water is rising")
	calls := p.calls()
	if len(calls) != 1 || calls[0].People != 2 || calls[0].Danger != call.Life || len(calls[0].Updates) != 1 {
		t.Errorf("the desk has %+v", calls)
	}
}

// The form takes no position, so her words stay open.
func TestHerNameIsSealedAndSheReadsHerCallAndItsAnswer(t *testing.T) {
	p := newPoint(t)
	p.makeCountyKey()
	p.open(Path+"/safe").submit("name", "Ann Lee")
	home := p.open("/").submit("text", "I need insulin", "name", "Ann Lee")
	if found := must(p.desk.People(t.Context(), "Ann Lee")).People; len(found) != 1 || !found[0].CalledSince {
		t.Errorf("her check-in from another phone has no warning: %+v", found)
	}
	home.has("I need insulin")
	p.say(home.code(), client.Intent{Act: call.Note, Text: "A boat is coming"})
	home = home.follow("Add news").submit("text", "It is in the fridge")
	home.has("It is in the fridge")
	home.has("A boat is coming")
	if c := p.calls()[0]; c.Text != "I need insulin" || c.Name != "Ann Lee" {
		t.Errorf("the desk has %+v", c)
	}
	for _, e := range must(p.node.History(floodlight.Start, floodlight.MaxPage)).Entries {
		if strings.Contains(string(e.Body), "Ann Lee") && !call.Parse(e.Body).Safe {
			t.Errorf("anyone can read %s", e.Body)
		}
	}
}

func TestSheReadsWhyHerCallWasClosedAndCanCallAgain(t *testing.T) {
	p := newPoint(t)
	home := p.open(Path).submit("text", "Trapped")
	news := home.follow("Add news")
	p.say(home.code(), client.Intent{Act: call.Close, Text: "Walk to the school"})
	later := p.open(Path + "?pass=" + strings.ToLower(home.find(`id="pass">([^<]+)`)))
	later.has("Closed by County EOC")
	later.has("Walk to the school")
	later.has("Send SOS")
	news.submit("text", "We cannot walk").has("Nobody is on the way")
	if stranger := p.open(Path); strings.Contains(stranger.html, "Trapped") {
		t.Error("another phone is shown her call")
	}
}

func TestNewsOfACallThatTheNodeHasLostBecomesACall(t *testing.T) {
	p := newPoint(t)
	p.open(Path+"/sos?call="+strings.Repeat("ab", 16)).submit("text", "Still here").has("Still here")
	if calls := p.calls(); len(calls) != 1 {
		t.Errorf("the desk has %+v", calls)
	}
}

func TestWhatIsOverheardCannotEndHerCall(t *testing.T) {
	p := newPoint(t)
	home := p.open(Path).submit("text", "Trapped")
	id, pass := home.find(`call=(\w+)`), home.find(`id="pass">([^<]+)`)
	home.follow("Add news").submit("act", "cancel")
	for _, device := range []string{pass, strings.ReplaceAll(pass, "-", "")} {
		p.read(http.Post(p.residents+"/v1/calls/"+id+"/acts", "application/json", strings.NewReader(`{"act": "cancel", "device": "`+device+`"}`)))
	}
	if state := p.calls()[0].State; state != call.StateOpen {
		t.Errorf("her call is %s", state)
	}
}

func TestNoTokenHasPowerInTheClear(t *testing.T) {
	p := newPoint(t)
	p.open(Path).submit("text", "Trapped")
	for _, path := range []string{"/v1/calls", "/page/board", "/sheet/desk", Path, Path + "/../v1/calls"} {
		if got := p.open(path + "?token=the-desk's-own-token"); strings.Contains(got.html, "Trapped") || !strings.Contains(got.html, "Send SOS") {
			t.Errorf("%s gave %d: %s", path, got.status, got.html)
		}
	}
}

func TestRefusalKeepsHerWordsAndRationsHold(t *testing.T) {
	p := newPoint(t)
	long := strings.Repeat("water ", 500)
	refused := p.open(Path+"?lang=es").submit("text", long, "name", "Ana")
	refused.has(spanish.TooLong)
	refused.has(strings.TrimSpace(long))
	refused.has(`value="Ana"`)
	refused.submit("text", "agua", "people", "dos").has("agua\nPersonas: dos")
	p.open(Path).submit("text", strings.Repeat("x", maxFormBytes)).has(english.TooLong)

	for sent := 0; p.open(Path).submit("text", "Again").status == http.StatusOK; sent++ {
		if sent > 5000 {
			t.Fatal("one address may call without end")
		}
	}
}

func TestSheChecksInAndSeesTheOrders(t *testing.T) {
	p := newPoint(t)
	ctx := t.Context()
	must(p.desk.SendNotice(ctx, client.Order{Topic: "levee", Text: "Leave the lower town"}))
	home := p.open(Path)
	home.has("Leave the lower town")
	home.follow("I am safe").submit().has(english.NeedsName)
	home.follow("I am safe").submit("name", "Ann Lee").has("You are listed as safe: Ann Lee")
	if people := must(p.desk.People(ctx, "Ann Lee")); len(people.People) != 1 {
		t.Errorf("a relative finds %+v", people)
	}

	exercise := must(p.desk.StartExercise(ctx, "Practice now", time.Now().Add(time.Hour)))
	home = p.open(Path).submit("text", "Only practice", "exercise", exercise.ID)
	home.has("(Practice)")
	home.submit("text", "This one is real")
	if calls := p.calls(); len(calls) != 2 || (calls[0].Exercise == "") == (calls[1].Exercise == "") {
		t.Errorf("the desk has %+v", calls)
	}
}

func TestBothLanguagesHaveEveryWord(t *testing.T) {
	en, es := reflect.ValueOf(english), reflect.ValueOf(spanish)
	for i := range en.NumField() {
		a, b := en.Field(i).String(), es.Field(i).String()
		if a == "" || b == "" || a == b || strings.Count(a, "%") != strings.Count(b, "%") {
			t.Errorf("%s is %q and %q", en.Type().Field(i).Name, a, b)
		}
	}
}

func TestFormFromBeforeHerCallAddsToIt(t *testing.T) {
	p := newPoint(t)
	form := p.open(Path)
	form.follow("I am safe").submit("name", "Ann Lee")
	form.submit("text", "Trapped", "name", "An")
	home := form.submit("text", "Trapped upstairs", "name", "Ann", "people", "3")
	home.has("Trapped upstairs\nPeople: 3\nName: Ann")
	if calls := p.calls(); len(calls) != 1 || strings.Contains(home.html, "listed as safe") {
		t.Errorf("the desk has %+v, and her page is %s", calls, home.html)
	}
}

func TestANameThatAFormAddsToHerCallIsSealed(t *testing.T) {
	p := newPoint(t)
	p.makeCountyKey()
	form := p.open(Path)
	form.submit("text", "Trapped")
	form.submit("text", "Trapped upstairs", "name", "Ann Lee").has("Name: Ann Lee")
	if calls := p.calls(); len(calls) != 1 || !strings.Contains(calls[0].Updates[0].Text, "Ann Lee") {
		t.Errorf("the desk has %+v", calls)
	}
	for _, e := range must(p.node.History(floodlight.Start, floodlight.MaxPage)).Entries {
		if strings.Contains(string(e.Body), "Ann Lee") {
			t.Errorf("anyone can read %s", e.Body)
		}
	}
}

func TestMistypedPassIsNotFoundAndReplacesNothing(t *testing.T) {
	p := newPoint(t)
	pass := p.open(Path).submit("text", "Trapped").find(`id="pass">([^<]+)`)
	browser := http.Client{Jar: must(cookiejar.New(nil))}
	p.read(browser.Get(p.url + Path + "?find=yes&pass=" + pass)).has("Trapped")
	p.read(browser.Get(p.url + Path + "?find=yes&pass=AAAAA-AAAAA")).has(english.NotFound)
	p.read(browser.Get(p.url + Path)).has("Trapped")
}

func TestOnlyAnEnrolledCrewHasATick(t *testing.T) {
	t.Parallel()
	for role, want := range map[call.Role]string{
		call.RoleCrew:      `✔ County EOC:</b> <bdi>Boat 3`,
		call.RoleNeighbour: `A neighbour “<bdi>Boat 7`,
		call.RoleRevoked:   english.Revoked,
	} {
		answer := post{Act: call.OnMyWay, Name: "Boat 7", Standing: call.Standing{Role: role, As: "Boat 3", By: "County EOC"}}
		v := &visit{Say: &english, pass: "AAAAAAAAAA", Board: board{Calls: []shownCall{{State: call.StateOpen, Replies: []post{answer}}}}}
		var page strings.Builder
		must(0, pages.ExecuteTemplate(&page, "calls", v))
		if got := page.String(); !strings.Contains(got, want) || strings.Contains(got, "County EOC") != (role == call.RoleCrew) {
			t.Errorf("the answer of a %s is shown as %s", role, got)
		}
	}
}
