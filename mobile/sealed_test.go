package mobile

import (
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

func TestAnAppSealsAndItsReadersAreTheCountys(t *testing.T) {
	const marker = "under the heron"
	var air inproc.Air
	var all [5]*Node
	for i := range all {
		all[i] = open(t, t.TempDir(), &air, radio.Addr(1+i))
		air.SetRange(1, radio.Addr(1+i), i > 0)
	}
	stranger, desk, caller, crew, joe := all[0], all[1], all[2], all[3], all[4] // the stranger relays everything
	for _, n := range all[1:] {
		check(t, n.Trust(desk.Status().Identity, "County EOC"))
	}
	check(t, desk.Enrol(NewGrant(must(crew.Enrolment()).QRText, "Boat 7")))
	check(t, desk.Enrol(&Grant{Code: must(joe.Enrolment()).Code, Name: "Joe", Role: RoleVolunteer}))
	for began := time.Now(); caller.SealedFor() != "County EOC"; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the caller does not learn the county's key")
		}
	}
	id := must(caller.CallForHelp(&Draft{Name: "Ann Lee", Private: "The key is " + marker, At: NewPosition(38.3, -76.4)}, ""))
	reads := func(c *Call) bool {
		return c.Name == "Ann Lee" && strings.Contains(c.First.Text, marker) && c.SealsAnswers
	}
	lacksKey := func(c *Call) bool { return c.Sealed == "closed" && c.First.Text == SealedWords && !c.SealsAnswers }
	await(t, desk, id, reads)
	must(stranger.Answer(await(t, stranger, id, lacksKey), ActOnMyWay, &Draft{Name: "Boat 7"}))
	await(t, caller, id, func(c *Call) bool { return c.Neighbours == 1 && c.OnTheWay == 0 })
	must(crew.Answer(await(t, crew, id, reads), ActOnMyWay, NewDraft("We will look "+marker)))
	answered := func(text string) func(*Call) bool {
		return func(c *Call) bool {
			return c.Replies.Size() > 1 && (c.Replies.Get(0).Text == text || c.Replies.Get(1).Text == text)
		}
	}
	await(t, caller, id, answered("We will look "+marker))
	await(t, stranger, id, answered(SealedWords))
	must(joe.Answer(await(t, joe, id, lacksKey), ActOnMyWay, nil))
	await(t, joe, id, reads)
	await(t, caller, id, func(c *Call) bool { return c.OnTheWay == 2 })
	check(t, desk.Revoke(must(crew.Enrolment()).Code, false))
	await(t, caller, id, func(c *Call) bool { return c.OnTheWay == 1 })
}
