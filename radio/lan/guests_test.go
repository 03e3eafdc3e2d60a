package lan

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/internal/streams"
)

// site is a started radio that accepts every dial.
type site struct {
	*Radio
	events chan radio.Event // all but scans
}

func newSite(t *testing.T, cfg Config) site {
	cfg.Dir, cfg.Listen, cfg.NoDiscovery = t.TempDir(), "127.0.0.1:0", true
	s := site{must(New(cfg)), make(chan radio.Event, 64)}
	must(0, s.Start(func(events []radio.Event) {
		for _, e := range events {
			if e.Kind == radio.Asked {
				s.Accept(e.Link)
			} else if e.Kind != radio.Scanned {
				s.events <- e
			}
		}
	}))
	t.Cleanup(func() { _ = s.Stop() })
	s.SetBeacon([]byte("site"))
	return s
}

// dial needs no beacon to have come.
func (s site) dial(other site) {
	s.core.Heard(radio.Sighting{Peer: other.Limits().Addr}, endpoint{AddrPort: other.LocalAddr()})
	s.Dial(other.Limits().Addr)
}

func (s site) expect(t *testing.T, kind radio.EventKind) (e radio.Event) {
	t.Helper()
	select {
	case e = <-s.events:
	case <-time.After(patience):
	}
	if e.Kind != kind {
		t.Fatalf("got %+v, want an event of kind %d", e, kind)
	}
	return e
}

// caller names a meeting node that is not there, since the tests dial by hand.
var caller = Config{Meet: []string{"127.0.0.1:1"}}

func listing(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "sites.txt")
	must(0, os.WriteFile(file, []byte(text), 0o600))
	return file
}

func TestMeetingNodeLinksOnlyWithKeysWhileTheyAreListed(t *testing.T) {
	t.Parallel()
	guest, stranger := newSite(t, caller), newSite(t, caller)
	// The stranger's address is listed, as it would be if he had found another key for a guest's.
	file := listing(t, guest.Key()+" School\n"+stranger.Key()[:16]+strings.Repeat("0", 16))
	meeting := newSite(t, Config{Admit: file})
	stranger.dial(meeting)
	stranger.expect(t, radio.Down)
	meeting.dial(stranger)
	meeting.expect(t, radio.Down)
	guest.dial(meeting)
	guest.expect(t, radio.Up)
	meeting.expect(t, radio.Up)

	must(0, os.WriteFile(file, []byte(stranger.Key()), 0o600))
	meeting.expect(t, radio.Down)
	guest.expect(t, radio.Down)
	stranger.dial(meeting)
	meeting.expect(t, radio.Up)
}

func TestMeetingNodeTradesNoBeaconWithAStranger(t *testing.T) {
	t.Parallel()
	guest, stranger := newSite(t, caller), newSite(t, caller)
	meeting := newSite(t, Config{Admit: listing(t, guest.Key())})
	for s, want := range map[site]bool{guest: true, stranger: false} {
		conn, _, err := s.call(t.Context(), endpoint{AddrPort: meeting.LocalAddr()}, fullSegment)
		must(0, err)
		err = s.tradeBeacons(&carrier{stream: conn}, append(hello{forBeacons, 1}.encode(), s.ownDatagram(true).encode()...), meeting.LocalAddr())
		if byUDP := meeting.heardBy(s.ownDatagram(true), endpoint{AddrPort: s.LocalAddr()}, true); (err == nil) != want || byUDP != want {
			t.Errorf("listed: %v, heard: %v, and by TCP: %v", want, byUDP, err)
		}
	}
	if !meeting.admits(netip.MustParseAddr("2001:db8::1")) {
		t.Error("it ignores public IPv6 addresses")
	}
}

func TestListOfKeysAsPeopleSaveIt(t *testing.T) {
	key := streams.Key{0: 0xab, 15: 1}
	text := "# Sites\r\n\r\nnot a key\r\n  AB000000000000000000000000000001\tÉcole\r\n"
	for _, saved := range []string{text, "\ufeff" + text, must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))} {
		file := listing(t, saved)
		g := must(New(Config{Dir: t.TempDir(), Admit: file})).guests
		must(0, os.Remove(file))
		if g.reload() || !g.admits(key) || len(*g.keys.Load()) != 1 {
			t.Errorf("%q gives %v", saved, *g.keys.Load())
		}
		if _, err := New(Config{Dir: t.TempDir(), Admit: file}); err == nil {
			t.Error("a radio would start without its list")
		}
	}
}

func TestLinkToAThinPeerIsMarkedWhicheverEndDials(t *testing.T) {
	t.Parallel()
	far := newSite(t, Config{})
	near := newSite(t, Config{ThinPeers: []string{far.LocalAddr().String()}})
	for _, ends := range [][2]site{{near, far}, {far, near}} {
		ends[0].dial(ends[1])
		if !near.expect(t, radio.Up).Thin || far.expect(t, radio.Up).Thin {
			t.Error("the wrong end has marked it")
		}
	}
}

func TestNoBeaconGoesToThePeerOfARestingLink(t *testing.T) {
	t.Parallel()
	near, far := newSite(t, Config{}), newSite(t, Config{})
	near.dial(far)
	links := [...]radio.Link{near.expect(t, radio.Up).Link, far.expect(t, radio.Up).Link}
	near.Rest(links[0], true)
	far.Rest(links[1], true)
	if !near.resting.at(far.LocalAddr()) || !far.resting.at(near.LocalAddr()) {
		t.Error("an end would go on asking")
	}
	near.Close(links[0])
	if far.expect(t, radio.Down); near.resting.at(far.LocalAddr()) || far.resting.at(near.LocalAddr()) {
		t.Error("an end would not ask again")
	}
}

func TestKeyForAMeetingNodeIsStoredAndACopyGetsAnother(t *testing.T) {
	keyIn := func(dir string) string { return must(New(Config{Dir: dir, Meet: caller.Meet})).Key() }
	dir, copied := filepath.Join(t.TempDir(), "new"), t.TempDir()
	first := keyIn(dir)
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	must(0, os.Rename(dir, dir+"2")) // which changes a key that is bound to its boot
	if again := keyIn(dir + "2"); len(first) != 32 || again != first || keyIn(copied) == first {
		t.Errorf("it was %q, is %q, and a copy's is %q", first, again, keyIn(copied))
	}
}
