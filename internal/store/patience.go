package store

import (
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/store/vfs"
)

const retryPause = 100 * time.Millisecond

// outlastFactor times the allowance is given to a file whose failure would cost more than a rebuild of the index.
const outlastFactor = 12

// patience tells a disk that is resetting from one that has lost data, by trying again. All reads share one
// allowance of pauses, so a disk that stays bad holds the node up once. It is safe for concurrent use.
type patience struct {
	pause func(time.Duration)
	most  int // pauses in one spell of failures

	mu        sync.Mutex
	used      int
	calm      int             // rounds of upkeep since the last pause
	outlasted map[string]bool // files that get the long allowance; unless this is nil, so do those of the memory
}

// insist repeats some reading of a file while it fails.
func (p *patience) insist(name string, try func() error) error {
	for {
		began := time.Now()
		if err := try(); err == nil || errors.Is(err, io.EOF) || !p.allows(name, time.Since(began)) {
			return err
		}
		p.pause(retryPause)
	}
}

// allows reports whether a read is to be tried again. One that was slow to fail has used up pauses too.
func (p *patience) allows(name string, took time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	most := p.most
	if p.outlasted[name] || p.outlasted != nil && strings.HasPrefix(name, gonePrefix) {
		most *= outlastFactor
	}
	if p.used < most {
		p.used, p.calm = p.used+int(took/retryPause), 0
	}
	if p.used >= most {
		return false
	}
	p.used++
	return true
}

// outlast gives some files the long allowance, and those of the memory, until end is called.
func (p *patience) outlast(names map[string]bool) (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	was := p.outlasted
	p.outlasted = names
	return func() { p.outlast(was) }
}

// rest gives the allowance back after some calm rounds.
func (p *patience) rest(rounds int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calm++; p.calm >= rounds {
		p.used = 0
	}
}

// patientFolder is a folder whose files are read with patience.
type patientFolder struct {
	vfs.Folder
	*patience
}

func (d patientFolder) Open(name string) (vfs.File, error) {
	f, err := d.Folder.Open(name)
	if err != nil {
		return nil, err
	}
	return patientFile{f, name, d.patience}, nil
}

type patientFile struct {
	vfs.File
	name string
	*patience
}

func (f patientFile) ReadAt(b []byte, at int64) (n int, err error) {
	err = f.insist(f.name, func() (err error) {
		n, err = f.File.ReadAt(b, at)
		return err
	})
	return n, err
}

// impatient is a file whose reads are tried only once.
func impatient(f vfs.File) vfs.File {
	if patient, ok := f.(patientFile); ok {
		return patient.File
	}
	return f
}

// retriedFile is for one read whose failure would be written off at once. It tries a sector again without a pause,
// so that a flaky one is not taken for dead. After one that keeps failing it tries no other twice.
type retriedFile struct {
	vfs.File
	dead bool
}

func (f *retriedFile) ReadAt(b []byte, at int64) (int, error) {
	const mostTries, within = 40, 20 * time.Millisecond
	for tries, began := 1, time.Now(); ; tries++ {
		n, err := f.File.ReadAt(b, at)
		if err == nil || errors.Is(err, io.EOF) || len(b) > sectorBytes || f.dead {
			return n, err
		}
		if f.dead = tries == mostTries || time.Since(began) > within; f.dead {
			return n, err
		}
	}
}
