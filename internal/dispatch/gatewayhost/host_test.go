package gatewayhost_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/modem"
	"floodlight.example/floodlight/internal/modem/modemtest"
)

const sos, status = floodlight.KindSOS, floodlight.KindStatus

func pair(t *testing.T, air *modemtest.KISS) (a, b *island) {
	return newIsland(t, newSocket(t, on(air)).kiss("", quick)), newIsland(t, newSocket(t, on(air)).kiss("", quick))
}

func (i *island) checkIn(name string) floodlight.ID {
	return i.send(status, string(must(call.ComposeCheckIn(call.Speaker{}, name, "")).Encode()))
}

func TestWhatMattersCrossesAndStatusStaysHome(t *testing.T) {
	t.Parallel()
	a, b := pair(t, new(modemtest.KISS))
	long := make([]byte, floodlight.MaxBodyBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(long)
	chat, plea := a.send(status, "Nice weather"), a.send(sos, "Two on the roof")
	b.gets(plea, a.send(sos, string(long)), a.checkIn("Ann"), a.checkIn("Bob"))
	a.gets(must(b.Writer.Act(t.Context(), plea, call.Speaker{}, call.Intent{Act: call.OnMyWay}, "")).ID)
	if err := a.Herald.Set(t.Context(), roll.Setting{Name: "Fairview School", Kind: roll.Shelter}); err != nil {
		t.Fatal(err)
	}
	b.gets(must(a.Node.Newest(floodlight.End, 1)).Entries[0].ID)
	if b.has(chat) {
		t.Error("a plain status has crossed")
	}
	if got := must(b.Node.Take(t.Context(), floodlight.Receipt{}, 0)); len(got.Messages) == 0 {
		t.Error("nothing is handed over")
	}
}

func TestRestartRemembersWhatWasCarried(t *testing.T) {
	t.Parallel()
	a, b := pair(t, new(modemtest.KISS))
	b.gets(a.send(sos, "Help"), a.checkIn("Ann"), a.checkIn("Bob"))
	b.restart()
	b.gets(a.send(sos, "More"))
	if b.gateway.Status().Taken > 1 {
		t.Errorf("it took %d messages for one that was new", b.gateway.Status().Taken)
	}
	await(t, "it held all four", func() bool { return b.gateway.Status().Held == 4 })
}

func TestModemThatFailsIsNamedAndTriedAgainAndNothingIsLost(t *testing.T) {
	t.Parallel()
	for cause, broken := range map[string]func(net.Conn){
		"":                       nil,
		"nothing has been heard": func(wire net.Conn) { _, _ = io.Copy(io.Discard, wire) },
		"make no sense":          func(wire net.Conn) { _, _ = io.Copy(wire, strings.NewReader(strings.Repeat("cmd: ?EH\r\n", 99))) },
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			var air modemtest.KISS
			plug := newSocket(t, on(&air))
			cfg := plug.kiss("", quick)
			cfg.Silence = 3 * time.Second
			a, b := newIsland(t, cfg), newIsland(t, newSocket(t, on(&air)).kiss("", quick))
			b.gets(a.send(sos, "Before"))
			plug.plug(broken)
			await(t, "it named the fault", func() bool { fault := a.gateway.Status().Fault; return fault != "" && strings.Contains(fault, cause) })
			out, in := a.send(sos, "Out"), b.send(sos, "In")
			await(t, "it showed its queue", func() bool { s := a.gateway.Status(); return s.Fault != "" && s.Waiting > 0 })
			plug.plug(on(&air))
			b.gets(out)
			a.gets(in)
			await(t, "the fault had ended", func() bool {
				ended := a.gateway.Status().Fault == ""
				if !ended { // the channel must not fall silent meanwhile
					a.gets(b.send(sos, "More"))
				}
				return ended
			})
		})
	}
}

func TestAbsentModemIsLookedForEverySecond(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var tries []time.Time
	newIsland(t, gatewayhost.Config{Open: func(context.Context) (modem.Modem, error) {
		mu.Lock()
		defer mu.Unlock()
		tries = append(tries, time.Now())
		return nil, fs.ErrNotExist
	}})
	await(t, "a late try came soon after the one before", func() bool {
		mu.Lock()
		defer mu.Unlock()
		n := len(tries)
		return n > 3 && tries[n-1].Sub(tries[n-2]) < 2*time.Second
	})
}

func TestAmateurModeGivesItsCallSignAndSendsNothingObscured(t *testing.T) {
	t.Parallel()
	var air modemtest.KISS
	a, b := newIsland(t, newSocket(t, on(&air)).kiss("K3ABC-7", quick)), newIsland(t, newSocket(t, on(&air)).kiss("W1AW", quick))
	cipher := a.send(sos, "\xff\xfe a program's own cipher")
	sealed := a.send(sos, "\x1e"+`{"floodlight":1,"act":"withdraw","call":"`+call.NoCall.String()+`","does":"sealed"}`)
	b.gets(a.send(sos, "Plain"), a.checkIn("Ann")) // which waits until no SOS does
	b.hears(1)
	if heard := b.gateway.Status().Heard; b.has(cipher) || b.has(sealed) || bytes.Contains(air.Air(), []byte("cipher")) || heard[0].Name != "K3ABC-7" {
		t.Errorf("something obscured has crossed, or it hears %v", heard)
	}
}

func TestDutyOutlastsARestart(t *testing.T) {
	t.Parallel()
	var air modemtest.KISS
	scarce := quick
	scarce.Duty = 0.0005 // 300 ms, or about 1,900 bytes
	a, b := newIsland(t, newSocket(t, on(&air)).kiss("K3ABC", scarce)), newIsland(t, newSocket(t, on(&air)).kiss("", quick))
	for i := range 40 {
		a.send(sos, fmt.Sprint("Call ", i))
	}
	await(t, "it had used its duty", func() bool { return a.gateway.Status().Sending > 0.6*scarce.Duty })
	for range 2 {
		a.restart()
	}
	b.Close()
	sent := 0
	for frame := range bytes.SplitSeq(air.Air(), []byte{0xc0}) {
		if bytes.Contains(frame, []byte("\x96\x66\x82\x84\x86")) { // the call sign
			sent += len(frame)
		}
	}
	if most := int(scarce.Duty * 600 * scarce.BitsPerSecond / 8); sent == 0 || sent > most {
		t.Errorf("it has sent %d bytes of its %d", sent, most)
	}
}

func TestNewGatewayGetsDangerFirstAndEndedCallsLast(t *testing.T) {
	t.Parallel()
	var air modemtest.KISS
	a := newIsland(t, newSocket(t, on(&air)).kiss("", quick))
	calls := func(in call.Intent) floodlight.ID { return must(a.Writer.Call(t.Context(), call.Speaker{}, in, "")).ID }
	life, open := calls(call.Intent{Text: "Drowning", Danger: call.Life}), calls(call.Intent{Text: "Open"})
	var ended []floodlight.ID
	for i := range 6 {
		ended = append(ended, calls(call.Intent{Text: fmt.Sprint("Ended ", i), Danger: call.Life}))
		must(a.Writer.Act(t.Context(), ended[i], call.Speaker{}, call.Intent{Act: call.Cancel}, ""))
	}
	a.restart()
	await(t, "it had ranked them", func() bool { return a.gateway.Status().Ended == len(ended) })
	b := newIsland(t, newSocket(t, on(&air)).kiss("", quick))
	b.gets(append(ended, life, open)...)
	await(t, "they were all in history", func() bool { return len(b.calls()) == 2+len(ended) })
	if first := b.calls()[:2]; first[0].First.Message.ID != life || first[1].First.Message.ID != open {
		t.Errorf("it got %q and %q first", first[0].First.Text, first[1].First.Text)
	}
}
