//go:build full

package ble

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/radiotest"
)

func TestConformance(t *testing.T)       { conform(t, modern) }
func TestConformanceLegacy(t *testing.T) { conform(t, legacy) }

func conform(t *testing.T, kind string) {
	if !inGuest(t) {
		return
	}
	radiotest.Run(t, func(t *testing.T) radiotest.Pair {
		const addressSeconds = 30 // the least that the kernel allows
		room := plugIn(t, kind, 2)
		phone := func(adapter string) func() radio.Radio {
			must(0, os.WriteFile("/sys/kernel/debug/bluetooth/"+adapter+"/rpa_timeout", fmt.Append(nil, addressSeconds), 0))
			dir := t.TempDir()
			return func() radio.Radio { return must(New(Config{Dir: dir, Adapter: adapter})) }
		}
		return radiotest.Pair{
			A: phone(room.name(0)), B: phone(room.name(1)),
			// Each adapter changes in its own time, and a kernel ignores a call from an address that it is connected to.
			Rotate: func() {
				address := func(i int) string {
					return string(must(os.ReadFile("/sys/kernel/debug/bluetooth/" + room.name(i) + "/random_address")))
				}
				a, b := address(0), address(1)
				time.Sleep(addressSeconds * time.Second)
				eventually(t, "new addresses", func() bool { return address(0) != a && address(1) != b })
			},
			Silence: func() {
				must(0, room.air.Signal(syscall.SIGSTOP))
				t.Cleanup(func() { must(0, room.air.Signal(syscall.SIGCONT)) })
			},
		}
	})
}

// diary is text that one goroutine writes while another looks.
type diary struct {
	mu   sync.Mutex
	text strings.Builder
}

func (d *diary) Write(text []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.text.Write(text)
}

func (d *diary) String() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.text.String()
}

// await waits for some text, and forgets everything so far.
func (d *diary) await(t *testing.T, text string) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Log(d)
		}
	}()
	eventually(t, text, func() bool { return strings.Contains(d.String(), text) })
	d.mu.Lock()
	defer d.mu.Unlock()
	d.text.Reset()
}

// station accepts every dial, greets on every link, and writes down its log and what it hears.
type station struct {
	*Radio
	diary
	heard sync.Map // addresses, by beacon
}

func newStation(t *testing.T, adapter, name string) *station {
	s := &station{}
	s.Radio = must(New(Config{Dir: t.TempDir(), Adapter: adapter, Logger: slog.New(slog.NewTextHandler(&s.diary, nil))}))
	must(0, s.Start(func(events []radio.Event) {
		for _, e := range events {
			switch e.Kind {
			case radio.Asked:
				s.Accept(e.Link)
			case radio.Up:
				s.Send(e.Link, []byte(name))
			case radio.Received:
				fmt.Fprintf(s, "greeted by %s\n", e.Frame)
			case radio.Down:
				fmt.Fprintln(s, "down")
			default:
				for _, sighting := range e.Sightings {
					s.heard.Store(string(sighting.Beacon), sighting.Peer)
				}
			}
		}
	}))
	t.Cleanup(func() { must(0, s.Stop()) })
	s.SetBeacon([]byte(name))
	return s
}

// find waits until a station is heard afresh.
func (s *station) find(t *testing.T, name string) radio.Addr {
	t.Helper()
	time.Sleep(2 * time.Second)
	s.heard.Clear()
	var addr any
	eventually(t, name, func() (ok bool) {
		addr, ok = s.heard.Load(name)
		return ok
	})
	return addr.(radio.Addr)
}

func TestAdapters(t *testing.T) {
	if !inGuest(t) {
		return
	}
	t.Run("EachIsCallerAndCalledAtOnce", func(t *testing.T) {
		room := plugIn(t, modern, 4)
		var ring []*station
		for i := range room.adapters {
			ring = append(ring, newStation(t, room.name(i), fmt.Sprint(i)))
		}
		// btvirt delivers data rightly only if a connection has the same number at both ends, as in this order.
		for _, from := range []int{0, 2, 1, 3} {
			to := (from + 1) % len(ring)
			ring[from].Dial(ring[from].find(t, fmt.Sprint(to)))
			ring[from].await(t, fmt.Sprint("greeted by ", to))
			ring[to].await(t, fmt.Sprint("greeted by ", from))
		}
		time.Sleep(20 * time.Second)
		for i, s := range ring {
			if s.String() != "" {
				t.Errorf("station %d then said: %s", i, s)
			}
		}
	})
	t.Run("AddressIsPrivateEvenAfterAReset", func(t *testing.T) {
		room := plugIn(t, modern, 2)
		a, _ := newStation(t, room.name(0), "a"), newStation(t, room.name(1), "b")
		first := a.find(t, "b")
		must(0, room.adapters[1].set(needed, powered)) // as the system's daemon does when it starts
		second := a.find(t, "b")
		for _, addr := range []radio.Addr{first, second} {
			const resolvable = 1 // in the top two bits
			if addr>>48 != randomAddr || addr>>46&3 != resolvable || first == second {
				t.Errorf("heard under %x and then %x", first, second)
			}
		}
	})
	t.Run("IsLeftAsItWasFound", func(t *testing.T) {
		room := plugIn(t, modern, 1)
		for _, before := range []settings{lowEnergy, lowEnergy | powered, needed} {
			must(0, room.adapters[0].set(room.settings(0), before))
			s := newStation(t, "", "a")
			time.Sleep(3 * time.Second)
			must(0, s.Stop())
			if adverts := must(room.adapters[0].do(readAdvertSlots, 8))[7]; room.settings(0) != before || adverts != 0 {
				t.Errorf("the settings %b became %b, with %d adverts", before, room.settings(0), adverts)
			}
		}
	})
	t.Run("AdvertOutlivesNoNode", func(t *testing.T) {
		room := plugIn(t, modern, 2)
		scanner, n := room.adapters[0], startNode(t, "killed", "--radio", "ble:"+room.name(1))
		must(0, scanner.take())
		heard := func() (heard bool) {
			scanner.found = func(report []byte) { heard = heard || bytes.Contains(report, []byte(advertHead)) }
			must(0, scanner.scan(time.Second, false))
			return heard
		}
		eventually(t, "the advert", heard)
		n.kill()
		eventually(t, "the advert to end", func() bool { return !heard() })
	})
}

func TestRecovery(t *testing.T) {
	if !inGuest(t) {
		return
	}
	t.Run("AnswersAfterEventsHavePiledUp", func(t *testing.T) {
		room := plugIn(t, modern, 2)
		newStation(t, room.name(0), "a")
		newStation(t, room.name(1), "b")
		time.Sleep(2 * time.Minute) // as for a node that is paused, nobody reads the room's own sockets
		if now := room.settings(0); now != needed {
			t.Errorf("the settings are %b", now)
		}
	})
	t.Run("SwitchedOffOrUnplugged", func(t *testing.T) {
		room := plugIn(t, modern, 2)
		a, _ := newStation(t, room.name(0), "a"), newStation(t, room.name(1), "b")
		relink := func() {
			a.await(t, "works again")
			a.Dial(a.find(t, "b"))
			a.await(t, "greeted by b")
		}
		must(0, room.adapters[0].set(needed, needed&^powered))
		a.await(t, "it is switched off")
		must(0, room.adapters[0].set(needed&^powered, needed))
		relink()
		room.unplug()
		a.await(t, "there is none")
		plugIn(t, modern, 2)
		relink()
		must(0, a.Stop())
	})
	t.Run("ControllerThatHangsAndWakes", func(t *testing.T) {
		for seconds := range 20 { // each leaves the kernel at another point of a round
			t.Run("", func(t *testing.T) {
				room := plugIn(t, []string{modern, legacy}[seconds%2], 2)
				a, _ := newStation(t, room.name(0), "a"), newStation(t, room.name(1), "b")
				time.Sleep(2*time.Second + time.Duration(seconds)*50*time.Millisecond)
				must(0, room.air.Signal(syscall.SIGSTOP))
				time.Sleep(time.Duration(seconds) * time.Second)
				must(0, room.air.Signal(syscall.SIGCONT))
				eventually(t, "a link", func() bool {
					a.Dial(a.find(t, "b"))
					time.Sleep(time.Second)
					return strings.Contains(a.String(), "greeted by b")
				})
			})
		}
	})
	t.Run("StuckKernelIsRestarted", func(t *testing.T) {
		room := plugIn(t, legacy, 2)
		a, b := newStation(t, room.name(0), "a"), newStation(t, room.name(1), "b")
		toB, toA := a.find(t, "b"), b.find(t, "a")
		reaches := func(s *station, addr radio.Addr) bool {
			time.Sleep(10 * time.Second) // for the last connection to end
			ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
			defer cancel()
			conn, err := openChannel(ctx, s.own, endpoint{deviceAddr{[6]byte(binary.BigEndian.AppendUint64(nil, uint64(addr))[2:]), randomAddr}, ownPSM})
			return err == nil && conn.Close() == nil
		}
		// Calls that cross exactly can leave either kernel, or both, with a connection that never ends.
		var stuck *station
		for round := 0; stuck == nil; round++ {
			if round == 60 {
				t.Fatal("this kernel does not get stuck, so the driver may no longer need to restart it")
			}
			var both sync.WaitGroup
			both.Go(func() { reaches(a, toB) })
			both.Go(func() { reaches(b, toA) })
			if both.Wait(); !reaches(a, toB) {
				stuck = a
			} else if !reaches(b, toA) {
				stuck = b
			}
		}
		other := map[*station]string{a: "b", b: "a"}[stuck]
		for range 4 {
			stuck.Dial(stuck.find(t, other))
			time.Sleep(dialTicks * time.Second)
		}
		stuck.await(t, "greeted by "+other)
	})
}
