//go:build unix

package rig

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"floodlight.example/floodlight/test/record"
)

// cut parts the nodes that are inside from the others, and returns the way to undo that.
func (m *mesh) cut(inside func(*node) bool) (heal func()) {
	var wires []*wire
	for _, w := range m.wires {
		if inside(w.ends[0].node) != inside(w.ends[1].node) {
			wires = append(wires, w)
		}
	}
	return m.cutWires(wires...)
}

// cutWires records the cut only while it holds.
func (m *mesh) cutWires(wires ...*wire) (heal func()) {
	for _, w := range wires {
		w.cuts.Add(1)
		m.noteWire(record.Cut, w)
	}
	return func() {
		for _, w := range wires {
			m.noteWire(record.Heal, w)
			w.cuts.Add(-1)
		}
	}
}

// slow holds a wire to a rate, or with 0 frees it.
func (m *mesh) slow(w *wire, bytesPerS int64) {
	w.bytesPerS.Store(bytesPerS)
	m.noteWire(record.Slow, w)
}

func (m *mesh) noteWire(op record.Op, w *wire) {
	m.note(record.Event{Op: op, Node: w.ends[0].node.index, Peer: w.ends[1].node.index})
}

// A striker does one fault at a time, and leaves the node running again.
type striker struct {
	*writer
	longest time.Duration // of one wait
}

var faults = []func(striker, *node){
	striker.crash, striker.crashAlone, striker.terminate, striker.pause, striker.split,
	striker.restore, striker.restoreAlone, striker.wipe, striker.corrupt,
	striker.dropIndex, striker.wipeAndRestore, striker.replaceApplication,
}

func (s striker) wait(n *node) {
	sleep(n.mesh.ctx, s.longest/8+time.Duration(s.dice.Int64N(int64(s.longest*7/8))))
}

// stopBusy ends the process in the middle of a burst of sends, which are retried when it is back.
func (s striker) stopBusy(n *node, signal syscall.Signal) {
	var first sync.WaitGroup
	for range 4 {
		var burst []draft
		for range 8 {
			burst = append(burst, s.draft("sos", 100))
		}
		first.Add(1)
		n.mesh.senders.Go(func() {
			n.send(burst[0])
			first.Done()
			for _, d := range burst[1:] {
				n.deliver(d)
			}
		})
	}
	first.Wait()
	time.Sleep(time.Duration(s.dice.IntN(3000)) * time.Microsecond)
	n.stop(signal)
}

func (s striker) crash(n *node) {
	s.stopBusy(n, syscall.SIGKILL)
	s.wait(n)
	n.start()
}

// crashAlone leaves no neighbour to give back what the crash may have lost.
func (s striker) crashAlone(n *node) { s.alone(n, s.crash) }

func (s striker) restoreAlone(n *node) { s.alone(n, s.restore) }

func (s striker) alone(n *node, fault func(*node)) {
	heal := n.mesh.cut(func(other *node) bool { return other == n })
	fault(n)
	s.wait(n)
	heal()
}

func (s striker) terminate(n *node) {
	s.stopBusy(n, syscall.SIGTERM)
	n.start()
}

func (s striker) pause(n *node) {
	n.freeze(func() {
		s.wait(n)
		s.wait(n)
	})
}

// stutter leaves the node about a tenth of the time to run in.
func (s striker) stutter(n *node) {
	for range 20 {
		n.freeze(func() { sleep(n.mesh.ctx, s.longest/10) })
		sleep(n.mesh.ctx, s.longest/100)
	}
}

func (n *node) freeze(meanwhile func()) {
	if p := n.running.Load(); p != nil {
		n.note(record.Pause)
		_ = p.cmd.Process.Signal(syscall.SIGSTOP) // if it has ended, the record says so
		meanwhile()
		size, _ := n.inspect()
		n.mesh.note(record.Event{Op: record.Resume, Node: n.index, FolderBytes: size})
		_ = p.cmd.Process.Signal(syscall.SIGCONT)
	}
}

func (s striker) split(n *node) {
	heal := n.mesh.cut(func(other *node) bool { return other.index < max(n.index, 1) })
	s.wait(n)
	s.wait(n)
	heal()
}

func (s striker) restore(n *node) { s.rollBack(n, s.wait) }

// restoreWhole takes its copy while the node is stopped, as the manual asks for a full one.
func (s striker) restoreWhole(n *node) {
	n.stop(syscall.SIGTERM)
	s.rollBack(n, func(n *node) {
		n.start()
		s.wait(n)
	})
}

// wipeAndRestore brings back a copy after the node has lived for a while under a new identity.
func (s striker) wipeAndRestore(n *node) { s.rollBack(n, s.wipe) }

// replaceApplication brings back a copy that served an earlier application.
func (s striker) replaceApplication(n *node) {
	s.rollBack(n, func(n *node) {
		n.forget.Store(true)
		s.wait(n)
	})
}

// rollBack undoes what happens meanwhile, and retries the latest sends, which the copy has never heard of.
func (s striker) rollBack(n *node, meanwhile func(*node)) {
	backup := n.dir + ".backup"
	n.note(record.Backup)
	if err := copyFolder(backup, n.dir); err != nil {
		n.mesh.fail(err)
	}
	meanwhile(n)
	s.stopBusy(n, syscall.SIGKILL)
	forgotten := n.latestKeyed()
	n.tamper(record.Restore, errors.Join(n.loseFolder(), os.Rename(backup, n.dir)))
	for _, d := range forgotten {
		n.send(d)
	}
}

// wipe also kills the node soon after, when it may be catching up or reopening its inbox.
func (s striker) wipe(n *node) {
	s.stopBusy(n, syscall.SIGKILL)
	n.tamper(record.Wipe, n.loseFolder())
	sleep(n.mesh.ctx, time.Duration(s.dice.IntN(2000))*time.Millisecond)
	s.stopBusy(n, syscall.SIGKILL)
	n.start()
}

// dropIndex deletes what a node can make again. It is not recorded as tampering, because it is said to cost nothing.
func (s striker) dropIndex(n *node) {
	s.stopBusy(n, syscall.SIGKILL)
	var names []string
	for _, keys := range filesLike(n.dir, "keys.*") {
		// Those with no logs are a full node's only memory of what it gave up.
		if n.quota == 0 || hasLogs(n.dir, keys) {
			names = append(names, keys)
		}
	}
	if len(names) > 0 {
		if n.note(record.Reindex); n.oldData {
			n.note(record.Unkey)
		}
	}
	for _, name := range append(names, headFile, "reserve", "cache") {
		if err := os.RemoveAll(filepath.Join(n.dir, name)); err != nil {
			n.mesh.fail(err)
		}
	}
	n.start()
}

func filesLike(dir, pattern string) []string {
	names, _ := fs.Glob(os.DirFS(dir), pattern) // the patterns are sound
	return names
}

// hasLogs reports whether a folder has the log of every segment that a file of keys covers.
func hasLogs(dir, keys string) bool {
	var start, first, end uint64
	if _, err := fmt.Sscanf(keys, "keys.%x.%d.%d", &start, &first, &end); err != nil {
		return false
	}
	for first < end && len(filesLike(dir, fmt.Sprintf("log.*.%08d", first))) > 0 {
		first++
	}
	return first == end
}

func (s striker) corrupt(n *node) {
	s.stopBusy(n, syscall.SIGKILL)
	n.tamper(record.Corrupt, errors.Join(copyFolder(n.mesh.nextLost(), n.dir), flipByte(n.dir, s.dice)))
}

// tamper records what was done to a stopped node's folder, and starts the node.
func (n *node) tamper(op record.Op, err error) {
	if err != nil {
		n.mesh.fail(err)
	}
	n.note(op)
	n.disk++
	n.mu.Lock()
	clear(n.streamed)
	n.own = nil
	n.mu.Unlock()
	n.start()
}

// copyFolder copies file by file, as cp does, while the node goes on writing.
func copyFolder(to, from string) error {
	files, err := os.ReadDir(from)
	err = errors.Join(err, os.Mkdir(to, 0o700))
	for _, file := range files {
		to, from := filepath.Join(to, file.Name()), filepath.Join(from, file.Name())
		if file.IsDir() {
			err = errors.Join(err, copyFolder(to, from))
		} else if data, readErr := os.ReadFile(from); !errors.Is(readErr, os.ErrNotExist) {
			err = errors.Join(err, readErr, os.WriteFile(to, data, 0o600))
		}
	}
	return err
}

// flipByte damages whatever record lies at a random place between the first message and the last, in one file of the log.
// Most records have a copy in another file, so half of the time it damages every copy of the next message instead.
func flipByte(dir string, dice *rand.Rand) error {
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, os.DirEntry.IsDir)
	place := dice.Float64()
	for i := range files {
		path := filepath.Join(dir, files[(i+int(place*1000))%len(files)].Name())
		log, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if first, last := bytes.Index(log, []byte(marker)), bytes.LastIndex(log, []byte(marker)); first >= 0 {
			at := first + int(place*float64(last-first))
			if next := bodyName.FindIndex(log[at:]); next != nil && int(place*1e6)%2 == 0 {
				const before = 40 // bytes, which tell apart two senders of one body
				return spoilCopies(dir, files, log[at+next[0]-before:at+next[1]])
			}
			log[at] ^= 0x55
			return os.WriteFile(path, log, 0o600)
		}
	}
	return errors.New(dir + " has no message to damage")
}

// bodyName matches the start of a body, which no other draft has.
var bodyName = regexp.MustCompile(`(?s)` + marker + `\w+-\d+.`)

// spoilCopies changes the first byte of a text in each file that has it.
func spoilCopies(dir string, files []os.DirEntry, text []byte) error {
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		data, err := os.ReadFile(path)
		if at := bytes.Index(data, text); err == nil && at > 0 {
			data[at] ^= 0x55
			err = os.WriteFile(path, data, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
