package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/mesh/idset"
	"floodlight.example/floodlight/internal/store/vfs"
)

// A ledger's file is a header and then records, each a tag and 16 bytes.
const (
	ledgerHeader = "floodlight inbox1"
	recordBytes  = 1 + 16
	tagID        = 'i'
	tagReceipt   = 'r'
	// After tagSift the node may hand over ids from before. Earlier releases would print those, and so must refuse it.
	tagSift = 's'
	// tornNote comes before a receipt while the output ends in part of a line. Earlier releases pass over its tag.
	tornNote = "\x00the line is torn"
)

// ledger is the inbox command's memory between runs: its receipt, and the id of every message that it
// has printed. Ids are synced before they are printed, and a receipt follows once they all have been.
type ledger struct {
	file    *os.File
	lock    *flock.Flock
	size    int64
	receipt floodlight.Receipt
	unsure  int  // ids after the last receipt, which a run that was killed may not have printed
	sifts   bool // a node has had no room for the list of ids, so repeats are left out here
	sieve   idset.Set
	torn    bool // the output ends in part of a line
	// strays were printed with no new receipt after them. So an old copy of the folder may know the receipt, and not them.
	strays map[floodlight.ID]bool
}

func lockInbox(path string) (*flock.Flock, error) {
	lock := flock.New(path)
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = errors.New("another 'floodlight inbox' is reading this inbox; any number can run 'floodlight history --follow'")
	}
	return lock, err
}

func openLedger(path string) (*ledger, error) {
	if err := vfs.MakeDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	lock, err := lockInbox(path + ".lock")
	if err != nil {
		return nil, err
	}
	l := &ledger{lock: lock, strays: map[floodlight.ID]bool{}}
	if l.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, errors.Join(err, l.lock.Unlock())
	}
	// A power cut that took the file's name would print everything again. An earlier run may have died before this sync.
	if err := errors.Join(l.load(), vfs.SyncDir(filepath.Dir(path))); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), l.close())
	}
	return l, nil
}

func (l *ledger) close() error { return errors.Join(l.file.Close(), l.lock.Unlock()) }

func (l *ledger) load() (err error) {
	info, err := l.file.Stat()
	if err != nil {
		return err
	}
	if info.Size() == 0 {
		return l.append([]byte(ledgerHeader))
	}
	var unsure []floodlight.ID
	var torn bool
	stray := func() {
		for _, id := range unsure {
			l.strays[id] = true
		}
	}
	l.size, err = scanLedger(io.NewSectionReader(l.file, 0, info.Size()), func(tag byte, value [16]byte) {
		switch tag {
		case tagID:
			unsure = append(unsure, value)
		case tornNote[0]:
			torn = true
		case tagReceipt:
			if value == l.receipt {
				stray()
			}
			l.receipt, l.torn, torn, unsure = value, torn, false, unsure[:0]
		case tagSift:
			l.sifts = true
		}
	})
	stray()
	l.unsure = len(unsure)
	return err
}

// scanLedger visits each record, and returns the length of the whole ones. A crash can leave part of
// a record, or zeros, where a write was never synced.
func scanLedger(from io.Reader, visit func(tag byte, value [16]byte)) (size int64, err error) {
	in := bufio.NewReader(from)
	var record [recordBytes]byte
	if _, err := io.ReadFull(in, record[:]); err != nil || string(record[:]) != ledgerHeader {
		return 0, errors.New("not a state file of 'floodlight inbox'")
	}
	for size = recordBytes; ; size += recordBytes {
		if _, err := io.ReadFull(in, record[:]); err == io.EOF || err == io.ErrUnexpectedEOF {
			return size, nil
		} else if err != nil {
			return 0, err
		}
		switch tag := record[0]; {
		case tag == tagID, tag == tagReceipt, tag == tagSift, string(record[:]) == tornNote:
			visit(tag, [16]byte(record[1:]))
		case tag != 0:
			return 0, fmt.Errorf("damaged at byte %d", size)
		}
	}
}

// lastReceiptIn reads a ledger that may be another node's, and so takes no lock and minds no damage.
func lastReceiptIn(path string) (last floodlight.Receipt) {
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		_, _ = scanLedger(file, func(tag byte, value [16]byte) {
			if tag == tagReceipt {
				last = value
			}
		})
	}
	return last
}

// ids lists every message that may have been printed.
func (l *ledger) ids() (have []floodlight.ID, err error) {
	_, err = scanLedger(io.NewSectionReader(l.file, 0, l.size), func(tag byte, value [16]byte) {
		if tag == tagID {
			have = append(have, value)
		}
	})
	return have, err
}

// takeIn has all that another ledger has printed count as printed here. It takes no lock on that, and minds no damage.
func (l *ledger) takeIn(path string) error {
	ids, err := l.ids()
	other, openErr := os.Open(path)
	if err != nil || errors.Is(openErr, fs.ErrNotExist) {
		return err
	} else if openErr != nil {
		return openErr
	}
	defer other.Close()
	var records []byte
	have := idset.Of(ids)
	_, _ = scanLedger(other, func(tag byte, id [16]byte) {
		if tag == tagID && !have.Has(id) {
			records, l.strays[id] = append(append(records, tagID), id[:]...), true
		}
	})
	if err := l.append(records); err != nil {
		return err
	}
	return l.keep(l.receipt)
}

// sift has all that was printed so far left out from now on.
func (l *ledger) sift() error {
	l.sifts, l.sieve = true, nil
	return l.append(append([]byte{tagSift}, make([]byte, recordBytes-1)...))
}

// deliver shows messages and then keeps the receipt. If show fails, the rest are struck off and the old
// receipt stays, so that the node reports them as skipped.
func (l *ledger) deliver(messages []floodlight.Message, receipt floodlight.Receipt, show func(floodlight.Message) error) error {
	if l.sifts && l.sieve == nil && len(messages) > 0 {
		have, err := l.ids()
		if err != nil {
			return err
		}
		l.sieve = idset.Of(have)
	}
	messages = slices.DeleteFunc(slices.Clone(messages), func(m floodlight.Message) bool { return l.strays[m.ID] || l.sieve.Has(m.ID) })
	start := l.size
	var records []byte
	for _, m := range messages {
		records = append(append(records, tagID), m.ID[:]...)
	}
	if err := l.append(records); err != nil {
		return errors.Join(err, l.file.Truncate(start))
	}
	for i, m := range messages {
		if err := show(m); err != nil {
			l.size = start + int64(i)*recordBytes
			return errors.Join(err, l.file.Truncate(l.size), l.keep(l.receipt))
		}
	}
	return l.keep(receipt)
}

func (l *ledger) keep(receipt floodlight.Receipt) error {
	l.receipt, l.unsure = receipt, 0
	record := append([]byte{tagReceipt}, receipt[:]...)
	if l.torn {
		record = append([]byte(tornNote), record...)
	}
	return l.append(record)
}

func (l *ledger) append(records []byte) error {
	if _, err := l.file.WriteAt(records, l.size); err != nil {
		return err
	}
	l.size += int64(len(records))
	return l.file.Sync()
}
