package main

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"floodlight.example/floodlight"
)

func TestLedgerAfterEveryCut(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	l, err := openLedger(path)
	check(t, err)
	messages := []floodlight.Message{{ID: floodlight.ID{1}}, {ID: floodlight.ID{2}}}
	check(t, l.deliver(messages, floodlight.Receipt{9}, func(m floodlight.Message) error {
		if written, err := os.ReadFile(path); err != nil || !bytes.Contains(written, m.ID[:]) {
			t.Errorf("%v is printed before it is written: %v", m.ID, err)
		}
		return nil
	}))
	check(t, l.close())
	whole, err := os.ReadFile(path)
	check(t, err)

	for size := recordBytes; size <= len(whole); size++ {
		check(t, os.WriteFile(path, whole[:size], 0o600))
		l, err := openLedger(path)
		check(t, err)
		wantIDs, wantUnsure, wantReceipt := min(size/recordBytes-1, 2), size/recordBytes-1, floodlight.Receipt{}
		if size == len(whole) {
			wantUnsure, wantReceipt = 0, floodlight.Receipt{9}
		}
		if l.unsure != wantUnsure || l.receipt != wantReceipt {
			t.Errorf("cut at %d: %d unsure, with receipt %v", size, l.unsure, l.receipt)
		}
		check(t, l.keep(floodlight.Receipt{8}))
		if have, err := l.ids(); err != nil || len(have) != wantIDs {
			t.Errorf("cut at %d: has %v, %v", size, have, err)
		}
		check(t, l.close())
	}
}

func TestLedgerStrikesOffWhatWasNotShown(t *testing.T) {
	l, err := openLedger(filepath.Join(t.TempDir(), "state"))
	check(t, err)
	defer l.close()
	messages := []floodlight.Message{{ID: floodlight.ID{1}}, {ID: floodlight.ID{2}}, {ID: floodlight.ID{3}}}
	err = l.deliver(messages, floodlight.Receipt{9}, func(m floodlight.Message) error {
		if m.ID == messages[1].ID {
			return io.ErrClosedPipe
		}
		return nil
	})
	have, readErr := l.ids()
	check(t, readErr)
	if !errors.Is(err, io.ErrClosedPipe) || !slices.Equal(have, []floodlight.ID{{1}}) || l.receipt != (floodlight.Receipt{}) {
		t.Errorf("%v, with %v and receipt %v", err, have, l.receipt)
	}
}

func TestLedgerLeavesOtherFilesAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes")
	check(t, os.WriteFile(path, []byte("my notes"), 0o600))
	_, err := openLedger(path)
	if after, _ := os.ReadFile(path); err == nil || string(after) != "my notes" {
		t.Errorf("%v, and the file has %q", err, after)
	}
}

func FuzzLedger(f *testing.F) {
	f.Add([]byte(ledgerHeader + "i0123456789abcdefr0123456789abcdefi01"))
	f.Fuzz(func(t *testing.T, file []byte) {
		var records int64
		size, err := scanLedger(bytes.NewReader(file), func(byte, [16]byte) { records++ })
		if err == nil && (size != int64(len(file)-len(file)%recordBytes) || records >= size/recordBytes) {
			t.Errorf("%d records in %d bytes of %d", records, size, len(file))
		}
	})
}
