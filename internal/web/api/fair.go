package api

import (
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/web/gate"
)

// ration limits one kind of message, for each phone and for each address.
type ration struct {
	phones, addresses *gate.Buckets
	// newcomers, unless it is nil, pays in place of addresses for a phone's first message, which known tells.
	newcomers *gate.Buckets
	known     repeats
}

// take charges the address only for what its phones may send, so that a runaway phone leaves room for the others there.
func (r ration) take(now time.Time, address, device string) (refund func(), err error) {
	phone, shared, forget := address+" "+device, r.addresses, func() {}
	if wait, taken := r.phones.Take(now, phone, 0); !taken {
		return nil, tooFast(overRation, wait)
	}
	if r.newcomers != nil {
		var known bool
		if known, forget = r.known.note(now, phone); !known {
			shared = r.newcomers
		}
	}
	undo := func() { r.phones.GiveBack(phone); forget() }
	giveBack, err := takeShared(now, shared, address)
	if err != nil {
		undo()
		return nil, err
	}
	return func() { undo(); giveBack() }, nil
}

func takeShared(now time.Time, shared *gate.Buckets, address string) (refund func(), err error) {
	if wait, taken := shared.Take(now, address, 0); !taken {
		return nil, tooFast(overRation, wait)
	}
	return func() { shared.GiveBack(address) }, nil
}

const overRation = "such messages have come from this phone or its address"

func tooFast(what string, wait time.Duration) error {
	seconds := int(math.Ceil(wait.Seconds()))
	p := problem(http.StatusTooManyRequests, "too_fast", "too many %s; try again in %d s", what, seconds)
	p.RetryAfterSeconds = seconds
	return p
}

// repeats tells what was already seen in the last while.
type repeats struct{ seen *gate.Buckets }

func newRepeats(within time.Duration) repeats { return repeats{gate.NewBuckets(1, within)} }

// note reports whether something is a repeat. forget undoes the noting.
func (r repeats) note(now time.Time, parts ...string) (repeat bool, forget func()) {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	if _, fresh := r.seen.Take(now, string(sum[:]), 0); !fresh {
		return true, func() {}
	}
	return false, func() { r.seen.GiveBack(string(sum[:])) }
}

// guesses limits the wrong tokens that an address may try. A page that keeps showing last week's is one guess.
type guesses struct {
	mu        sync.Mutex
	addresses *gate.Buckets
	tried     repeats
}

func newGuesses() *guesses {
	return &guesses{addresses: gate.NewBuckets(20, 5*time.Second), tried: newRepeats(10 * time.Minute)}
}

// try refuses even the right token from an address that has no guess left, or the answer would tell it apart.
func (g *guesses) try(now time.Time, address, token string, right bool) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if wait, taken := g.addresses.Take(now, address, 0); !taken {
		return tooFast("wrong tokens have come from this address", wait)
	}
	if right {
		g.addresses.GiveBack(address)
	} else if repeat, _ := g.tried.note(now, address, token); repeat {
		g.addresses.GiveBack(address)
	}
	return nil
}
