//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"syscall"

	"floodlight.example/floodlight"
)

// measureCalls times the same jobs through the library, the HTTP API and the command line.
func measureCalls() {
	held := *held
	folder, ctx := history(held, false), context.Background()
	library := must(floodlight.Open(floodlight.Config{Dir: copyOf(folder)}))
	defer library.Close()
	overHTTP, byCommand := startNode(copyOf(folder)), startNode(folder)
	defer overHTTP.Kill()
	defer byCommand.Kill()
	syscall.Sync()
	c := overHTTP.client
	command := func(args ...string) func() {
		return func() { must(0, exec.Command(*program, append(args, "--api", byCommand.API)...).Run()) }
	}
	row := func(job string, count int, ways ...func()) {
		fmt.Printf("%-24s", job)
		for _, way := range ways {
			if way == nil {
				fmt.Printf("%10s", "")
			} else {
				fmt.Printf("%10.3f", repeat(count, way).percentileMs(50))
			}
		}
		fmt.Println()
	}
	takeAll := func(inbox floodlight.Inbox) func() {
		return func() {
			var batch floodlight.Batch
			for taken := 0; taken < held; taken += len(batch.Messages) {
				batch = must(inbox.Take(ctx, batch.Receipt, 0))
			}
		}
	}
	readAll := func(read func(floodlight.Cursor) (floodlight.Page, error)) func() {
		return func() {
			for page := must(read(floodlight.Start)); len(page.Entries) > 0; {
				page = must(read(page.Next))
			}
		}
	}

	fmt.Printf("%-24s%10s%10s%10s\n", "median ms", "library", "HTTP", "command")
	row("status", 100, func() { library.Status() }, func() { overHTTP.status() }, command("status"))
	for _, count := range []int{1, floodlight.MaxPage} {
		row(fmt.Sprint("newest ", count), 50, func() { must(library.Newest(floodlight.End, count)) },
			func() { must(c.Newest(ctx, floodlight.End, count)) }, command("history", "--last", fmt.Sprint(count)))
	}
	row(fmt.Sprint("history of ", held), 1, readAll(func(at floodlight.Cursor) (floodlight.Page, error) { return library.History(at, 0) }),
		readAll(func(at floodlight.Cursor) (floodlight.Page, error) { return c.History(ctx, at, 0) }), command("history"))
	row(fmt.Sprint("stream of ", held), 1, func() {
		count := 0
		for entry, err := range library.Follow(ctx, floodlight.Start) {
			if must(entry, err); count == held-1 {
				return
			}
			count++
		}
	}, func() { overHTTP.stream(held) }, nil)
	row(fmt.Sprint("JSON of ", held), 1, nil, nil, command("history", "--json"))
	row(fmt.Sprint("inbox of ", held), 1, takeAll(library), takeAll(c), command("inbox", "--state", filepath.Join(newFolder(), "inbox")))
	row(fmt.Sprint("export of ", held), 1, nil, nil, command("export"))
	have := make([]floodlight.ID, held)
	for i := range have {
		must(rand.Read(have[i][:]))
	}
	resume := func(inbox floodlight.Inbox) func() {
		return func() { must(inbox.Resume(ctx, floodlight.NewReceipt(), have)) }
	}
	row(fmt.Sprint("resume with ", held), 1, resume(library), resume(c), nil)
	row("the same again", 1, resume(library), resume(c), nil)
	for _, size := range []int{1, floodlight.MaxBodyBytes} {
		body := bytes.Repeat([]byte("x"), size) // an argument cannot be of every style
		row(fmt.Sprint("send of ", len(body), " bytes"), 100, func() { must(library.Send(ctx, floodlight.KindSOS, body, "")) },
			func() { must(c.Send(ctx, floodlight.KindSOS, body, "")) }, command("send", "--sos", string(body)))
	}
}

// stream reads the first messages of history as server-sent events, as the page does.
func (n node) stream(count int) {
	response, err := http.Get(n.API + "/v1/messages?follow=true")
	must(0, err)
	defer response.Body.Close()
	for lines := bufio.NewReaderSize(response.Body, 64<<10); count > 0; {
		if bytes.HasPrefix(must(lines.ReadSlice('\n')), []byte("data:")) {
			count--
		}
	}
}
