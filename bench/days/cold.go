//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"floodlight.example/floodlight/internal/store"
)

// goOnCold is the worst that a phone short of memory can meet: each tenth of a second begins with nothing cached.
func (p *phone) goOnCold(from string) {
	const seconds = 60
	folder := must(os.MkdirTemp(*cold, "days"))
	defer os.RemoveAll(folder)
	must(0, os.CopyFS(folder, os.DirFS(from)))
	uncache(folder)
	began := time.Now()
	p.Store = must(store.Open(folder, store.Options{MaxBytes: *maxBytes, Wake: p.wake}))
	opening := time.Since(began)
	var took, used time.Duration
	for range seconds {
		p.Maintain()
		for range perSecond / group {
			uncache(folder)
			began, before := time.Now(), cpu()
			p.relayGroup()
			took, used = took+time.Since(began), used+cpu()-before
		}
	}
	const count = seconds * perSecond
	fmt.Printf("with a cold cache it opens in %v, and a message takes %d µs, and %d µs of CPU\n",
		opening.Round(time.Millisecond), took.Microseconds()/count, used.Microseconds()/count)
	must(0, p.Close())
}

// uncache has the kernel drop the pages of a folder's files.
func uncache(folder string) {
	for _, entry := range must(os.ReadDir(folder)) {
		if file, err := os.Open(filepath.Join(folder, entry.Name())); err == nil { // or it has just been deleted
			must(0, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
			must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			must(0, file.Close())
		}
	}
}
