//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/message"
)

// usage is a relay's totals since its start.
type usage struct {
	cpu                         time.Duration
	switches, peakKiB           int64
	messages, links, frameBytes uint64
}

// serve answers the parent until it closes the input.
func serve(address fmt.Stringer, counts func() usage) {
	fmt.Println(address)
	// A blocking read would keep the runtime's monitor thread awake, at the relay's expense.
	must(0, syscall.SetNonblock(syscall.Stdin, true))
	for lines := bufio.NewScanner(os.NewFile(uintptr(syscall.Stdin), "input")); lines.Scan(); {
		var self syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &self))
		u := counts()
		fmt.Println(self.Utime.Nano()+self.Stime.Nano(), self.Nvcsw+self.Nivcsw, self.Maxrss, u.messages, u.links, u.frameBytes)
	}
}

// runNode relays, and hands every message to an application in the same process.
func runNode() {
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	node, r := open()
	defer node.Close()
	go func() {
		_ = floodlight.Consume(context.Background(), node, floodlight.Consumer{ // the count of messages shows a failure
			Keep: func(floodlight.Batch) error { return nil },
			Have: func() ([]floodlight.ID, error) { return nil, nil },
		})
	}()
	serve(r.LocalAddr(), func() usage {
		s := node.Status()
		return usage{messages: s.Handed, links: uint64(len(s.Links)), frameBytes: s.BytesSent + s.BytesReceived}
	})
}

// runBare reads a message, checks its signature and writes it on. It writes and syncs its log five times a second.
func runBare() {
	listener := must(net.Listen("tcp4", "127.0.0.1:0"))
	file := must(os.CreateTemp(*dir, "bare"))
	var mu sync.Mutex
	var count atomic.Uint64
	journal := bufio.NewWriterSize(file, 1<<20)
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			mu.Lock()
			must(0, journal.Flush())
			mu.Unlock()
			must(0, file.Sync())
		}
	}()
	go func() {
		in, out := bufio.NewReader(must(listener.Accept())), must(listener.Accept())
		for buffer := make([]byte, 2+message.MaxBytes); ; count.Add(1) {
			must(io.ReadFull(in, buffer[:2]))
			frame := buffer[:2+binary.BigEndian.Uint16(buffer)]
			must(io.ReadFull(in, frame[2:]))
			if !must(message.Parse(frame[2:])).Verify() {
				panic("a bad signature")
			}
			must(out.Write(frame))
			mu.Lock()
			must(journal.Write(frame))
			mu.Unlock()
		}
	}()
	serve(listener.Addr(), func() usage { return usage{messages: count.Load()} })
}

// connectBare plays both of the bare relay's neighbours.
func connectBare(address string) (send func(body []byte)) {
	in, out := must(net.Dial("tcp4", address)), must(net.Dial("tcp4", address))
	go func() { _, _ = io.Copy(io.Discard, out) }()
	signer := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return func(body []byte) {
		raw := must(message.Sign(signer, message.Draft{Body: body})).Raw
		must(in.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(raw))), raw...)))
	}
}
