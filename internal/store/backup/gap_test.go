package backup_test

import (
	"slices"
	"testing"
)

// Their ends may have been in between.
func TestCallsThatWereGivenUpDoNotComeBackAcrossAGap(t *testing.T) {
	t.Parallel()
	n := newNode(t).start().hear(50)
	data := n.backUp()
	calls := n.hear(900).calls()
	defer n.stop().restore(data).limited(roomy).start().stop()
	if now := n.calls(); !slices.Equal(now, calls) {
		t.Errorf("it had %d calls, and has %d", len(calls), len(now))
	}
}
