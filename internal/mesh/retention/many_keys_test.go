package retention

import (
	"errors"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugFalseNoticesPushOutTheOrderOfADeskThatIsNotTrusted(t *testing.T) {
	all := make([]HeldOrder, MostOrders+1)
	for i := range all {
		all[i] = HeldOrder{Order: Order{Topic: "mill", Seq: 1}, Origin: [32]byte{byte(i), byte(i >> 8)}, Key: message.NewKey(message.SOS, uint32(i), 0), Bytes: 10}
	}
	keeps := func(trusted Offices) bool { return slices.Contains(BestOrders(all, trusted, 0, 1e9), all[0]) }
	if !keeps(Offices{all[0].Origin: "County"}) {
		t.Error("the order goes even where its desk is trusted")
	}
	var symptom error
	if !keeps(nil) {
		symptom = errors.New("the real order has gone")
	}
	knownbug.Shows(t, symptom)
}
