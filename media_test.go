package floodlight_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
	"floodlight.example/floodlight/radio/multi"
)

// slowAir carries one frame at a time, at the rate of phones' Bluetooth, behind a buffer of any size.
type slowAir struct {
	inproc.Air
	mu     sync.Mutex
	freeAt time.Time
}

const slowBitsPerSecond = 100_000

func (a *slowAir) radio(addr radio.Addr) radio.Radio {
	limits := inproc.DefaultLimits(addr)
	limits.BitsPerSecond = slowBitsPerSecond
	return &slowRadio{Radio: a.NewRadio(limits), air: a, queue: make(chan dueEvent, 1<<14)}
}

func (a *slowAir) carry(bytes int) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := time.Now(); a.freeAt.Before(now) {
		a.freeAt = now
	}
	a.freeAt = a.freeAt.Add(time.Duration(bytes+40) * 8 * time.Second / slowBitsPerSecond)
	return a.freeAt.Add(30 * time.Millisecond)
}

type slowRadio struct {
	radio.Radio
	air   *slowAir
	queue chan dueEvent
	work  sync.WaitGroup
}

type dueEvent struct {
	radio.Event
	at time.Time
}

func (r *slowRadio) Start(deliver func([]radio.Event)) error {
	r.work.Go(func() {
		for e := range r.queue {
			time.Sleep(time.Until(e.at))
			deliver([]radio.Event{e.Event})
		}
	})
	return r.Radio.Start(func(events []radio.Event) {
		for _, e := range events {
			due := dueEvent{Event: e}
			if due.Frame, due.Beacon, due.Sightings = bytes.Clone(e.Frame), bytes.Clone(e.Beacon), slices.Clone(e.Sightings); e.Kind == radio.Received {
				due.at = r.air.carry(len(e.Frame))
			}
			r.queue <- due
		}
	})
}

func (r *slowRadio) Stop() error {
	err := r.Radio.Stop()
	close(r.queue)
	r.work.Wait()
	return err
}

// Every node has both radios, and the phone in the middle is out of reach of any Wi-Fi.
func TestTwoWiFiGroupsThatOneBluetoothPhoneJoinsGetAllThatIsSaved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const each, phone, ble = 3, 7, 100
		var wifi inproc.Air
		var bluetooth slowAir
		var nodes []*floodlight.Node
		for addr := radio.Addr(1); addr <= phone; addr++ {
			for other := addr + 1; other < phone; other++ {
				wifi.SetRange(addr, other, (addr-1)/each == (other-1)/each)
			}
			bluetooth.SetRange(ble+addr, ble+phone, addr%each == 0)
			both := multi.New(wifi.NewRadio(inproc.DefaultLimits(addr)), bluetooth.radio(ble+addr))
			nodes = append(nodes, must(floodlight.Open(floodlight.Config{Dir: t.TempDir(), Radio: both})))
			defer nodes[addr-1].Close()
		}
		time.Sleep(40 * time.Second)
		var mu sync.Mutex
		var sends sync.WaitGroup
		savedAt, random := map[floodlight.ID]time.Time{}, rand.NewChaCha8([32]byte{})
		for i := range 400 { // 10 a second, of which under half fit
			kind, body := floodlight.KindStatus, make([]byte, 700)
			if _, _ = random.Read(body); i%40 == 0 {
				kind = floodlight.KindSOS
			}
			sends.Go(func() {
				id, err := nodes[i%phone].Send(t.Context(), kind, body, "")
				if _, full := errors.AsType[*floodlight.MeshFullError](err); err != nil && (!full || kind == floodlight.KindSOS) {
					t.Errorf("%v: %v", kind, err)
				} else if err == nil {
					mu.Lock()
					defer mu.Unlock()
					savedAt[id] = time.Now()
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		sends.Wait()
		if s := nodes[each-1].Status(); !slices.ContainsFunc(s.Links, func(l floodlight.Link) bool { return l.Path == floodlight.PathSlow }) {
			t.Errorf("a group's edge has the links %+v", s.Links)
		}
		time.Sleep(30 * time.Second)
		if t.Logf("%d were saved", len(savedAt)); len(savedAt) <= 400/40 { // the simulator's test, whose draws are fixed, judges how many
			t.Error("none of them is a status")
		}
		for i, node := range nodes {
			if err := holdsInTime(node, savedAt); err != nil {
				t.Errorf("node %d: %v", i, err)
			}
		}
	})
}

func holdsInTime(node *floodlight.Node, savedAt map[floodlight.ID]time.Time) error {
	count := 0
	for page := must(node.History(floodlight.Start, 0)); len(page.Entries) > 0; page = must(node.History(page.Next, 0)) {
		for _, entry := range page.Entries {
			if count++; entry.Arrived.Sub(savedAt[entry.ID]) > 30*time.Second {
				return fmt.Errorf("a message took %v", entry.Arrived.Sub(savedAt[entry.ID]))
			}
		}
	}
	if count != len(savedAt) {
		return fmt.Errorf("it has %d of %d", count, len(savedAt))
	}
	return nil
}
