package main

import (
	"os"
	"testing"
	"time"

	"floodlight.example/floodlight/client"
)

func TestAFolderWithSeveralEarlierKeysGoesOnFromTheLedgerThatWasLastWritten(t *testing.T) {
	for _, earlier := range [][]string{{"01", "02"}, {"02", "01"}} {
		dir := t.TempDir()
		for i, key := range []string{"01", "02"} {
			path, err := usualLedger(dir, "", "", client.Status{Identity: key}, nil)
			check(t, err)
			check(t, os.WriteFile(path, []byte(key), 0o600))
			check(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Duration(i-2)*time.Hour)))
		}
		now, err := usualLedger(dir, "", "", client.Status{Identity: "03", Earlier: earlier}, nil)
		check(t, err)
		if has, err := os.ReadFile(now); string(has) != "02" {
			t.Errorf("after %v it has the ledger of %q (%v)", earlier, has, err)
		}
	}
}
