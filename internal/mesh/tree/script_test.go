package tree_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/tree"
)

// TestScripts runs the files in testdata. Add -rewrite to replace their expected output.
//
// A script's first block is "start", and the rest are "then". Each has one action a line:
//
//	link a-b-c ...      links each phone to the next
//	cut a-b ...         ends a link
//	die a-b             stops a link, and tells neither end
//	silent a-b          a notices that b has stopped being heard
//	toll a N            a charges its children N hops more
//	run 2s
//
// The output gives each phone's parent, and then its other eager links. Every lot falls to the earlier letter.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var m *mesh
		datadriven.RunTest(t, path, func(t *testing.T, block *datadriven.TestData) string {
			if block.Cmd == "start" {
				var phones int
				block.ScanArgs(t, "phones", &phones)
				m = newMesh(t, phones, 0)
				for i, p := range m.phones {
					p.Tree = tree.New(0, link.ID(i+1), slots, rand.New(byAlphabet{m, i}))
				}
			}
			for line := range strings.Lines(block.Input) {
				m.perform(strings.Fields(line))
			}
			return m.String()
		})
	})
}

// byAlphabet is a phone's chance, set by hand. It moves with the time, so that a new label is not an old one.
type byAlphabet struct {
	*mesh
	phone int
}

func (a byAlphabet) Uint64() uint64 {
	return uint64(255-a.phone)<<56 | uint64(a.now/step)<<32 | 0x9e3779b9
}

// meshLedByFirst draws labels until the first phone has the greatest.
func meshLedByFirst(t *testing.T, phones int) *mesh {
	for seed := uint64(0); ; seed++ {
		m := newMesh(t, phones, seed)
		if !slices.ContainsFunc(m.phones, func(p *phone) bool { return m.label(p) > m.label(m.phones[0]) }) {
			return m
		}
	}
}

func (m *mesh) perform(words []string) {
	var err error
	switch words[0] {
	case "run":
		var period time.Duration
		period, err = time.ParseDuration(words[1])
		m.run(period)
	case "toll":
		var hops uint32
		_, err = fmt.Sscan(words[2], &hops)
		m.phones[words[1][0]-'a'].SetLoad(m.now, tree.Load{Toll: hops * tree.Hop})
	default:
		for _, chain := range words[1:] {
			for i := 2; i < len(chain); i += 2 {
				m.performOn(words[0], int(chain[i-2]-'a'), int(chain[i]-'a'))
			}
		}
	}
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *mesh) performOn(action string, a, b int) {
	switch e := m.end(a, b); action {
	case "link":
		m.link(a, b, step)
	case "cut":
		m.lose(e)
		m.lose(e.far)
	case "die":
		e.kill()
	case "silent":
		e.at.Silent(m.now, e.slot, true)
	default:
		m.t.Fatalf("unknown action %q", action)
	}
}

func (p *phone) String() string { return string(rune('a' + p.number)) }

func (m *mesh) String() string {
	var out strings.Builder
	for _, p := range m.phones {
		line, parent := []string{p.String(), "root"}, m.parent(p)
		if p.Orphan() {
			line[1] = "orphan"
		} else if parent != nil {
			line[1] = "-> " + parent.String()
		}
		var others []string
		for s := range p.Eager(tree.Main).All() {
			if far := p.ends[s].far.at; far != parent {
				others = append(others, far.String())
			}
		}
		if slices.Sort(others); len(others) > 0 {
			line = append(line, fmt.Sprint(others))
		}
		out.WriteString(strings.Join(line, " ") + "\n")
	}
	return out.String()
}

// Its first advert on a new link must not carry a rank with which it would take over the valley.
func TestRootThatIsLeftAloneGivesUpItsRank(t *testing.T) {
	m := meshLedByFirst(t, 20)
	for i := range len(m.phones) - 1 {
		m.link(i, i+1, step)
	}
	m.run(10 * time.Second)
	root := m.phones[slices.IndexFunc(m.phones, func(p *phone) bool { return m.parent(p) == nil })]
	before := root.Advert(0).Rank
	for _, e := range root.ends {
		if e != nil {
			m.lose(e)
		}
	}
	if m.run(time.Minute); before < 2 || root.Advert(0).Rank != 0 {
		t.Errorf("the root's rank was %d, and alone it is %d", before, root.Advert(0).Rank)
	}
}

func TestPhoneDoesNotKeepGoingBackToALateParent(t *testing.T) {
	m := meshLedByFirst(t, 5)
	m.link(0, 1, 600*time.Millisecond)
	m.perform([]string{"link", "b-e", "a-c-d-e"})
	m.perform([]string{"toll", "d", "30"})
	m.wantSettled()
}

// Phone d is the cheaper child of whichever of a and b has not yet heard that it has left.
func TestPhoneWithSlowLinksKeepsItsParent(t *testing.T) {
	m := meshLedByFirst(t, 8)
	m.perform([]string{"link", "a-c", "a-g", "b-e", "b-f"})
	m.link(0, 1, 80*time.Millisecond)
	m.link(1, 3, 640*time.Millisecond)
	m.perform([]string{"link", "d-h"})
	m.run(10 * time.Second)
	m.link(0, 3, 640*time.Millisecond)
	m.run(10 * time.Second)
	m.perform([]string{"toll", "b", "5"})
	m.run(time.Second)
	m.perform([]string{"toll", "b", "0"})
	m.wantSettled()
}

func (m *mesh) wantSettled() {
	m.t.Helper()
	m.run(10 * time.Second)
	settled := m.String()
	for range 300 {
		if m.run(step); m.String() != settled {
			m.t.Fatalf("the tree went from\n%vto\n%v", settled, m)
		}
	}
}
