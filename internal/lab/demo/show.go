//go:build unix

package demo

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"floodlight.example/floodlight"
)

const (
	glanceInterval = 20 * time.Millisecond
	// patience is the delivery promise: 30 s to settle, and 30 s to deliver.
	patience = 60 * time.Second
)

// Narrator tells a terminal what the mesh is doing.
type Narrator struct {
	Mesh *Mesh
	Out  io.Writer
	// Describe gives a message's body as text that is safe to print.
	Describe func(floodlight.Message) string
}

// FirstSOS waits for the mesh to form, sends an SOS from one end, and shows it reaching every phone.
func (n Narrator) FirstSOS() error {
	m, count := n.Mesh, len(n.Mesh.world.Phones)
	ctx, cancel := context.WithTimeoutCause(m.ctx, 2*patience, fmt.Errorf("the SOS did not reach every phone within %v", 2*patience))
	defer cancel()
	fmt.Fprintf(n.Out, "%d real nodes stand along %d m of river. Their simulated radios reach %.0f m.\nThey are finding each other",
		count, (columns-1)*spacingM, m.world.Radio.RangeM)
	var joined, hops int
	for began := time.Now(); joined < count; joined, hops = m.reach(0) {
		if fmt.Fprint(n.Out, "."); !wait(ctx, 500*time.Millisecond) {
			return fmt.Errorf("after %.0f s: %w", time.Since(began).Seconds(), context.Cause(ctx))
		}
	}
	fmt.Fprintf(n.Out, " one mesh, %d hops deep.\n", hops)
	if err := m.SendSOS(0); err != nil {
		return err
	}
	for !n.glance() {
		if !wait(ctx, glanceInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// Watch shows every later message, until the mesh is closed or fails.
func (n Narrator) Watch() error {
	for wait(n.Mesh.ctx, 5*glanceInterval) {
		n.glance()
	}
	return context.Cause(n.Mesh.ctx)
}

// glance prints what is new, and reports whether the first message is everywhere.
func (n Narrator) glance() bool {
	var text strings.Builder // a stalled terminal must not hold the lock that the radio needs
	m := n.Mesh
	m.mu.Lock()
	for _, s := range m.messages {
		if s.told == 0 {
			fmt.Fprintf(&text, "\nPhone %d saved %s: %s\n", s.origin, map[bool]string{true: "an SOS", false: "a status"}[s.Kind == floodlight.KindSOS], n.Describe(s.Message))
		}
		if s.told < len(s.reached) {
			s.told = len(s.reached)
			text.WriteString(s.line(len(m.addrs)))
		}
	}
	everywhere := len(m.messages) > 0 && m.messages[0].told == len(m.addrs)
	m.mu.Unlock()
	fmt.Fprint(n.Out, text.String())
	return everywhere
}

// line draws the phones from upstream to downstream, with # for each that has the message.
func (s *spread) line(phones int) string {
	var latest time.Duration
	bar := []byte(strings.Repeat(".", phones))
	for phone, after := range s.reached {
		bar[phone], latest = '#', max(latest, after)
	}
	return fmt.Sprintf("  %6.2f s  %s  on %d of %d phones\n", latest.Seconds(), bar, len(s.reached), phones)
}

func wait(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}
