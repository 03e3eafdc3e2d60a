package gatewayhost

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/modem"
)

const (
	// handheldMark begins a handheld's device. It is a guest's, so it never speaks for an office whose key the node has.
	handheldMark = call.GuestMark + "!"
	unsigned     = " (Unsigned: a Meshtastic text from "
	toAll        = " to all"
	mostUnsaved  = 256
	// indexPatience is how long a text waits to learn whether its sender has an open call.
	indexPatience = 3 * time.Second
)

var beginsSOS = regexp.MustCompile(`(?i)^[\s\p{P}\p{S}]*(s\.?o\.?s($|[^\p{L}])|🆘)`)

// handhelds makes calls of their texts, and sends them the answers. It outlasts a connection to the modem.
type handhelds struct {
	*Host
	texts   chan modem.Text
	stirred chan struct{}

	mu      sync.Mutex
	carried map[string]bool // the calls that cross from here, and so are this gateway's to acknowledge
	answers []*answer
	numbers uint32
	sentAt  time.Time
}

func newHandhelds(h *Host) *handhelds {
	return &handhelds{Host: h, texts: make(chan modem.Text, mostUnsaved), stirred: make(chan struct{}, 1), carried: map[string]bool{}}
}

func (h *handhelds) heard(text modem.Text) {
	if text.Public && !beginsSOS.MatchString(text.Words) {
		return
	}
	select {
	case h.texts <- text:
	default:
		h.Logger.Warn("a handheld's text is dropped, since too many wait to be saved", "from", fmt.Sprintf("!%08x", text.Node), "text", text.Words)
	}
}

func (h *handhelds) run(ctx context.Context) {
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { h.watchAnswers(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case text := <-h.texts:
			for err := h.save(ctx, text); err != nil && ctx.Err() == nil; err = h.save(ctx, text) {
				h.Logger.Warn("a handheld's call is not saved yet", "cause", err, "text", text.Words)
				pause(ctx, lastRetry/3)
			}
		}
	}
}

// save makes a call of a text that begins SOS. While that is open, the next such text is news of it, as is any to this gateway alone.
// No text ends a call, since anyone can send one in any handheld's name.
func (h *handhelds) save(ctx context.Context, text modem.Text) error {
	who, in := call.Speaker{Devices: []string{fmt.Sprintf("%s%08x", handheldMark, text.Node)}, Via: "Meshtastic"}, intentOf(text)
	key := fmt.Sprint("handheld ", text.Node, text.Number)
	var id floodlight.ID
	if open := h.openCalls(ctx, who.Devices[0], text.Node); len(open) > 0 {
		update := in
		update.Act = call.Update
		saved, err := h.Writer.Act(ctx, open[0], who, update, key)
		if id = saved.Call; err != nil && !errors.Is(err, call.ErrEnded) && !errors.Is(err, call.ErrNotFound) && !errors.Is(err, call.ErrNotYours) {
			return err
		}
	}
	if id == (floodlight.ID{}) {
		if !beginsSOS.MatchString(text.Words) {
			return nil
		}
		saved, err := h.Writer.Call(ctx, who, in, key)
		if id = saved.Call; err != nil {
			return err
		}
	}
	h.change(func(s *Status) { s.HandheldTexts++ })
	h.listen(id, text.Handheld)
	return nil
}

// openCalls has a handheld's latest. If the index is slow, that is the last that it made, since its words must not wait.
func (h *handhelds) openCalls(ctx context.Context, device string, node uint32) (open []floodlight.ID) {
	ctx, cancel := context.WithTimeout(ctx, indexPatience)
	defer cancel()
	if h.Index.ReadAll(ctx, func(v *index.View) { open, _ = v.Involving(device, 1) }) == nil {
		return open
	}
	var last time.Time
	h.memory.view(func(s *state) {
		for name, t := range s.Calls {
			if id, err := floodlight.ParseID(name); err == nil && t.Node == node && t.Wrote.After(last) {
				open, last = []floodlight.ID{id}, t.Wrote
			}
		}
	})
	return open
}

// intentOf says in the text that it is unsigned, so that every release and every export shows that.
// It has been on the air, so nothing of it is sealed, and its name goes in the text too.
func intentOf(text modem.Text) call.Intent {
	from := strings.TrimSpace(fmt.Sprintf("%.*s !%08x", call.MaxNameRunes, text.Name, text.Node))
	if text.Public {
		from += toAll
	}
	in := call.Intent{Text: strings.TrimSpace(text.Words) + unsigned + from + ")", Words: call.ForAll}
	if at := text.At; at != nil && (call.Position{Lat: at.Lat, Lon: at.Lon}).Valid() {
		in.At, in.WithinM, in.AtS = &call.Position{Lat: at.Lat, Lon: at.Lon}, min(at.WithinM, call.MaxWithinM), max(at.Taken.Unix(), 0)
	}
	return in
}
