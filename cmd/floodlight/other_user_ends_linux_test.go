//go:build full

package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
)

func TestAnotherUserCannotEmptyTheInbox(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	id := u.run("send", "--api", address, "--sos", "Two on the roof")
	resume := fmt.Sprintf(`{"receipt": %q, "have": [%q]}`, strings.Repeat("1", 32), id)
	for _, request := range [][]string{{"-X", "POST", address + "/v1/inbox"}, {address + "/v1/inbox/resume", "-d", resume}} {
		if got := u.curlAsNobody(request...); !strings.Contains(got, `"forbidden"`) {
			t.Errorf("%q gave her %s", request, got)
		}
	}
	if got := u.run("inbox", "--api", address); !strings.Contains(got, "Two on the roof") {
		t.Errorf("the node's own user got %q", got)
	}
}

func TestAnotherUserEndsOnlyHerOwnCalls(t *testing.T) {
	for _, office := range []bool{false, true} {
		t.Run(fmt.Sprint("office ", office), func(t *testing.T) {
			u := newUser(t)
			node, address := u.startNode("--api", "127.0.0.1:0")
			if office {
				u.run("trust", "add", "--file", u.write("county.txt", u.run("trust", "key", "County EOC", "--api", address)))
			}
			type made struct {
				id, act, device string
				hers            bool
			}
			var calls []made
			for _, act := range []string{"cancel", "resolved"} {
				for _, device := range []string{"", "ann"} {
					body := fmt.Sprintf(`{"kind": "sos", "text": "Help", "device": %q}`, device)
					var hers struct {
						ID string `json:"id"`
					}
					check(t, json.Unmarshal([]byte(u.curlAsNobody(address+"/v1/messages", "-d", body)), &hers))
					roots := u.run("send", "--api", address, "--sos", fmt.Sprintf("Help\x1e"+`{"floodlight":1,"device":%q}`, device))
					calls = append(calls, made{roots, act, device, false}, made{hers.ID, act, device, true})
				}
			}
			node.kill()
			u.run("backup", "copy.zip")
			u.run("restore", "--data", "restored", "copy.zip")
			_, address = u.startNode("--api", "127.0.0.1:0", "--data", map[bool]string{true: "restored"}[office])
			for _, c := range calls {
				link := address + "/v1/calls/" + c.id
				said := u.curlAsNobody(link+"/acts", "-d", fmt.Sprintf(`{"act": %q, "device": %q}`, c.act, c.device))
				if open := strings.Contains(u.curlAsNobody(link), `"state":"open"`); open == c.hers {
					t.Errorf("after %+v, open is %v: %s", c, open, said)
				}
			}
		})
	}
}

func TestAnotherUserCanSayAsAHelperThatACallIsResolved(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	id := u.run("send", "--api", address, "--sos", "Help\x1e"+`{"floodlight":1,"device":"ann"}`)
	check(t, u.asNobody("send", "--api", address, "--sos", fmt.Sprintf("\x1e"+`{"floodlight":1,"act":"resolved","call":%q}`, id)).Run())
	if got := u.curlAsNobody(address + "/v1/calls/" + id); !strings.Contains(got, `"state":"open"`) {
		t.Errorf("the call is %s", got)
	}
}
