package main

import (
	"bufio"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/storetest"
)

// The node's own messages fill its limit, so all that came after them go.
func TestEveryReaderIsToldOfAnEndOfHistoryThatIsGivenUp(t *testing.T) {
	const own, others = 200, 300
	dir := t.TempDir()
	s, err := store.Open(dir, store.Options{})
	check(t, err)
	for i := range own + others {
		m := storetest.Unsigned(uint64(i), message.SOS, uint32(time.Now().Unix()), 1000)
		if i < own {
			m = storetest.From(s.Identity().Public().(ed25519.PublicKey), m)
		}
		check(t, s.Append(m))
	}
	check(t, s.Close())

	u, note := newUser(t), fmt.Sprintf("given up %d older", others)
	node, address := u.startNode("--data", dir, "--max-bytes", "290KB", "--api", "127.0.0.1:0")
	api, err := client.New(address, "")
	check(t, err)
	for shrunk := node.awaited(); ; time.Sleep(10 * time.Millisecond) { // which it does once it has listed its open calls
		status, err := api.Status(t.Context())
		if check(t, err); status.GivenUp == others {
			shrunk()
			break
		}
	}
	if _, notes := u.exits(0, "history", "--api", address); strings.Count(notes, "given up") != 1 || !strings.Contains(notes, note) {
		t.Errorf("history says %q", notes)
	}
	follower := u.command("history", "--follow", "--api", address)
	notes, err := follower.StderrPipe()
	check(t, err)
	check(t, follower.Start())
	if line, _ := bufio.NewReader(notes).ReadString('\n'); !strings.Contains(line, note) {
		t.Errorf("a follower says %q", line)
	}
	check(t, follower.Process.Kill())
	_ = follower.Wait() // it was killed

	response, err := http.Get("http://" + strings.TrimPrefix(address, "http://") + "/v1/messages?follow=true")
	check(t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	after := func(prefix string) string {
		defer node.awaited()()
		for lines.Scan() && !strings.HasPrefix(lines.Text(), prefix) {
			continue
		}
		lines.Scan()
		return lines.Text()
	}
	count := fmt.Sprintf(`"given_up":%d}`, others)
	if data := after("event: given_up"); data != "data: {"+count {
		t.Errorf("the stream says %q", data)
	}
	u.run("send", "--sos", "--api", address, "Two on the roof")
	if data := after("id: "); !strings.HasSuffix(data, count) {
		t.Errorf("the next message is %q", data)
	}
}
