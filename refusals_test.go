package floodlight_test

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

func TestTheLogCountsEveryRefusalInFewLines(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var air inproc.Air
		var node *floodlight.Node
		var log strings.Builder
		logger := slog.New(slog.NewTextHandler(&log, nil))
		for _, addr := range []radio.Addr{1, 2} {
			limits := inproc.DefaultLimits(addr)
			limits.BitsPerSecond = 1e5
			node = must(floodlight.Open(floodlight.Config{Dir: t.TempDir(), Radio: air.NewRadio(limits), Logger: logger}))
			defer node.Close()
		}
		air.SetRange(1, 2, true)
		eventually(t, "a link", func() bool { return !node.Status().CatchingUp })
		var senders sync.WaitGroup
		body := make([]byte, floodlight.MaxBodyBytes)
		_, _ = rand.Read(body) // so that it does not pack
		for range 200 {
			senders.Go(func() {
				_, _ = node.Send(t.Context(), floodlight.KindStatus, body, "") // the status counts them
			})
			time.Sleep(10 * time.Millisecond)
		}
		senders.Wait()
		time.Sleep(time.Minute)
		refused := node.Status().Refused
		var logged uint64
		for _, field := range regexp.MustCompile(` (?:line_full|over_rate|waited)=(\d+)`).FindAllStringSubmatch(log.String(), -1) {
			var count uint64
			must(fmt.Sscan(field[1], &count))
			logged += count
		}
		if lines := strings.Count(log.String(), `the mesh is full" narrowest=radios`); refused == 0 || logged != refused || lines == 0 || lines > 5 {
			t.Errorf("%d were refused, and the log says:\n%s", refused, &log)
		}
	})
}
