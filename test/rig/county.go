//go:build unix

package rig

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/test/record"
)

// county runs an office of two desks, one of which is also a shelter, with a town and two full phones beyond.
func county(m *mesh) {
	const limit, size = 1_000_000, 2048
	m.line(5, 1, 0)
	desk, spare, town, phone, newcomer := m.nodes[0], m.nodes[1], m.nodes[2], m.nodes[3], m.nodes[4]
	phone.quota, newcomer.quota = limit, limit
	spare.flags = append(spare.flags, "--https", "127.0.0.1:0")
	m.expect("withdrawn notices", "calls that were closed", "sends past a ration", "feeds that restarted")
	m.found(desk, spare)
	welcome := m.cut(func(n *node) bool { return n == newcomer })
	m.open()
	residents := spare.admit()
	m.senders.Go(func() { town.chatter(time.Second) })

	// Both desks speak on the same topics, and a stranger does too. The first orders are then left to grow old.
	w := m.writer('n', 0)
	for i := range 40 {
		m.announce(w, fmt.Sprint("old ", i%10))
	}
	flood := func() { town.pour(w, limit/10/size, size, 5, 20*time.Millisecond) }
	for range 20 {
		flood()
	}
	kinds := []func(striker, *node){striker.crash, striker.pause, striker.split, striker.restoreWhole}
	if m.long {
		kinds = append(kinds, striker.crashAlone, striker.terminate, striker.dropIndex, striker.restore, striker.corrupt)
	}
	m.strikeEach([]*node{desk, spare, phone}, kinds, func() {
		flood()
		m.announce(w, fmt.Sprint("new ", w.dice.IntN(5)))
	})
	welcome()
	striker{m.writer('w', 0), time.Second}.wipe(town)
	m.tally()

	// The desk ends the exercise while it is cut off from news and from new calls, and is killed as it does so.
	heal := m.cut(func(n *node) bool { return n == desk })
	for _, r := range residents[:len(residents)/2] {
		spare.deliver(w.say(r, record.Word{Act: "update", Call: r.call}))
	}
	var preview struct{ Seen string }
	desk.call(func(p *process) {
		m.note(desk.ask(p, record.Preview, request{method: http.MethodGet, path: "/v1/exercise?unmarked=true"}, &preview))
	})
	desk.callForHelp(w)
	spare.callForHelp(w)
	desk.orderThroughACrash(record.Ending, "/v1/exercise/end", map[string]string{"seen": preview.Seen, "note": w.line()})
	heal()
	striker{m.writer('w', 1), time.Second}.wipe(town)
	m.tally()

	// The spare undoes that with the desk switched off.
	desk.stop(syscall.SIGKILL)
	spare.orderThroughACrash(record.Undo, "/v1/exercise/undo", map[string]string{"note": w.line()})
	desk.start()
	spare.cancelCalls(w, residents)
}

// announce has one of the first three nodes send or withdraw a notice.
func (m *mesh) announce(w *writer, topic string) {
	m.announced++
	word := record.Word{Act: []string{"notice", "notice", "withdraw"}[w.dice.IntN(3)], Topic: topic, Seq: m.announced}
	m.nodes[w.dice.IntN(3)].deliver(w.say(nil, word))
}

func (n *node) cancelCalls(w *writer, residents []*visitor) {
	for _, r := range residents {
		n.deliver(w.say(r, record.Word{Act: "cancel", Call: r.call}))
	}
}

// found gives the desks their keys, which every node then trusts from its next start.
func (m *mesh) found(desks ...*node) {
	var keys []string
	for _, n := range desks {
		n.start()
		keys = append(keys, n.state.Identity)
		n.stop(syscall.SIGTERM)
	}
	m.office = keys
}

// trustOffice hands the keys to a folder that has none, as its owner would.
func (n *node) trustOffice() {
	if _, err := os.Stat(filepath.Join(n.dir, "trust", "keys.txt")); err == nil {
		return
	}
	for _, key := range n.mesh.office {
		if err := errors.Join(os.MkdirAll(n.dir, 0o700), n.mesh.command(n.program(), "trust", "add", "--data", n.dir, key, "County")); err != nil {
			n.mesh.fail(err)
		}
		n.mesh.note(record.Event{Op: record.Trust, Node: n.index, Origin: short(key)})
	}
}

func (m *mesh) command(program string, args ...string) error {
	cmd := exec.CommandContext(m.ctx, program, args...)
	cmd.Env = []string{}
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, said)
	}
	return nil
}

func (m *mesh) tally() {
	m.level()
	m.readDesks()
	m.note(record.Event{Op: record.Tally})
}

// orderThroughACrash kills the node as soon as a request has begun to save messages, and then repeats the request.
func (n *node) orderThroughACrash(op record.Op, path string, fields map[string]string) {
	body, _ := json.Marshal(fields) // strings always marshal
	var answered atomic.Bool
	order := func(p *process) {
		e := n.ask(p, op, request{method: http.MethodPost, path: path, body: body}, new(struct{}))
		e.Origin, e.Digest = p.origin, digest("sos", []byte(fields["note"]))
		n.mesh.note(e)
		answered.Store(true)
	}
	before := n.ownCount()
	go n.call(order)
	for n.ownCount() == before && !answered.Load() {
		time.Sleep(time.Millisecond)
	}
	n.stop(syscall.SIGKILL)
	n.start()
	n.call(order)
}

func (n *node) ownCount() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.own)
}

// A visitor uses a shelter's address.
type visitor struct {
	role, token string
	device      string // begins with ~, as the hash that takes its place does
	call        string // her own
}

// admit has some residents call, and then every role try what it may and what it may not, until the load stops.
// The tokens are read once, as a sheet is printed once.
func (n *node) admit() (residents []*visitor) {
	w := n.mesh.writer('v', 0)
	for i := range 8 {
		r := &visitor{role: "resident", device: fmt.Sprint("~", i)}
		r.call = n.save(w.say(r, record.Word{}))
		residents = append(residents, r)
	}
	crew, desk := n.holder("crew"), n.holder("desk")
	guests := append([]*visitor{crew}, residents...)
	paths := []string{"/v1/notices", "/v1/calls?cursor=end", "/v1/messages?limit=1", "/v1/status", "/v1/exercise", "/v1/inbox", "/sheet/desk"}
	runaway, other := &visitor{role: "resident", device: record.Runaway}, n.save(n.mesh.writer('v', 1).draft("sos", 100))
	n.mesh.senders.Go(func() {
		for sleep(n.mesh.loading, 100*time.Millisecond) {
			n.try([]*visitor{residents[0], crew, desk}[w.dice.IntN(3)], paths[w.dice.IntN(len(paths))])
			n.send(w.say(runaway, record.Word{}))
			if w.dice.IntN(10) == 0 {
				words := []record.Word{
					{Act: "cancel", Call: other}, {Act: "close", Call: other}, {Act: "on_my_way", Call: other},
					{Act: "notice", Topic: "old 0", Seq: 1e6}, {Act: "withdraw", Topic: "old 1", Seq: 1e6},
				}
				n.send(w.say(guests[w.dice.IntN(len(guests))], words[w.dice.IntN(len(words))]))
			}
		}
	})
	return residents
}

func (n *node) holder(role string) *visitor {
	token, err := os.ReadFile(filepath.Join(n.dir, "https", role+".token"))
	if err != nil {
		n.mesh.fail(err)
	}
	return &visitor{role: role, token: strings.TrimSpace(string(token)), device: "~" + role}
}

func (n *node) try(as *visitor, path string) {
	r := request{method: http.MethodGet, path: path, as: as}
	if path == "/v1/inbox" {
		r.method = http.MethodPost
	}
	n.call(func(p *process) {
		e := n.ask(p, record.Try, r, new(struct{}))
		e.Path = path
		n.mesh.note(e)
	})
}
