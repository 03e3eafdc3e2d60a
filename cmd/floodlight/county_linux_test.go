//go:build full

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/support/browsertest"
)

// county types the commands of docs/county/setup.md, each on the laptops that its block names.
type county struct {
	t       *testing.T
	steps   []string
	laptops []*laptop
	nodes   map[*laptop]*process
	start   string // the line that starts a node
}

// follow returns the step's text, and what its commands printed.
func (c *county) follow(title string) (text, printed string) {
	c.t.Helper()
	if text, c.steps = c.steps[0], c.steps[1:]; !strings.HasPrefix(text, title+"\n") {
		c.t.Fatalf("the next step is %.40q, want %q", text, title)
	}
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)\n(.*?)```").FindAllStringSubmatch(text, -1) {
		typed := false
		for _, l := range c.laptops {
			if block[1] != "# on every laptop" && !strings.Contains(block[1], "the "+l.name) {
				continue
			}
			for line := range strings.Lines(block[2]) {
				if typed = true; strings.HasPrefix(line, "floodlight node") {
					c.start, c.nodes[l] = line, l.starts(line)
				} else {
					printed += l.types(line)
				}
			}
		}
		if !typed {
			c.t.Fatalf("no laptop is meant by %q", block[1])
		}
	}
	return text, printed
}

func TestCountyFollowsItsPage(t *testing.T) {
	n := joinNetwork(t)
	if n == nil {
		return
	}
	page, err := os.ReadFile("../../docs/county/setup.md")
	check(t, err)
	desk, spare, school, church := n.laptop("desk"), n.laptop("spare"), n.laptop("school"), n.laptop("church")
	c := &county{t: t, steps: strings.Split(string(page), "\n## ")[1:], laptops: []*laptop{desk, spare, school, church}, nodes: map[*laptop]*process{}}
	const metrics = "curl --silent --noproxy '*' 127.0.0.1:7911/metrics"
	everywhere := func(line, pattern string) {
		t.Helper()
		for l := range c.nodes {
			l.awaits(line, pattern)
		}
	}

	ground, err := os.ReadFile("../../internal/web/basemap/testdata/valley.pmtiles")
	check(t, err)
	check(t, os.WriteFile(filepath.Join(n.stick, "county.pmtiles"), ground, 0o600))
	c.follow("1. Start the nodes")
	everywhere("floodlight status", "up to date")

	c.follow("2. Trust the desks, and enrol the shelters")
	everywhere(metrics, "floodlight_trusted_keys 2\n")
	everywhere("floodlight enrol list", "(?s)Fairview Church.*Lincoln School")

	text, _ := c.follow("3. Print the sheets")
	sheets := regexp.MustCompile(`http://[^>]+`).FindAllString(text, -1)
	ann, bob := scan(t, school.linkOn(sheets[0])), scan(t, church.linkOn(sheets[0]))
	crew, staff := scan(t, school.linkOn(sheets[1])), scan(t, spare.linkOn(sheets[2]))

	c.follow("4. Start an exercise")
	ann.See("#notices", "EXERCISE")
	bob.See("#notices", "County EOC")
	callForHelp(ann, "Practice at the school")
	callForHelp(bob, "Practice at the church")
	answerCall(crew, browsertest.Eval[string](bob, `document.querySelector("#own strong.code").textContent`))
	crew.See("body", "Practice at the church") // sealed, until a desk has heard who took it
	bob.See("#own", "on the way")
	everywhere(metrics, "(?s)floodlight_open_calls 2\n.*floodlight_untaken_calls 1\n")
	c.follow("5. Run the desk")
	ann.See("#own", "Reached the county desk")
	staff.Click("#calls .feed .row")
	staff.See("#choices [name=close]", "")
	screen := staff.Another(browsertest.Eval[string](staff, `document.querySelector("#to-desk:not([hidden])").href`), browsertest.Desktop)
	screen.See("#rows", "Practice at the school")
	screen.See("#panels [name=stations]", "4")
	screen.See("#map .credit", "A made-up valley")

	talkAsTheGuideSays(t, school, desk)

	c.follow("6. Hand over")
	if list, err := os.ReadFile(filepath.Join(n.stick, "calls.csv")); err != nil || len(regexp.MustCompile(".*Practice at.*").FindAll(list, -1)) != 2 {
		t.Errorf("the desk's list is %s (%v)", list, err)
	}
	desk.types("grep -q 'Fairview Church' shift.html")

	spare.awaits("floodlight notice list", "EXERCISE")
	c.nodes[desk].kill()
	delete(c.nodes, desk)
	if _, printed := c.follow("7. End it from the spare"); !strings.Contains(printed, "Practice at the school") {
		t.Errorf("the preview lacks a call:\n%s", printed)
	}
	ann.See("#own", "County EOC")
	c.nodes[desk] = desk.starts(c.start)
	everywhere(metrics, "floodlight_open_calls 0\n")
	everywhere("floodlight notice list", "withdrawn")
	spare.types("floodlight exercise undo")
	everywhere(metrics, "floodlight_open_calls 2\n")
	if len(c.steps) > 0 {
		t.Errorf("nobody has followed %.40q", c.steps)
	}
}

// talkAsTheGuideSays types the commands of docs/county/stations.md.
func talkAsTheGuideSays(t *testing.T, school, desk *laptop) {
	page, err := os.ReadFile("../../docs/county/stations.md")
	check(t, err)
	at := school
	for line := range strings.Lines(regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(string(page))[1]) {
		if strings.Contains(line, "# at a desk") {
			at = desk
			desk.awaits("floodlight thread list", "(?s)Lincoln School.*1 unread.*40 cots")
		}
		at.types(line)
	}
	desk.types("grep -q 'Spring flood' ics309.html && grep -q 'Cots leave' ics309.html")
	school.awaits("floodlight thread read", `(?s)Lincoln School \(read .*40 cots.*County EOC \(Courthouse\).*Cots leave`)
	desk.awaits("floodlight thread log", "Cots leave at 16:00\n +Receipt: read")
	desk.awaits("floodlight station links", "Courthouse hears: .*(Annex|Lincoln School|Fairview Church)")
}
