package carry

import (
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestClasses(t *testing.T) {
	const sos, status = floodlight.KindSOS, floodlight.KindStatus
	on, none := `"act":"withdraw","call":"`+strings.Repeat("f", 32)+`","on":"`+strings.Repeat("1", 32)+`",`, `"act":"withdraw","call":"`+strings.Repeat("f", 32)+`",`
	for _, c := range []struct {
		kind              floodlight.Kind
		trailer           string
		trusted, stranger Class
	}{
		{sos, "", Call, Call},
		{status, "", Home, Home},
		{status, `"name":"Ann"`, Home, Home},
		{sos, `"danger":"life"`, Life, Life},
		{sos, `"danger":"life","exercise":"ex-abc123"`, Practice, Practice},
		{sos, `"act":"notice","topic":"dam"`, Official, Call},
		{sos, `"act":"notice","topic":"dam","device":"~guest"`, Call, Call},
		{sos, on + `"does":"assign"`, Official, Call},
		{sos, on + `"does":"sealed"`, Practice, Practice},
		{sos, none + `"does":"enrol"`, Official, Call},
		{status, `"act":"on_my_way","call":"` + strings.Repeat("1", 32) + `"`, Call, Call},
		{sos, none + `"does":"crew"`, Call, Call},
		{status, none + `"does":"crew"`, Sign, Sign},
		{sos, none + `"does":"here"`, Sign, Sign},
		{sos, none + `"does":"here","got":"elwAkaRL"`, Receipt, Receipt},
		{status, `"name":"Ann","safe":true`, CheckIn, CheckIn},
	} {
		m := floodlight.Message{Kind: c.kind, Origin: make([]byte, 32), Body: []byte("Words")}
		if c.trailer != "" {
			m.Body = []byte("Words\x1e{\"floodlight\":1," + c.trailer + "}")
		}
		trusted, _ := Of(m, call.Trust{{}: "County"})
		if stranger, _ := Of(m, nil); trusted != c.trusted || stranger != c.stranger {
			t.Errorf("%v %s is of classes %d and %d", c.kind, c.trailer, trusted, stranger)
		}
	}
}
