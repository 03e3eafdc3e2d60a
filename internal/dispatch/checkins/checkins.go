// Package checkins passes check-ins over a node's thin links, in the room that SOS leave.
package checkins

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/carry"
	"floodlight.example/floodlight/internal/mesh/broadcast"
	"floodlight.example/floodlight/internal/mesh/message"
)

const (
	// folderName has a file for each neighbour, with the cursor up to which it has been served. To lose one costs only airtime.
	folderName = "thin"
	// A node looks for thin links in each idlePause, and at those that it has in each busyPause.
	idlePause, busyPause = 15 * time.Second, time.Second
)

// line is one link's way through history.
type line struct {
	id      uint32
	file    string
	age     time.Duration // of the link, when it was last seen
	read    floodlight.Cursor
	keys    []message.Key // found, and not yet offered
	offered floodlight.Cursor
	awaits  bool // word that the last offer has been served
}

// Pass runs until ctx ends. dir is the node's folder.
func Pass(ctx context.Context, node *floodlight.Node, dir string) {
	lines := map[uint32]*line{}
	for pause := idlePause; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		status, before := node.Status(), maps.Clone(lines)
		clear(lines)
		pause = idlePause
		for _, link := range status.Links {
			if link.ID == 0 || link.Path != floodlight.PathThin && link.Path != floodlight.PathMarked {
				continue
			}
			l := before[link.ID]
			if l == nil || link.Age < l.age {
				l = resume(dir, link.ID, status.End)
			}
			lines[link.ID], l.age, pause = l, link.Age, busyPause
			l.find(node)
			l.offer(node)
		}
	}
}

func resume(dir string, id uint32, end floodlight.Cursor) *line {
	l := &line{id: id, file: filepath.Join(dir, folderName, fmt.Sprintf("%08x", id))}
	text, _ := os.ReadFile(l.file)
	if _, err := fmt.Sscanf(string(text), "%d\n", &l.read); err != nil || l.read > end {
		l.read = floodlight.Start
	}
	return l
}

// find reads on until it has an offer, but no more in one turn than the node can spare.
func (l *line) find(node *floodlight.Node) {
	const mostPages = 100
	for range mostPages {
		if len(l.keys) == broadcast.MostSpare {
			return
		}
		page, err := node.History(l.read, 0)
		if err != nil || len(page.Entries) == 0 {
			return // the next turn tries again
		}
		for _, e := range page.Entries {
			if len(l.keys) == broadcast.MostSpare {
				return
			}
			if l.read = e.Next; e.Kind == floodlight.KindStatus && crosses(e.Message) {
				l.keys = append(l.keys, floodlight.Signed{}.Key(e.Message))
			}
		}
	}
}

// crosses is a gateway's rule for status: check-ins, and any act that was not sent as SOS.
func crosses(m floodlight.Message) bool {
	class, _ := carry.Of(m, call.Trust{})
	return class == carry.CheckIn || class < carry.Receipt
}

func (l *line) offer(node *floodlight.Node) {
	if len(l.keys) == 0 && !l.awaits || !(floodlight.Signed{Node: node}).OfferSpare(l.id, l.keys) {
		return
	}
	if l.awaits && os.MkdirAll(filepath.Dir(l.file), 0o700) == nil {
		_ = os.WriteFile(l.file, fmt.Appendf(nil, "%d\n", l.offered), 0o600)
	}
	l.offered, l.awaits, l.keys = l.read, len(l.keys) > 0, nil
}
