//go:build full

package main

import (
	"strings"
	"testing"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAnotherUserUpdatesOnlyHerOwnCalls(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	roots := u.run("send", "--api", address, "--sos", string(call.Body{Text: "Help", Device: "ann"}.Encode()))
	var hers struct {
		ID string `json:"id"`
	}
	check(t, json.Unmarshal([]byte(u.curlAsNobody(address+"/v1/messages", "-d", `{"kind": "sos", "text": "Help", "device": "bob"}`)), &hers))
	for _, c := range []struct {
		id, device string
		taken      bool
	}{{roots, "ann", false}, {hers.ID, "bob", true}} {
		link := address + "/v1/calls/" + c.id
		said := u.curlAsNobody(link+"/acts", "-d", `{"act": "update", "device": "`+c.device+`", "people": 77}`)
		if strings.Contains(u.curlAsNobody(link), `"people":77`) != c.taken || strings.Contains(said, "not_yours") == c.taken {
			t.Errorf("her update of %s's call got %s", c.device, said)
		}
	}
}
