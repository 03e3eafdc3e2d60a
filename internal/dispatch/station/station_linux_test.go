package station

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestADeskFindsAtItsStartThatItsMachineSeemsToHaveBootedLater(t *testing.T) {
	dir := t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	run := func() (wasSet bool) {
		s, err := Open(floodlight.Config{Dir: dir}, 0)
		check(err)
		check(s.EditTrust(func(keys call.Trust) { keys[[32]byte(s.Node.Status().Identity)] = "County" }))
		_, err = s.Node.Send(context.Background(), floodlight.KindSOS, []byte("On the roof"), "")
		check(err)
		check(s.Close())
		return s.Index.ClockWasSet()
	}
	if first, second := run(), run(); first || second {
		t.Fatal("a plain restart passes for a set clock")
	}
	file := filepath.Join(dir, "clock", "boot.json")
	note, err := os.ReadFile(file)
	check(err)
	check(os.WriteFile(file, regexp.MustCompile(`"BeganS":\d+`).ReplaceAll(note, []byte(`"BeganS":86400`)), 0o600))
	if !run() {
		t.Error("it has not")
	}
}
