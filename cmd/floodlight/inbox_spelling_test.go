package main

import (
	"os"
	"testing"

	"floodlight.example/floodlight/client"
)

func TestAWipedNodeKeepsItsLedgerHoweverItsAddressIsWritten(t *testing.T) {
	const usual = "127.0.0.1:7911"
	for address, same := range map[string]bool{"localhost:7911": true, "http://127.0.0.1:7911/": true, ":7911": true, ":7912": false, "192.0.2.1:7911": false} {
		dir, wiped := t.TempDir(), client.Status{Folder: "0b", Identity: "02"}
		first, err := usualLedger(dir, "", usual, client.Status{Folder: "0a", Identity: "01"}, nil)
		check(t, err)
		check(t, os.WriteFile(first, nil, 0o600))
		_, err = usualLedger(dir, "01", usual, wiped, nil)
		check(t, err)
		if now, err := usualLedger(dir, "", address, wiped, nil); err != nil || (now == first) != same {
			t.Errorf("at %s it has %s, after %s: %v", address, now, first, err)
		}
	}
}

func TestAFolderThatTakesAnotherNodesBackupKeepsWhatItsLedgerHad(t *testing.T) {
	dir := t.TempDir()
	first, err := usualLedger(dir, "", "", client.Status{Folder: "0a", Identity: "01"}, nil)
	check(t, err)
	check(t, os.WriteFile(first, []byte("printed"), 0o600))
	for range 2 {
		now, err := usualLedger(dir, "", "", client.Status{Folder: "0b", Identity: "02", Earlier: []string{"01"}}, nil)
		check(t, err)
		if has, err := os.ReadFile(now); string(has) != "printed" || now == first {
			t.Errorf("after %s it has %s, with %q (%v)", first, now, has, err)
		}
	}
}
