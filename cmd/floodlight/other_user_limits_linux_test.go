//go:build full

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAnotherUserNeedsTheDesksTokenToReadItsSheet(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--data", "desk", "--api", "127.0.0.1:0", "--https", "127.0.0.1:0")
	file, err := os.ReadFile(filepath.Join(u.home, "desk", "https", "desk.token"))
	check(t, err)
	token := strings.TrimSpace(string(file))
	for path, shown := range map[string]bool{"desk": false, "%64esk": false, "desk?token=": false, "crew": false, "desk?token=" + token: true} {
		if got := u.curlAsNobody(address + "/sheet/" + path); strings.Contains(got, token) != shown {
			t.Errorf("/sheet/%s gave her %.200q", path, got)
		}
	}
}

func (u *user) curlAsNobody(args ...string) string {
	curl := u.asNobody()
	curl.Path, curl.Args = "/usr/bin/env", append([]string{"env", "curl", "--silent", "--noproxy", "*"}, args...)
	out, err := curl.Output()
	check(u.t, err)
	return string(out)
}

func TestAnotherUserDoesNotSpeakForAnOfficesGuest(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	u.env = append(u.env, "FLOODLIGHT_API="+address)
	u.run("trust", "add", "--file", u.write("county.txt", u.run("trust", "key", "County EOC")))
	const guest, hers = call.GuestMark + "ann", "screen"
	for _, caller := range []string{guest, hers} {
		sender := map[string]func(...string) *exec.Cmd{guest: u.command, hers: u.asNobody}[caller]
		printed, err := sender("send", "--sos", string(call.Body{Text: "Help", Device: caller}.Encode())).Output()
		check(t, err)
		id, err := floodlight.ParseID(strings.TrimSpace(string(printed)))
		check(t, err)
		for _, act := range []call.Act{call.Update, call.Cancel, call.Resolved} {
			for _, device := range []string{"", caller} {
				said, err := u.asNobody("send", "--sos", string(call.Body{Act: act, Call: id, Seq: 1, Device: device}.Encode())).CombinedOutput()
				if (err == nil) != (device == hers) {
					t.Errorf("her %s as %q on the call of %q ended with %v: %s", act, device, caller, err, said)
				}
			}
		}
	}
}
