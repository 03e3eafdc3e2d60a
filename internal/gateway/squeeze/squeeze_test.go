package squeeze

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
)

// Those with trailers are as a node wrote them. None is in the sample.
var bodies = []string{
	"Grandma and me stuck upstairs, water on the stairs, she needs her heart pills\x1e" +
		`{"floodlight":1,"name":"Dee","people":2,"at":[38.31415,-76.42177],"device":"x3Kq9_mPzR2w","at_s":1799580000,"within_m":12,"danger":"life"}`,
	"\x1e" + `{"floodlight":1,"act":"withdraw","call":"ffffffffffffffffffffffffffffffff","seq":1799580384303,"does":"assign","stamp":"IdrdI:1",` +
		`"on":"7a5c0091a44b079a764564d7603f88e6","crew":"131e5d61f7b08f4f","crew_name":"Boat 7"}`,
	"\x1e" + `{"floodlight":1,"name":"County EOC","at":[38.3,-76.4],"act":"withdraw","call":"ffffffffffffffffffffffffffffffff","seq":1799580385242,` +
		`"does":"here","kind":"desk","every":180,"holds":"Ihv5HMiW","afresh":true}`,
	"Der Keller läuft voll, wir sind zu dritt im Dachgeschoss und brauchen ein Boot",
	"Нас трое на крыше, вода поднимается, нужна лодка, у ребёнка температура",
}

func TestRealBodiesFitOnePacketAndNeverChange(t *testing.T) {
	const room = 115 // beside an envelope, in 230 bytes
	all := sha256.New()
	for _, body := range bodies {
		packed := Pack([]byte(body))
		if t.Logf("%d bytes for %d", len(packed), len(body)); packed == nil || len(packed) > room {
			t.Errorf("%q takes %d bytes", body, len(packed))
		}
		all.Write(packed)
	}
	if sum := fmt.Sprintf("%.8x", all.Sum(nil)); sum != "920b592357ad94e7" {
		t.Errorf("their sum is %s, so gateways of two releases would disagree", sum)
	}
}

func FuzzRoundTrip(f *testing.F) {
	for _, body := range bodies {
		f.Add([]byte(body))
	}
	f.Add(make([]byte, 2048))
	f.Fuzz(func(t *testing.T, body []byte) {
		if packed := Pack(body); packed != nil && (!bytes.Equal(Unpack(packed, len(body)), body) || Unpack(packed, len(body)-1) != nil) {
			t.Errorf("%q came back as %q", body, Unpack(packed, len(body)))
		}
		if rubbish := Unpack(body, 100); len(rubbish) > 100 {
			t.Errorf("it gave %d bytes", len(rubbish))
		}
	})
}

func BenchmarkPack(b *testing.B) {
	for b.Loop() {
		Pack([]byte(bodies[0]))
	}
}
