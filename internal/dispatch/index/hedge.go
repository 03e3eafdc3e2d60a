package index

import (
	"sync/atomic"
	"time"

	"floodlight.example/floodlight"
)

// mostTries bounds the reads of one page that hang side by side.
const mostTries = 3

// hedged is a Source whose reads are tried again if they hang during a step, for which all full answers wait.
type hedged struct {
	Source
	stepping atomic.Bool
}

func (h *hedged) History(from floodlight.Cursor, most int) (floodlight.Page, error) {
	return h.read(Source.History, from, most)
}

func (h *hedged) Newest(before floodlight.Cursor, most int) (floodlight.Page, error) {
	return h.read(Source.Newest, before, most)
}

// read gives the first answer of any try.
func (h *hedged) read(read func(Source, floodlight.Cursor, int) (floodlight.Page, error), at floodlight.Cursor, most int) (floodlight.Page, error) {
	if !h.stepping.Load() {
		return read(h.Source, at, most)
	}
	type answer struct {
		page floodlight.Page
		err  error
	}
	answers := make(chan answer, mostTries)
	for try := 1; ; try++ {
		go func() {
			page, err := read(h.Source, at, most)
			answers <- answer{page, err}
		}()
		var again <-chan time.Time
		if try < mostTries {
			again = time.After(stuckTime * time.Duration(try))
		}
		select {
		case a := <-answers:
			return a.page, a.err
		case <-again:
		}
	}
}
