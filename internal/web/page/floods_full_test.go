//go:build full

package page_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
)

func TestTheDeskListsAFloodSetsItAsideAndBringsItBack(t *testing.T) {
	v, p := newDesk(t)
	hall := v.laptop("hall", roll.Setting{})
	first := hall.say(call.Body{Text: "Guest 0", Device: guest("0"), Danger: call.Life})
	for i := 1; i < 30; i++ {
		hall.say(call.Body{Text: fmt.Sprint("Guest ", i), Device: guest(fmt.Sprint(i)), Danger: call.Life})
	}
	own := p.say(call.Body{Text: "By telephone"})
	v.Connect("desk", "hall")
	desk := p.openDesk(laptop)
	rows := func(count int) { desk.Until(fmt.Sprintf(`document.querySelectorAll("#rows tr").length === %d`, count)) }
	desk.See("#rows tr:first-child", "30 calls from one sender, 30 with a life in danger")
	desk.See("#totals", "31 open calls")
	rows(2)
	desk.Click("#rows tr:first-child .code")
	desk.See("#flood", "Nobody has enrolled")
	desk.Look("desk-flood")
	desk.Click("#flood .list-flood")
	desk.See("#range", "30")
	desk.Click("#flood .set-aside")
	desk.See("#rows tr:last-child", "Set aside: 30 calls")
	desk.See(deskRow(own)+".code", "")
	desk.Click("#flood .bring-back")
	desk.See("#rows tr:first-child", "30 calls from one sender")
	choose(desk, call.CodeOf(first).String())
}
