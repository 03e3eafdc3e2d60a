package capxml

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const (
	allClear  = "<responseType>AllClear</responseType>"
	inSpanish = "<language>es</language>"
)

var (
	begun     = time.Now().UTC().Truncate(time.Minute).Add(-time.Hour)
	laterEnd  = parameterXML("eventEndingTime", when(700))
	continued = parameterXML("VTEC", "/O.CON.KXYZ.FL.W.0007.000000T0000Z-000000T0000Z/")
)

func at(minute int) time.Time { return begun.Add(time.Duration(minute) * time.Minute) }
func when(minute int) string  { return formatTime(at(minute)) }

// An alert's number is ten times the minute when it was sent, and then a digit to tell it from others of that minute.
func references(numbers ...int) (list string) {
	for _, n := range numbers {
		list += fmt.Sprintf("office,w%d,%s ", n, when(n/10))
	}
	return list
}

func alert(number int, kind, blocks string, earlier ...int) string {
	return fmt.Sprintf(`<alert xmlns=%q><identifier>w%d</identifier><sender>office</sender><sent>%s</sent><status>Actual</status>
		<msgType>%s</msgType><scope>Public</scope><references>%s</references>%s</alert>`, namespace, number, when(number/10), kind, references(earlier...), blocks)
}

func block(event, area, more string) string {
	return fmt.Sprintf("<info><event>%s</event><expires>%s</expires>%s<area><areaDesc>%s</areaDesc></area></info>", event, when(600), more, area)
}

// nowhere is a block with no area.
func nowhere(event string) string {
	return fmt.Sprintf("<info><event>%s</event><expires>%s</expires></info>", event, when(600))
}

// places is a block whose areas have the geocodes 0, 1 and so on.
func places(event, more string, names ...string) string {
	for code, name := range names {
		more += fmt.Sprintf("<area><areaDesc>%s</areaDesc><geocode><valueName>SAME</valueName><value>%d</value></geocode></area>", name, code)
	}
	return fmt.Sprintf("<info><event>%s</event><expires>%s</expires>%s</info>", event, when(600), more)
}

func parameterXML(name, value string) string {
	return fmt.Sprintf("<parameter><valueName>%s</valueName><value>%s</value></parameter>", name, value)
}

func bulletin(t rapid.TB, doc, language string) Bulletin {
	t.Helper()
	b, err := ReadBulletin(strings.NewReader(doc), language)
	if err != nil {
		t.Fatalf("%s: %v", doc, err)
	}
	return b
}

// mesh is a history that desks share.
type mesh struct {
	log   history
	has   map[floodlight.ID]bool
	board *notice.Board
}

func newMesh(messages ...floodlight.Message) *mesh {
	m := &mesh{has: map[floodlight.ID]bool{}}
	m.board = notice.NewBoard(&m.log, call.Trust{[32]byte(keyOf(1)): "County", [32]byte(keyOf(2)): "County"})
	for _, message := range messages {
		m.add(message)
	}
	return m
}

func (m *mesh) add(message floodlight.Message) {
	if !m.has[message.ID] {
		m.board.Add(floodlight.Entry{Message: message, At: floodlight.Cursor(len(m.log))}, 0)
		m.log, m.has[message.ID] = append(m.log, message), true
	}
}

// desk is a node of the county's, whose keys are all ones or all twos.
type desk struct {
	*mesh
	t        rapid.TB
	key      byte
	language string
	step     func() error // comes before each look and each message, if it is set
}

func newDesk(t rapid.TB, messages ...floodlight.Message) *desk {
	return &desk{mesh: newMesh(messages...), t: t, key: 1}
}

func keyOf(who byte) []byte { return bytes.Repeat([]byte{who}, 32) }

func (d *desk) next() error {
	if d.step == nil {
		return nil
	}
	return d.step()
}

func (d *desk) Say(bodies ...[]byte) error {
	for _, body := range bodies {
		if err := d.next(); err != nil {
			return err
		} else if len(body) > floodlight.MaxBodyBytes || call.Parse(body).Topic == "" {
			d.t.Errorf("%q is too long, or would be a call for help", body)
		}
		sum := sha256.Sum256(append(keyOf(d.key), body...))
		d.add(floodlight.Message{ID: floodlight.ID(sum[:]), Kind: floodlight.KindSOS, Origin: keyOf(d.key), Sent: time.Now(), Body: body})
	}
	return nil
}

func (d *desk) look(find func() ([]notice.Notice, error)) (all []schema.Notice, err error) {
	if err := d.next(); err != nil {
		return nil, err
	}
	found, err := find()
	for _, n := range found {
		all = append(all, schema.FromNotice(n))
	}
	return all, err
}

func (d *desk) list() ([]notice.Notice, error) {
	list, err := d.board.List(floodlight.Status{}, time.Now())
	return list.First(notice.Most), err
}

func (d *desk) Listed() ([]schema.Notice, error) { return d.look(d.list) }

func (d *desk) On(topics ...string) ([]schema.Notice, error) {
	return d.look(func() ([]notice.Notice, error) {
		return d.board.On(floodlight.Status{}, time.Now(), func(topic string) bool { return slices.Contains(topics, alertOf(topic)) })
	})
}

func (d *desk) Implied() ([]schema.Notice, error) {
	return d.look(func() ([]notice.Notice, error) {
		return d.board.Implied(floodlight.Status{Identity: keyOf(d.key)}, time.Now())
	})
}

func (d *desk) must(err error) {
	if d.t.Helper(); err != nil {
		d.t.Fatal(err)
	}
}

func (d *desk) announce(body call.Body) {
	bodies, err := notice.Bodies(body)
	d.must(errors.Join(err, d.Say(bodies...)))
}

// notices returns those that are listed.
func (d *desk) notices() []schema.Notice {
	all, err := d.Listed()
	d.must(err)
	return all
}

// read returns what was done with the last.
func (d *desk) read(docs ...string) (result Result) {
	for _, doc := range docs {
		var err error
		result, err = bulletin(d.t, doc, d.language).Relay(d, nil, time.Now())
		d.must(err)
	}
	return result
}

var errCut = errors.New("the command was cut off")

// readPart stops after some steps, and reports whether there were no more.
func (d *desk) readPart(doc string, steps int) bool {
	cut := *d
	cut.step = func() error {
		if steps--; steps < 0 {
			return errCut
		}
		return nil
	}
	_, err := bulletin(d.t, doc, d.language).Relay(&cut, nil, time.Now())
	return err == nil
}

// readAtOnce runs a command for each alert, at either desk. The dice say which takes each step.
func (d *desk) readAtOnce(dice *rand.Rand, docs ...string) {
	var commands []func() (struct{}, bool)
	for _, doc := range docs {
		own, b := *d, bulletin(d.t, doc, d.language)
		own.key = byte(1 + dice.IntN(2))
		next, _ := iter.Pull(func(yield func(struct{}) bool) {
			own.step = func() error { yield(struct{}{}); return nil }
			if _, err := b.Relay(&own, nil, time.Now()); err != nil {
				d.t.Error(err)
			}
		})
		commands = append(commands, next)
	}
	for len(commands) > 0 {
		i := dice.IntN(len(commands))
		if _, more := commands[i](); !more {
			commands = slices.Delete(commands, i, i+1)
		}
	}
}

// standing has a line for each notice in force, sorted: its text, each word beside it, and a question mark if the desk is asked.
func (d *desk) standing() (lines []string) {
	for _, n := range d.notices() {
		if !n.InForce(time.Now()) {
			continue
		}
		line := squeeze(n.Text)
		for _, w := range n.Beside {
			line += fmt.Sprintf(" [%s: %s]", w.Why, squeeze(w.Text))
		}
		if n.Question != nil {
			line += " ?"
		}
		lines = append(lines, strings.ReplaceAll(line, "Area: ", ""))
	}
	slices.Sort(lines)
	return lines
}

func (d *desk) expect(want ...string) {
	d.t.Helper()
	if got := d.standing(); !slices.Equal(got, want) {
		d.t.Fatalf("in force are %q, want %q", got, want)
	}
}

// texts returns those of the notices in force, sorted.
func (d *desk) texts() (texts []string) {
	for _, n := range d.notices() {
		if n.InForce(time.Now()) {
			texts = append(texts, n.Text)
		}
	}
	slices.Sort(texts)
	return texts
}

// released is a phone that cannot read records, and goes by withdrawals alone.
func (d *desk) released() *desk {
	return newDesk(d.t, slices.DeleteFunc(slices.Clone(d.log), func(m floodlight.Message) bool { return bytes.Contains(m.Body, []byte(".record-")) })...)
}

// history has each message at its index.
type history []floodlight.Message

func (h *history) History(at floodlight.Cursor, _ int) (floodlight.Page, error) {
	return floodlight.Page{Entries: []floodlight.Entry{{Message: (*h)[at], At: at}}}, nil
}
