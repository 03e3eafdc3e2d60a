package capxml

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// end answers the question about the notice that has some words.
func (d *desk) end(words string) {
	d.t.Helper()
	all, err := d.list()
	d.must(err)
	for _, n := range all {
		if n.Question != nil && strings.Contains(n.Text, words) {
			d.must(d.Say(n.End(time.Now())...))
			return
		}
	}
	d.t.Fatalf("nothing is asked about %s: %q", words, d.standing())
}

func TestDesksThatEachEndTheOthersChoiceAreAskedAgain(t *testing.T) {
	d := newDesk(t)
	d.read(first, update(10, "Birch", 0), update(20, "Cedar", 0))
	asked := d.standing()
	disagree := func() {
		spare := newDesk(t, d.log...)
		spare.key = 2
		d.end("Birch")
		spare.end("Cedar")
		d = newDesk(t, slices.Concat(spare.log, d.log)...)
	}
	disagree()
	d.expect(asked...)

	for _, c := range [][2]string{{"Birch", "Cedar"}, {"Cedar", "Birch"}} {
		settled := newDesk(t, d.log...)
		if settled.end(c[0]); len(settled.texts()) != 1 || !strings.Contains(settled.texts()[0], c[1]) {
			t.Errorf("once %s is ended, in force are %q", c[0], settled.standing())
		}
		settled.read(cancel(30, "Birch; Cedar", 10, 20))
		settled.expect()
	}
	if disagree(); len(d.texts()) != 1 {
		t.Errorf("after they have disagreed again, in force are %q", d.standing())
	}
}
