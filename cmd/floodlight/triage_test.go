package main

import (
	"strings"
	"testing"
)

func TestTriageOfARowPrintsItsDuplicatesLastWords(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	u.run("trust", "add", "--file", u.write("county.txt", u.run("trust", "key", "County EOC", "--api", address)))
	main := u.run("send", "--api", address, "--sos", "Basement wet")
	u.run("dispatch", "join", u.run("send", "--api", address, "--sos", "He has stopped breathing"), main, "--api", address)
	if said := u.run("dispatch", "triage", main, "low", "--api", address); !strings.Contains(said, "stopped breathing") {
		t.Error(said)
	}
}
