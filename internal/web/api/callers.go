package api

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/gate"
)

// callers notes the calls and check-ins that other users of the machine have made. A message cannot show that: they
// all have the node's key, and anyone can copy a device. Its file has an id and a user on each line.
type callers struct {
	dir     string
	unsaved sync.Map // the lines that the file could not take
}

const callersFile = "callers"

func callerLine(id floodlight.ID, user string) string { return fmt.Sprint(id, " ", user) }

func (c *callers) note(id floodlight.ID, user string) {
	if line := callerLine(id, user); c.dir == "" || c.save(line) != nil {
		c.unsaved.Store(line, true)
	}
}

func (c *callers) save(line string) error {
	file, err := os.OpenFile(filepath.Join(c.dir, callersFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString("\n" + line) // which also ends a line that a full disk has cut short
	return errors.Join(err, file.Sync(), file.Close())
}

func (c *callers) has(id floodlight.ID, user string) bool {
	line := callerLine(id, user)
	if _, found := c.unsaved.Load(line); found || c.dir == "" {
		return found
	}
	file, err := os.Open(filepath.Join(c.dir, callersFile))
	if err != nil {
		return false
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan(); {
		if lines.Text() == line {
			return true
		}
	}
	return false
}

// noteCaller comes after the save, so that no SOS waits for the system to name its user.
func (s *server) noteCaller(ctx context.Context, id floodlight.ID, kind floodlight.Kind, raw []byte) {
	if !unproven(ctx) || gate.KnownAsOwnUser(ctx) {
		return
	}
	if body := call.Parse(raw); body.Act == "" && (kind == floodlight.KindSOS || body.Safe) {
		if user, other := gate.OtherUser(ctx); other {
			s.callers.note(id, user)
		}
	}
}

// speaksForAnotherUser reports whether another user's message would pass for the caller's update or end of a call that she did not make.
func (s *server) speaksForAnotherUser(ctx context.Context, body call.Body) bool {
	target := body.Call
	if body.Act == call.Strike {
		target = body.Seen
	} else if body.Act != call.Update && body.Act != call.Cancel && body.Act != call.Resolved {
		return false
	}
	user, other := gate.OtherUser(ctx)
	if !other {
		return false
	}
	found, _, held := s.node.Find(target)
	first, status := call.Parse(found.Body), s.node.Status()
	switch {
	case !held, found.Kind != floodlight.KindSOS && !first.Safe, body.Device != "" && body.Device != first.Device:
		return false
	case body.Act == call.Resolved && body.Device != first.Device: // which is only a helper's claim
		return false
	case !status.Identity.Equal(found.Origin) && !slices.ContainsFunc(status.Former, func(key ed25519.PublicKey) bool { return key.Equal(found.Origin) }):
		return false
	}
	return !s.callers.has(target, user)
}
