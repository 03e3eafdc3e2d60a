//go:build unix

package rig

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/test/record"
)

// An application reads the inbox by the three rules of the API's manual. It outlives the node's
// folder, and now and then loses an answer as if it had crashed.
type application struct {
	*node
	dice    *rand.Rand
	receipt string
	line    line
}

func (n *node) consume() {
	app := application{node: n, dice: n.mesh.dice('a', n.index)}
	defer app.line.close()
	for sleep(n.mesh.ctx, 20*time.Millisecond) {
		if n.forget.Load() {
			app.beginAfresh()
		}
		if !n.dozing.Load() {
			n.call(app.take)
		}
	}
}

// beginAfresh shows a made-up receipt, which is how a new application asks for all of history.
func (a *application) beginAfresh() {
	a.note(record.Forget)
	a.receipt = fmt.Sprintf("%016x%016x", a.dice.Uint64(), a.dice.Uint64())
	a.mu.Lock()
	defer a.mu.Unlock()
	clear(a.have)
	a.forget.Store(false)
}

// poll asks for a batch. At every other node it does so on a line, which the earlier release lacks.
func (a *application) poll(p *process, limit int) request {
	r, wait := request{method: http.MethodPost}, 1
	if a.index%2 == 1 && p.cmd.Args[0] == a.mesh.binary {
		r.header, wait = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"floodlight-inbox"}}, 60
		r.through = func(dial func() (*http.Response, error)) (*http.Response, error) {
			return a.line.exchange(a.mesh.ctx, p, a.receipt, limit, dial)
		}
	}
	r.path = fmt.Sprintf("/v1/inbox?wait=%d&limit=%d&receipt=%s", wait, limit, a.receipt)
	return r
}

func (a *application) take(p *process) {
	var batch struct {
		Messages []entry
		Receipt  string
		Skipped  *struct{ From, To string }
		GivenUp  int `json:"given_up"`
	}
	limit := []int{7, 256, 256}[a.dice.IntN(3)]
	r, packed := a.poll(p, limit), a.dice.IntN(2) == 0
	var unpacked []entry
	if packed || r.through != nil {
		r.unpack = unpackBatch(&unpacked)
	}
	e := a.ask(p, record.Take, r, &batch)
	for _, m := range append(unpacked, batch.Messages...) {
		e.Messages = append(e.Messages, m.message())
	}
	e.Dropped, e.GivenUp = a.dice.IntN(20) == 0, batch.GivenUp
	if batch.Skipped != nil {
		gap := a.readPages(p, batch.Skipped.From, batch.Skipped.To, packed)
		e.Gap, e.Skipped, e.GivenUp = true, gap.Messages, e.GivenUp+gap.GivenUp
		e.Dropped = e.Dropped || gap.Err != ""
	}
	if e.OnLine = a.line.conn != nil; e.Dropped || e.Code == 0 {
		a.line.close()
	}
	a.mesh.note(e)
	switch {
	case e.Err == "unknown_receipt":
		a.reopen(p)
	case e.Err == "" && !e.Dropped:
		a.receipt = batch.Receipt
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, m := range slices.Concat(e.Messages, e.Skipped) {
			a.have[m.ID] = true
		}
	}
}

func (a *application) reopen(p *process) {
	// Only this goroutine writes have, and strings always marshal.
	body, _ := json.Marshal(map[string]any{"receipt": a.receipt, "have": slices.AppendSeq([]string{}, maps.Keys(a.have))})
	var answer struct{ Receipt string }
	e := a.ask(p, record.Reopen, request{method: http.MethodPost, path: "/v1/inbox/resume", body: body}, &answer)
	e.Listed = len(a.have)
	a.mesh.note(e)
	if e.Err == "" {
		a.receipt = answer.Receipt
	} else if e.Code == http.StatusInsufficientStorage {
		a.forget.Store(true) // the list will never fit, so only a new application can have the inbox
	}
}
