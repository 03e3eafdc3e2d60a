package rescue_test

import (
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/rescue"
)

func TestARetriedCheckInKeepsItsIDAfterTheStationIsNamed(t *testing.T) {
	n := must(rescue.Open(floodlight.Config{Dir: t.TempDir()}))
	defer n.Close()
	first := must(n.CheckIn(t.Context(), "Ann Lee", "", "key"))
	if err := n.SetStation(t.Context(), rescue.Setting{Name: "Fairview", Kind: "shelter"}); err != nil {
		t.Fatal(err)
	}
	if again := must(n.CheckIn(t.Context(), "Ann Lee", "", "key")); again != first {
		t.Errorf("it was %v, and is %v", first, again)
	}
}
