//go:build full

package backup_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugLosingTheFileIdentityPassesForAWishForANewKey(t *testing.T) {
	n := newNode(t).start().stop()
	var symptom error
	if key := n.Identity(); !n.each("identity", os.Remove).start().stop().Identity().Equal(key) {
		symptom = errors.New("the node has a new key")
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugFollowerGetsRepeatsAfterACopyCutsALogShort(t *testing.T) {
	n := newNode(t).limited(roomy).start().hear(5)
	copied := n.files()
	all, followed := n.hear(5).History(0, 100)
	check, _ := n.Starts().Before(followed)
	n.stop()
	for name, data := range copied {
		if data != "" {
			n.put(name, data)
		}
	}
	defer n.start().stop()
	for _, e := range all {
		if !n.Has(e.Message.Key) {
			must(0, n.AppendLate(must(message.Parse(e.Message.Raw))))
		}
	}
	again, _ := n.sync().History(followed, 100)
	var symptom error
	if now, _ := n.Starts().Before(followed); now == check && len(again) > 0 {
		symptom = fmt.Errorf("%d messages come again after a cursor that stands", len(again))
	}
	knownbug.Shows(t, symptom)
}
