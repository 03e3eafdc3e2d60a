//go:build full

package index

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

const floodMemory, floodMessages = 4 << 20, 60_000

var floodedCall = sos(4, 0, "closed")

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// alone runs a test in a process of its own, whose heap no other test has used. The idle timers of their
// indexes hold whole histories for minutes, and a stopped timer is freed only when the runtime gets to it.
func alone(test func(*testing.T)) func(*testing.T) {
	const variable = "FLOODLIGHT_TEST_ALONE"
	if os.Getenv(variable) != "" {
		return test
	}
	return func(t *testing.T) {
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", fmt.Sprint("-test.short=", testing.Short()), "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
		child.Env = append(os.Environ(), variable+"=1")
		if out, err := child.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()) {
			t.Errorf("%v: %s", err, out)
		}
	}
}

// flood has an index read a flood, as it comes or after a start. It checks the calls from before unless it
// must be cut short, and returns an error if the index then holds more memory than it may.
func flood(t *testing.T, room int64, live, cut bool, message func(i int) floodlight.Message) error {
	own, answered, honest := sos(0, 0, "own"), sos(1, 0, "answered"), sos(3, 0, "honest")
	h := indextest.Of(own, answered, say(0, 1, call.OnMyWay, answered), say(4, 1, call.Cancel, floodedCall),
		honest, say(5, 1, call.OnMyWay, honest), floodedCall)
	before := h.Entries
	count := floodMessages
	// A flooded call is slow to fold. A quarter of its replies still take thrice the memory, once parsed.
	if testing.Short() && call.Parse(message(0).Body).Call == floodedCall.ID {
		count /= 4
	}
	for i := range count {
		h.Add(message(i))
	}
	whole, empty := h.Entries, heapBytes()
	now := func() time.Time { return time.Unix(3000, 0) }
	x := New(&limited{Source: h, room: room}, Options{Dir: t.TempDir(), MaxBytes: floodMemory, Now: now})
	defer x.Close()
	if h.Entries = before; live {
		check(t, x.ReadAll(t.Context(), func(*View) {}))
	}
	h.Entries = whole
	check(t, x.ReadAll(t.Context(), func(v *View) {
		if v.Cut() != cut {
			t.Errorf("cut short: %v", v.Cut())
		} else if cut {
			return
		}
		if sent, going := v.Involving("", 9); len(sent) != 1 || len(going) != 1 {
			t.Errorf("this phone sent %v and is going to %v", sent, going)
		}
		if got := inShort(v, honest); got != "open, 1 coming, 0 say resolved" {
			t.Errorf("the honest call is %s", got)
		}
		if got := inShort(v, floodedCall); !strings.HasPrefix(got, "cancelled") {
			t.Errorf("the cancelled call is %s", got)
		}
	}))
	x.calls.tables.set.Wait()
	if held := heapBytes() - empty; held > floodMemory {
		return fmt.Errorf("%d bytes are held, over the limit of %d", held, floodMemory)
	}
	return nil
}

func spam(i int) floodlight.Message { return sos(2, int64(i), "spam") }

func TestFloodsPushOutNothingAndStayInBounds(t *testing.T) {
	for name, message := range map[string]func(i int) floodlight.Message{
		"calls":      spam,
		"long calls": func(i int) floodlight.Message { return sos(2, int64(i), strings.Repeat("spam ", 100)) },
		"replies": func(i int) floodlight.Message {
			return send(2, int64(i), call.Body{Act: call.OnMyWay, Call: floodedCall.ID, Device: fmt.Sprint(i)})
		},
		"replies to no call": func(i int) floodlight.Message { return say(2, int64(i), call.Cancel, spam(i)) },
		"many keys":          func(i int) floodlight.Message { return stranger(i+2, "spam") },
	} {
		for _, live := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", live), alone(func(t *testing.T) { check(t, flood(t, math.MaxInt64, live, false, message)) }))
		}
	}
}

func TestAnIndexWithNoRoomOnDiskStaysWithinItsMemory(t *testing.T) {
	t.Run("full folder", alone(func(t *testing.T) { check(t, flood(t, 0, true, false, spam)) }))
	t.Run("folder that fills", alone(func(t *testing.T) { check(t, flood(t, floodMemory, true, false, spam)) }))
	for _, live := range []bool{true, false} {
		t.Run(fmt.Sprint("no temporary folder either ", live), alone(func(t *testing.T) {
			t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
			check(t, flood(t, 0, live, true, spam))
		}))
	}
}
