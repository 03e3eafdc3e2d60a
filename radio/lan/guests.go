package lan

import (
	"encoding/hex"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"floodlight.example/floodlight/internal/support/textfile"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/internal/streams"
)

const (
	mostGuestBytes = 1 << 20
	// guestTicks spaces the readings of the list.
	guestTicks = 4
)

// guests is the list of Config.Admit. Anyone can put any address in a beacon, so only a link's handshake proves that
// a radio is on it. A nil list admits everyone.
type guests struct {
	file string
	log  *slog.Logger
	keys atomic.Pointer[map[radio.Addr]streams.Key]

	text, fault string // at the last reading
	mentions    rate.Sometimes
}

func newGuests(file string, log *slog.Logger) (*guests, error) {
	g := &guests{file: file, log: log, mentions: rate.Sometimes{Interval: time.Minute}}
	text, err := g.read()
	if err != nil && text == "" {
		return nil, fmt.Errorf("the list of keys to admit: %w", err)
	}
	g.take(text)
	return g, nil
}

func (g *guests) read() (string, error) {
	file, err := os.Open(g.file)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return textfile.Read(file, mostGuestBytes)
}

// reload reports whether the list has changed. One that cannot be read stays as it was.
func (g *guests) reload() bool {
	text, err := g.read()
	if err != nil && text == "" {
		if err.Error() != g.fault {
			g.log.Warn("the list of keys to admit cannot be read, so the last one holds", "error", err)
		}
		g.fault = err.Error()
		return false
	}
	if g.fault = ""; text == g.text {
		return false
	}
	g.take(text)
	return true
}

// take reads a key from the start of each line. The rest of a line is for people.
func (g *guests) take(text string) {
	keys := map[radio.Addr]streams.Key{}
	for number, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		if raw, err := hex.DecodeString(words[0]); err == nil && len(raw) == len(streams.Key{}) {
			keys[streams.Key(raw).Addr()] = streams.Key(raw)
		} else {
			g.log.Warn("a line admits nobody, since it does not begin with a radio key of 32 hex digits", "file", g.file, "line", number+1)
		}
	}
	g.text = text
	g.keys.Store(&keys)
	g.log.Info("only listed radios may link", "file", g.file, "keys", len(keys))
}

func (g *guests) admits(key streams.Key) bool {
	if g == nil {
		return true
	}
	listed, ok := (*g.keys.Load())[key.Addr()]
	return ok && listed == key
}

// heeds reports whether a beacon claims to be from a listed radio.
func (g *guests) heeds(addr radio.Addr, from netip.AddrPort) bool {
	if g == nil {
		return true
	}
	_, listed := (*g.keys.Load())[addr]
	if !listed {
		g.mentions.Do(func() {
			g.log.Warn("a radio that is not listed has been ignored", "key_begins", fmt.Sprintf("%016x", uint64(addr)), "from", from)
		})
	}
	return listed
}

// Key implements radio.Keyed. It is what another radio's Config.Admit lists. Without Config.Meet it would not last, and is empty.
func (r *Radio) Key() string {
	if len(r.cfg.Meet) == 0 {
		return ""
	}
	key := r.core.Key()
	return hex.EncodeToString(key[:])
}
