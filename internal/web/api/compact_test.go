package api

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/mesh/compact"
)

// The requests are the page's, with every field of its form. A new key in a trailer needs a phrase in package compact.
func TestCallsAndActsAreShortOnALink(t *testing.T) {
	const (
		where = `"at":{"lat":38.314159,"lon":-76.421356},"at_s":1799416000,"within_m":12`
		hers  = `"device":"0f1e2d3c4b5a6978"`
		// lockBytes is what a guest's call takes beyond that, so that she can end it after a wipe.
		lockBytes = 17
		boats     = `"name":"Boat 4","device":"8796a5b4c3d2e1f0"`
	)
	for _, roles := range [][2]Role{{Desk, Desk}, {Resident, Crew}} {
		r := shelterOn(t, t.TempDir())
		atMost := func(what string, most int) {
			page, err := r.node.Newest(floodlight.End, 1)
			check(t, err)
			body := page.Entries[0].Body
			short := len(compact.Shrink(nil, body))
			if t.Logf("%s has %d bytes, and %d on a link: %q", what, len(body), short, body); short == 0 || short > most {
				t.Errorf("%s should take at most %d", what, most)
			}
		}
		made := r.callAs(roles[0], fmt.Sprintf(`{"text":"Four of us upstairs, my father cannot walk, Elm St",`+
			`"name":"Luis Ortega","people":4,%s,%s}`, where, hers), "Idempotency-Key: 1")
		atMost("a call", 174/2+map[Role]int{Resident: lockBytes}[roles[0]])
		r.actAs(roles[0], made, `{"act":"update","text":"It has reached our beds",`+hers+`}`, "Idempotency-Key: 2").acted()
		atMost("an update", 307/2)
		r.actAs(roles[1], made, `{"act":"on_my_way",`+boats+`}`, "Idempotency-Key: 3").acted()
		atMost("an answer", 141/2)
		r.actAs(roles[1], made, `{"act":"resolved",`+boats+`}`, "Idempotency-Key: 4").acted()
		atMost("an answer that names an update", 80)
	}
}
