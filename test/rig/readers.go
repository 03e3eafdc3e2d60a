//go:build unix

package rig

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/test/record"
)

func (n *node) readStatus(p *process) (record.State, error) {
	var state record.State
	e := n.ask(p, record.Status, request{method: http.MethodGet, path: "/v1/status"}, &state)
	if e.Err != "" {
		n.mesh.note(e)
		return state, errors.New(e.Err)
	}
	e.State = &state
	n.mesh.note(e)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.state = state
	return state, nil
}

// said is the node's latest status.
func (n *node) said() record.State {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.state
}

// shown counts the messages that the viewer has had from this disk.
func (n *node) shown() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.streamed)
}

// watch asks most often while the node is catching up, to see the moment when it stops saying so.
func (n *node) watch() {
	for gap := time.Duration(0); sleep(n.mesh.ctx, gap); {
		n.call(func(p *process) {
			gap = 200 * time.Millisecond
			if state, err := n.readStatus(p); err == nil && state.CatchingUp {
				gap = 20 * time.Millisecond
			}
		})
	}
}

// readPages reads history from a cursor up to another, or to its end if that is empty.
func (n *node) readPages(p *process, from, to string, packed bool) record.Event {
	const limit = 1000
	began := n.mesh.now()
	var messages []record.Message
	givenUp := 0
	for {
		var page struct {
			Messages []entry
			Next     string
			GivenUp  int `json:"given_up"`
		}
		path := fmt.Sprintf("/v1/messages?limit=%d&cursor=%s", limit, from)
		r := request{method: http.MethodGet, path: path}
		var unpacked []entry
		if packed {
			r.unpack = unpackPage(&unpacked)
		}
		e := n.ask(p, record.History, r, &page)
		entries, ended := slices.Concat(unpacked, page.Messages), false
		for _, m := range entries {
			givenUp += m.GivenUp
			if ended = reaches(m.At, to); ended {
				break
			}
			messages = append(messages, m.message())
		}
		if !ended {
			givenUp += page.GivenUp
		}
		if e.Err != "" || ended || len(entries) < limit {
			e.Began, e.Messages, e.GivenUp = began, messages, givenUp
			return e
		}
		from = page.Next
	}
}

func reaches(cursor, bound string) bool {
	at, _ := strconv.ParseUint(cursor, 10, 64) // the verdict finds a bad cursor
	to, err := strconv.ParseUint(bound, 10, 64)
	return err == nil && at >= to
}

// readHistory asks every other node for packed pages. The stream, to which they are compared, is always JSON.
func (n *node) readHistory(p *process) { n.mesh.note(n.readPages(p, "start", "", n.index%2 == 1)) }

// view follows history as a browser does, resuming from the last event's id after a restart. It
// begins again on a folder that was tampered with, where cursors are said to mean nothing.
func (n *node) view() {
	disk, last := 0, ""
	for sleep(n.mesh.ctx, 10*time.Millisecond) {
		n.call(func(p *process) {
			if p.disk != disk {
				disk, last = p.disk, ""
			}
			if !n.blind.Load() {
				last = n.follow(p, last)
			}
		})
	}
}

// witness reads history while the viewer is kept away, so that reach can be judged for what the node then gives up.
func (n *node) witness() {
	for from := "start"; sleep(n.mesh.ctx, 20*time.Millisecond); {
		if !n.blind.Load() {
			continue
		}
		n.call(func(p *process) {
			if e := n.readPages(p, from, "", false); len(e.Messages) > 0 {
				e.Op, from = record.Witness, e.Messages[len(e.Messages)-1].Next
				n.mesh.note(e)
			}
		})
	}
}

func (n *node) follow(p *process, last string) string {
	began := n.mesh.now()
	header := http.Header{"Accept": {"text/event-stream"}}
	if last != "" {
		header.Set("Last-Event-ID", last)
	}
	response, err := n.request(n.mesh.ctx, p, request{method: http.MethodGet, path: "/v1/messages", header: header})
	if err != nil {
		return last
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		n.mesh.note(record.Event{Op: record.Stream, Node: n.index, Code: http.StatusOK, Err: "an EventSource gives up at " + response.Status})
		return last
	}
	event := map[string]string{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if field, value, _ := strings.Cut(lines.Text(), ":"); lines.Text() != "" {
			event[field] = strings.TrimSpace(value)
			continue
		}
		switch {
		case event["event"] == "problem":
			n.mesh.note(record.Event{Op: record.Stream, Node: n.index, Began: began, Code: http.StatusServiceUnavailable, Err: event["data"]})
		case event["event"] == "given_up":
			n.noteStreamEnd(event["data"])
		case event["data"] != "":
			last = event["id"]
			n.noteStreamed(p, event["data"])
		}
		clear(event)
	}
	return last
}

func (n *node) noteStreamEnd(data string) {
	e := record.Event{Op: record.Stream, Node: n.index, Code: http.StatusOK}
	var count entry
	if err := json.Unmarshal([]byte(data), &count); err != nil {
		e.Err = "unreadable: " + err.Error()
	}
	e.GivenUp = count.GivenUp
	n.mesh.note(e)
}

func (n *node) noteStreamed(p *process, data string) {
	e := record.Event{Op: record.Stream, Node: n.index, Code: http.StatusOK}
	var m entry
	if err := json.Unmarshal([]byte(data), &m); err != nil {
		e.Err = "unreadable: " + err.Error()
	}
	e.Messages, e.GivenUp = []record.Message{m.message()}, m.GivenUp
	n.mesh.note(e)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.streamed[m.ID] = true; m.Kind == "sos" && short(m.Origin) == p.origin {
		n.own = append(n.own, newOwnSOS(m))
	}
}
