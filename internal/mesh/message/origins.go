package message

import (
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"floodlight.example/floodlight/internal/support/xp"
)

// x.
// mostOrigins bounds the unpacked keys, which take 1.6 KB each.
var mostOrigins = int(xp.F("XORIGINS", 512))

// origins keeps the keys of recent senders unpacked, which saves a fifth of a check. Every check needs its key
// unpacked anyway, so a stranger costs no more for being kept.
type origins map[[voi.PublicKeySize]byte]*voi.ExpandedPublicKey

// find returns nil for a key that is no point of the curve.
func (o *origins) find(key []byte) *voi.ExpandedPublicKey {
	name := [voi.PublicKeySize]byte(key)
	if unpacked := (*o)[name]; unpacked != nil {
		return unpacked
	}
	unpacked, err := voi.NewExpandedPublicKey(key)
	if err != nil {
		return nil
	}
	if *o == nil {
		*o = origins{}
	}
	for some := range *o { // in a random order
		if len(*o) < mostOrigins {
			break
		}
		delete(*o, some)
	}
	(*o)[name] = unpacked
	return unpacked
}
