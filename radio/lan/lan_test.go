package lan

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/flynn/noise"

	"floodlight.example/floodlight/radio"
)

const patience = 30 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// station is a radio whose node accepts every dial, and passes on what it hears.
type station struct {
	*Radio
	t     *testing.T
	heard chan radio.Event
}

func newStation(t *testing.T, r *Radio) station {
	t.Helper()
	s := station{r, t, make(chan radio.Event, 4096)}
	err := r.Start(func(events []radio.Event) {
		for _, e := range events {
			if e.Kind == radio.Asked {
				r.Accept(e.Link)
			}
			e.Frame = bytes.Clone(e.Frame)
			if e.Kind != radio.Drained && (e.Kind != radio.Scanned || len(e.Sightings) > 0) {
				s.heard <- e
			}
		}
		r.Flush()
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = r.Stop() })
	r.SetBeacon([]byte("station"))
	return s
}

// expect skips scans, unless it is a scan that is expected.
func (s station) expect(kind radio.EventKind) radio.Event {
	s.t.Helper()
	for timeout := time.After(patience); ; {
		select {
		case e := <-s.heard:
			if e.Kind == kind {
				return e
			} else if e.Kind != radio.Scanned {
				s.t.Fatalf("got %+v, want an event of kind %d", e, kind)
			}
		case <-timeout:
			s.t.Fatalf("no event of kind %d", kind)
		}
	}
}

func (s station) connect() net.Conn {
	conn := must(net.Dial("tcp4", s.LocalAddr().String()))
	s.t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience))
	return conn
}

// bareLink links to the station with no radio, so that a test decides every byte that follows.
func (s station) bareLink() (net.Conn, session, radio.Link) {
	s.t.Helper()
	conn, key := s.connect(), must(loadKey(s.t.TempDir()))
	session := must(handshake(conn, key, s.limits.Addr))
	if asked := s.expect(radio.Asked); asked.Peer != addrOf(key.Public) {
		s.t.Fatalf("Asked names %d, not the holder of the key", asked.Peer)
	}
	return conn, session, s.expect(radio.Up).Link
}

func expectHangUp(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the radio kept the connection")
	}
}

func TestForgedBeaconGivesNoLink(t *testing.T) {
	t.Parallel()
	victim, impostor := newStation(t, onLoopback(t, t.TempDir())), newStation(t, onLoopback(t, t.TempDir()))
	honestDir := t.TempDir()
	honestAddr := onLoopback(t, honestDir).Limits().Addr
	impostor.sendDatagram(datagram{from: honestAddr}, victim.LocalAddr())
	victim.expect(radio.Scanned)
	victim.Dial(honestAddr)
	victim.expect(radio.Down)

	// The forged endpoint does not keep the real holder of the address out.
	honest := newStation(t, onLoopback(t, honestDir, victim.LocalAddr()))
	victim.expect(radio.Scanned)
	victim.Dial(honestAddr)
	victim.expect(radio.Up)
	honest.expect(radio.Asked)
}

func TestPublicKeyAloneAsksNobody(t *testing.T) {
	t.Parallel()
	s := newStation(t, onLoopback(t, t.TempDir()))
	borrowed := noise.DHKey{Public: must(loadKey(t.TempDir())).Public, Private: must(loadKey(t.TempDir())).Private}
	conn := s.connect()
	must(handshake(conn, borrowed, s.limits.Addr))
	expectHangUp(t, conn)
	s.bareLink() // whose Asked must be the first
}

func TestBadRecordEndsTheLink(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(s session, first []byte) []byte{
		"replayed": func(_ session, first []byte) []byte { return first },
		"altered": func(s session, _ []byte) []byte {
			record := must(s.sealRecord(nil, 0, appendFrame(nil, []byte("second"))))
			record[5] ^= 1
			return record
		},
		"long frame": func(s session, _ []byte) []byte {
			return must(s.sealRecord(nil, 0, appendFrame(nil, make([]byte, frameBytes+1))))
		},
		"long record": func(session, []byte) []byte { return bytes.Repeat([]byte{0xff}, 1<<16) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStation(t, onLoopback(t, t.TempDir()))
			conn, session, _ := s.bareLink()
			first := must(session.sealRecord(nil, 0, appendFrame(nil, []byte("first"))))
			must(conn.Write(first))
			if got := s.expect(radio.Received).Frame; string(got) != "first" {
				t.Fatalf("received %q", got)
			}
			_, _ = conn.Write(spoil(session, first))
			s.expect(radio.Down)
		})
	}
}

func TestSilentLinkEndsAndIdleLinkLasts(t *testing.T) {
	t.Parallel()
	a := newStation(t, onLoopback(t, t.TempDir()))
	b := newStation(t, onLoopback(t, t.TempDir(), a.LocalAddr()))
	b.expect(radio.Scanned)
	idle := b.Dial(a.limits.Addr)
	a.expect(radio.Asked)
	a.expect(radio.Up)
	b.expect(radio.Up)

	_, _, silent := a.bareLink()
	if down := a.expect(radio.Down); down.Link != silent {
		t.Fatal("the idle link ended, though both its ends are alive")
	}
	b.Send(idle, []byte("still here"))
	b.Flush()
	a.expect(radio.Received)
}

func TestStrangersAreBoundedAndShutNobodyOut(t *testing.T) {
	t.Parallel()
	s := newStation(t, onLoopback(t, t.TempDir()))
	browser := s.connect()
	must(browser.Write([]byte("GET / HTTP/1.1\r\n\r\n")))
	expectHangUp(t, browser)
	for range 3 * maxStrangers {
		s.connect()
	}
	s.bareLink()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.strangers) > maxStrangers {
		t.Errorf("%d handshakes are under way", len(s.strangers))
	}
}

// A socket that takes only half at once sends the rest of every record through the writer goroutine.
func TestFramesKeepTheirOrderThroughTheWriter(t *testing.T) {
	t.Parallel()
	s := newStation(t, onLoopback(t, t.TempDir()))
	conn, session, id := s.bareLink()
	must(conn.Write(must(session.sealRecord(nil, 0, appendFrame(nil, []byte("the reader has begun"))))))
	s.expect(radio.Received)
	s.mu.Lock()
	s.find(id).conn = fullSocket{s.find(id).conn}
	s.mu.Unlock()
	var want, got []byte
	for i := range 200 {
		want = append(want, byte(i))
		s.Send(id, want[i:])
		s.Flush()
	}
	for in := newRecordReader(conn); len(got) < len(want); {
		_, frames, err := parseRecord(must(session.openRecord(in)), nil)
		got = append(got, bytes.Join(must(frames, err), nil)...)
	}
	if !bytes.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

type fullSocket struct{ stream }

func (f fullSocket) TryWrite(data []byte) int { return f.stream.TryWrite(data[:len(data)/2]) }

func TestPeerByName(t *testing.T) {
	t.Parallel()
	a := newStation(t, onLoopback(t, t.TempDir()))
	_, port, _ := net.SplitHostPort(a.LocalAddr().String())
	b := newStation(t, must(New(Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", NoDiscovery: true, Peers: []string{"localhost:" + port}})))
	if got := b.expect(radio.Scanned).Sightings[0].Peer; got != a.limits.Addr {
		t.Errorf("heard %d, want %d", got, a.limits.Addr)
	}
}

func TestBadConfig(t *testing.T) {
	for _, peer := range []string{"", ":1", "host:0", "host:65536", "host:http", "::1", "http://host:1"} {
		if _, err := New(Config{Dir: t.TempDir(), Peers: []string{peer}}); err == nil {
			t.Errorf("the peer %q was accepted", peer)
		}
	}
	first := newStation(t, onLoopback(t, t.TempDir()))
	second := must(New(Config{Dir: t.TempDir(), Listen: first.LocalAddr().String(), NoDiscovery: true}))
	if second.Start(func([]radio.Event) {}) == nil {
		t.Error("two radios listen on one address")
	}
}

func TestKeyIsPrivateAndReplacedIfTorn(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, keyFile)
	if err := os.WriteFile(path, []byte("torn"), 0o644); err != nil {
		t.Fatal(err)
	}
	if first, second := must(loadKey(dir)), must(loadKey(dir)); !bytes.Equal(first.Public, second.Public) {
		t.Error("the key changed")
	}
	if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 && runtime.GOOS != "windows" {
		t.Errorf("the key's mode is %v", mode)
	}
}

func TestNeighboursAreBounded(t *testing.T) {
	all := neighbours{}
	at := func(port int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(port)) }
	for i := range 3 * maxNeighbours {
		all.heard(datagram{from: radio.Addr(i + 1)}, at(1))
	}
	all.heard(datagram{from: 1}, at(2))
	all.tried(1, at(2), true)
	for port := range 100 {
		all.heard(datagram{from: 1}, at(port))
	}
	if endpoints := all.endpoints(1); len(endpoints) != maxEndpoints || endpoints[0] != at(2) {
		t.Errorf("endpoints are %v, want the one that worked first", endpoints)
	}
	if held, seen := len(all), len(all.scan(radio.Filter{})); held != maxNeighbours || seen != maxSightings {
		t.Errorf("%d neighbours, %d sightings", held, seen)
	}
	for range forgetScans {
		all.scan(radio.Filter{})
	}
	if len(all) != 0 {
		t.Errorf("%d silent neighbours are remembered", len(all))
	}
}
