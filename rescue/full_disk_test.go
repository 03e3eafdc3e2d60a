package rescue_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/call/calltest"
	"floodlight.example/floodlight/radio"
)

// chatter has a crew answer calls that nobody holds, which fills disks and shows no other call.
func (v *valley) chatter(count int) {
	for range count {
		var unknown floodlight.ID
		copy(unknown[:], fmt.Sprint(v.Uint64()))
		body := call.Body{Act: call.OnMyWay, Call: unknown, Text: strings.Repeat("x", 200+v.IntN(800))}
		must(v.phones[calltest.Crew].Send(v.t.Context(), floodlight.KindSOS, body.Encode(), ""))
	}
}

// fillADisk ends a history. A new phone with a small disk catches up on the call, and gives up its messages file by
// file. No reader may then be told that it has ended while its first message is there, or that it is open again.
func (v *valley) fillADisk() {
	const small = calltest.OtherCrew
	p := v.phones[small]
	if v.HearAll(calltest.Caller); v.IntN(2) == 0 {
		_, _ = v.Do(calltest.Caller, call.Intent{Act: call.Cancel}, -time.Duration(v.IntN(2))*time.Hour) // it may be over already
	}
	v.HearAll(calltest.Crew)
	v.chatter(20)
	v.stop(small)
	v.check(os.RemoveAll(p.dir))
	p.limit = 400_000
	v.start(small)
	v.trustDesks(p)
	v.meet(small, calltest.Crew)
	v.air.SetRange(radio.Addr(1+small), radio.Addr(1+calltest.Crew), true)

	was := must(p.Call(v.t.Context(), v.id)).State
	for range 20 {
		if v.chatter(1 + v.IntN(40)); v.IntN(3) == 0 {
			v.stop(small)
			v.start(small)
		}
		time.Sleep(20 * time.Second)
		if _, err := p.Call(v.t.Context(), v.id); errors.Is(err, call.ErrNotFound) {
			return
		}
		held, _, shown := v.Look(small)
		for reader, got := range shown {
			if got.State != was && (got.State == call.StateOpen || slices.Contains(held, v.id)) {
				v.t.Fatalf("the call was %s, and on a full disk %s has it as %s", was, reader, got.State)
			}
		}
	}
}
