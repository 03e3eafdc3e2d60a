//go:build full

package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// hangingDisk passes a folder through FUSE, and holds up its reads when it is told to.
type hangingDisk struct {
	fuse.RawFileSystem
	hangs atomic.Bool
	hung  chan struct{}
	freed chan struct{}
}

func (d *hangingDisk) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	if d.hangs.CompareAndSwap(true, false) {
		close(d.hung)
		<-d.freed
	}
	return d.RawFileSystem.Read(cancel, in, buf)
}

// Open has the kernel ask for each read, where it would go straight to the file.
func (d *hangingDisk) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	defer func() { out.OpenFlags, out.BackingID = 0, 0 }()
	return d.RawFileSystem.Open(cancel, in, out)
}

func (d *hangingDisk) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	defer func() { out.OpenFlags, out.BackingID = 0, 0 }()
	return d.RawFileSystem.Create(cancel, in, name, out)
}

func mountHanging(t *testing.T, at string) *hangingDisk {
	root, err := fs.NewLoopbackRoot(t.TempDir())
	check(t, errors.Join(err, os.MkdirAll(at, 0o700)))
	disk := &hangingDisk{RawFileSystem: fs.NewNodeFS(root, new(fs.Options)), hung: make(chan struct{}), freed: make(chan struct{})}
	server, err := fuse.NewServer(disk, at, &fuse.MountOptions{DirectMount: true})
	if err != nil {
		t.Skip("it needs FUSE:", err)
	}
	go server.Serve()
	t.Cleanup(func() { check(t, server.Unmount()) })
	check(t, server.WaitMount())
	return disk
}

// withinSeconds counts a second only once a sound node has saved an SOS too, so a busy machine stops the count.
func (u *user) withinSeconds(seconds int, done <-chan bool) bool {
	for range seconds {
		second := time.After(time.Second)
		u.run("send", "--api", "unix:control.sock", "--sos", "tick")
		select {
		case ok := <-done:
			return ok
		case <-second:
		}
	}
	return len(done) > 0 && <-done
}

// If the index's file were mapped, this would be a page fault, in which Go cannot hand the node's thread on.
func TestHungReadOfTheIndexHoldsNoSOSUp(t *testing.T) {
	u := newUser(t)
	u.env = append(u.env, "GOMAXPROCS=") // a node that is given more threads would stop only at its next collection
	data := filepath.Join(u.home, "data")
	if out, err := exec.Command("go", "run", "../../bench/calls", "-calls", "20000", data).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	disk := mountHanging(t, filepath.Join(data, "cache"))
	node, _ := u.startNode("--data", data)
	u.run("export", "--search", "nothing")
	node.stop(os.Interrupt)
	loopback := []string{"--radio", "lan", "--listen", "127.0.0.1:0", "--no-discovery"}
	node, _ = u.startNode(append(loopback, "--data", data)...)
	node.expect("node ")
	radio := strings.TrimPrefix(node.expect("its radio is on "), "its radio is on ")
	u.run("export", "--search", "nothing")

	u.startNode("--data", "control", "--api", "unix:control.sock")

	index, err := os.Open(filepath.Join(data, "cache", "calls")) // which empties the kernel's cache of it
	check(t, errors.Join(err, index.Close()))
	disk.hangs.Store(true)
	free := sync.OnceFunc(func() { close(disk.freed) })
	defer free()
	u.start("export", "--search", "nothing")
	select {
	case <-disk.hung:
	case <-time.After(patience):
		t.Fatal("the index is not read from its file")
	}
	sender, saved := u.start("send", "--sos", "help meanwhile"), make(chan bool, 1)
	go func() { saved <- sender.lines.Scan() }()
	if !u.withinSeconds(15, saved) {
		t.Fatal("an SOS waits for the read")
	}
	for _, name := range []string{"a", "b"} {
		u.startNode(append(loopback, "--peer", radio, "--data", name, "--api", "unix:"+name+".sock")...)
	}
	u.run("send", "--api", "unix:a.sock", "--sos", "help relayed")
	for deadline := time.Now().Add(patience); !strings.Contains(u.run("export", "--api", "unix:b.sock", "--search", "relayed"), "help relayed"); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the node relays no SOS meanwhile")
		}
	}
	if free(); !strings.Contains(u.run("export", "--search", "meanwhile"), "help meanwhile") {
		t.Error("the index lacks that SOS afterwards")
	}
}
