//go:build full

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAnotherUserCallsForHelpButDoesNotSpeakForTheOffice(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--data", "desk", "--api", "127.0.0.1:0", "--https", "127.0.0.1:0")
	u.env = append(u.env, "FLOODLIGHT_API="+address)
	nobody := func(allowed bool, args ...string) string {
		t.Helper()
		cmd := u.asNobody(args...)
		var said strings.Builder
		cmd.Stderr = &said
		out, err := cmd.Output()
		if allowed != (err == nil) || !allowed && !strings.Contains(said.String(), "only") {
			t.Errorf("%q ended with %v: %s", args, err, &said)
		}
		return strings.TrimSpace(string(out))
	}
	say := func(allowed bool, body call.Body) {
		t.Helper()
		body.Seq, body.Text = 1, "Go home"
		nobody(allowed, "send", "--sos", string(body.Encode()))
	}
	say(false, call.Body{Act: call.Announce, Topic: "early"})
	nobody(true, "send", "A status, while the node is no office")
	u.run("trust", "add", "--data", "desk", "--file", u.write("county.txt", u.run("trust", "key", "County EOC")))

	hers, err := floodlight.ParseID(nobody(true, "send", "--sos", "Two on the roof"))
	check(t, err)
	anns, err := floodlight.ParseID(u.run("send", "--sos", string(call.Body{Text: "Help", Device: "ann"}.Encode())))
	check(t, err)
	nobody(false, "notice", "send", "Go home")
	nobody(false, "send", "Go home")
	nobody(false, "close", anns.String())
	nobody(false, "exercise", "start")
	nobody(false, "station", "set", "Elsewhere")
	say(false, call.Body{Act: call.OnMyWay, Call: anns})
	say(false, call.Body{Act: call.Resolved, Call: anns})
	say(true, call.Body{Act: call.Update, Call: hers})
	say(true, call.Body{Act: call.Resolved, Call: hers})

	token, err := os.ReadFile(filepath.Join(u.home, "desk", "https", "desk.token"))
	check(t, err)
	nobody(true, "notice", "send", "Leave now", "--token", strings.TrimSpace(string(token)))
	u.expectInForce("Leave now")
}

func (u *user) asNobody(args ...string) *exec.Cmd {
	cmd := u.command(args...)
	check(u.t, os.Chmod(cmd.Path, 0o755))
	binary, err := os.Open(cmd.Path) // which she may have no way to by its path
	check(u.t, err)
	u.t.Cleanup(func() { binary.Close() })
	cmd.Path, cmd.ExtraFiles, cmd.Dir = "/proc/self/fd/3", []*os.File{binary}, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	return cmd
}

func TestAnotherUserCannotGuessAShortTokenAtWill(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0", "--token", "short")
	for guess := range 200 {
		if said, _ := u.asNobody("status", "--api", address, "--token", strconv.Itoa(guess)).CombinedOutput(); strings.Contains(string(said), "wrong tokens") {
			u.run("status", "--api", address, "--token", "short")
			return
		}
	}
	t.Error("she has guessed 200 times")
}
