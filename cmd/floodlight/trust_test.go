package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/trust"
)

var countyKey = strings.Repeat("ab", 32)

func TestTrustChangesOnlyTheFolderThatIsMeant(t *testing.T) {
	u := newUser(t)
	add := []string{"trust", "add", countyKey, "County"}
	u.fails(exitFailed, "there is no folder", add...)
	node, _ := u.startNode()
	node.kill()
	if _, notes := u.exits(0, add...); !strings.Contains(notes, "No node is running") {
		t.Errorf("with no node it says %q", notes)
	}

	u.startNode("--data", "desk")
	for range 2 { // and again while a second node has the default folder
		u.fails(exitFailed, "does not use the default folder", add...)
		u.fails(exitFailed, "does not use the default folder", "trust", "remove", "County")
		u.fails(exitFailed, "does not use the default folder", "trust", "list")
		u.launch(u.command("node", "--radio", "none", "--api", "unix:second.sock")).lines.Scan()
	}
	u.fails(exitFailed, "there is no folder", append(add, "--data", "dsek")...)
	u.fails(exitFailed, "not a node's data folder", append(add, "--data", ".")...)
	if _, err := os.Stat(filepath.Join(u.home, "dsek")); err == nil {
		t.Error("a mistyped folder was made")
	}
	check(t, os.Mkdir(filepath.Join(u.home, "ready"), 0o700))
	for _, dir := range []string{"desk", "ready", "ready"} {
		if u.run(append(add, "--data", dir)...); u.run("trust", "list", "--data", dir) != countyKey+" County" {
			t.Errorf("%s does not trust the key", dir)
		}
	}
	if ready := filepath.Join(u.home, "ready"); os.Chown(ready, 4321, 4321) == nil { // as root alone can
		u.fails(exitFailed, "sudo -u", append(add, "--data", "ready")...)
	}
}

func TestDamagedTrustStopsNoSOS(t *testing.T) {
	u := newUser(t)
	line := countyKey + " County\n"
	list := trust.Path(filepath.Join(u.home, "phone"))
	check(t, os.MkdirAll(filepath.Dir(list), 0o700))
	for _, damaged := range []string{string(make([]byte, len(line))), line[:40], line + line[1:]} {
		check(t, os.WriteFile(list, []byte(damaged), 0o600))
		node, _ := u.startNode("--data", "phone")
		u.run("send", "--sos", "Two on the roof")
		u.fails(exitFailed, "keys.txt", "trust", "add", countyKey, "County", "--data", "phone")
		node.kill()
	}
}
