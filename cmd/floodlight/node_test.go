package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/internal/web/api/schema"
)

// bodies reads the output of --json.
func bodies(t testing.TB, out string) (all []string) {
	t.Helper()
	for line := range strings.Lines(out) {
		var doc schema.Message
		check(t, json.Unmarshal([]byte(line), &doc))
		m, err := doc.Decode()
		check(t, err)
		all = append(all, string(m.Body))
	}
	return all
}

func (u *user) shows(want string, args ...string) {
	u.t.Helper()
	if got := strings.Join(bodies(u.t, u.run(append(args, "--json")...)), ","); got != want {
		u.t.Fatalf("%q shows %q, want %q", args, got, want)
	}
}

func TestSavedMessagesOutliveTheNode(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode()
	id := u.run("send", "--sos", "--key", "k", "on", "the", "roof")
	check(t, os.WriteFile(filepath.Join(u.home, "reading"), []byte("\xff\x00\n"), 0o600))
	u.run("send", "--file", "reading")
	u.fails(exitFailed, "2049", "send", strings.Repeat("x", 2049))
	u.fails(exitFailed, "its own --data", "node", "--radio", "none", "--api", "127.0.0.1:0")
	node.kill()

	node, _ = u.startNode()
	if again := u.run("send", "--sos", "--key", "k", "--json", "on the roof"); again != `{"id":"`+id+`"}` {
		t.Errorf("a retry of %s gave %s", id, again)
	}
	u.shows("on the roof,\xff\x00\n", "history")
	u.shows("\xff\x00\n", "history", "--last", "1")
	u.shows("", "history", "--last", "0")
	if got := u.run("status"); !strings.Contains(got, "alone") || !strings.Contains(got, "messages  2,") {
		t.Errorf("the status is\n%s", got)
	}
	node.stop(syscall.SIGTERM)
}

func TestTokenOverTCP(t *testing.T) {
	u := newUser(t)
	node, address := u.startNode("--api", "127.0.0.1:0", "--token", "secret")
	u.fails(exitFailed, "FLOODLIGHT_TOKEN", "status", "--api", address)
	u.env = append(u.env, "FLOODLIGHT_TOKEN=secret", "FLOODLIGHT_API="+address)
	u.run("status")
	if strings.Contains(u.run("status", "--help"), "=secret") {
		t.Error("the help shows the token")
	}
	node.stop(os.Interrupt)
}

func TestFollowersOutliveTheNode(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode()
	u.run("send", "one")
	history, inbox := u.start("history", "--follow"), u.start("inbox", "--follow")
	for _, next := range []struct {
		seen, sent string
		end        func()
	}{
		{"one", "two", func() { node.kill() }},
		{"two", "three", func() { node.stop(os.Interrupt) }},
	} {
		history.expect(next.seen)
		inbox.expect(next.seen)
		next.end()
		node, _ = u.startNode()
		u.run("send", next.sent)
	}
	history.expect("three")
	inbox.expect("three")
	u.fails(exitFailed, "is reading this inbox", "inbox")
	history.stop(os.Interrupt)
	inbox.stop(os.Interrupt)
	u.shows("", "inbox")
}

func TestHistoryFollowsANodeThatWasWiped(t *testing.T) {
	u := newUser(t)
	empty, _ := u.startNode("--data", "new")
	u.run("send", "new one")
	empty.kill()
	node, _ := u.startNode()
	u.run("send", "old one")
	history := u.start("history", "--follow")
	history.expect("old one")
	u.run("send", "old two")
	history.expect("old two")
	node.kill()
	u.startNode("--data", "new")
	history.expect("new one")
}

func TestInboxRepeatsNothingAfterARestore(t *testing.T) {
	u := newUser(t)
	data, backup := filepath.Join(u.home, "data"), filepath.Join(u.home, "backup")
	node, _ := u.startNode("--data", data)
	u.run("send", "one")
	node.stop(os.Interrupt)
	check(t, os.CopyFS(backup, os.DirFS(data)))

	node, _ = u.startNode("--data", data)
	u.shows("one", "inbox")
	u.run("send", "--key", "k", "two")
	u.shows("two", "inbox")
	u.shows("", "inbox")
	node.kill()

	u.startNode("--data", backup)
	u.run("send", "--key", "k", "two")
	u.run("send", "three")
	u.shows("three", "inbox")
	u.shows("one,two,three", "history")
}

func TestInboxKeepsWhatItCouldNotPrint(t *testing.T) {
	u := newUser(t)
	u.startNode()
	u.run("send", "one")
	u.run("send", "two")
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	check(t, reader.Close())
	var problems bytes.Buffer
	cmd := u.command("inbox")
	cmd.Stdout, cmd.Stderr = writer, &problems
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != exitFailed {
		t.Fatalf("printing to a closed pipe: %v: %s", err, &problems)
	}
	u.shows("one,two", "inbox")
	u.shows("", "inbox")
	u.run("send", "three")
	u.shows("three", "inbox")
}

func TestSOSCrossesTwoHopsOfLoopback(t *testing.T) {
	u := newUser(t)
	var peer []string
	for _, name := range []string{"a", "b", "c"} {
		node, _ := u.startNode(append(peer, "--data", name, "--api", "unix:"+name+".sock", "--radio", "lan", "--listen", "127.0.0.1:0", "--no-discovery")...)
		node.expect("node ")
		peer = []string{"--peer", strings.TrimPrefix(node.expect("its radio is on "), "its radio is on ")}
	}
	u.run("send", "--api", "unix:a.sock", "--sos", "help 🆘")
	u.start("inbox", "--api", "unix:c.sock", "--follow").expect("help 🆘")
	for deadline := time.Now().Add(patience); !strings.Contains(u.run("status", "--api", "unix:b.sock"), "2 of "); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the middle node does not show its two links")
		}
	}
	u.prints("A tree link .* A spare one", "status", "--api", "unix:b.sock")
}
