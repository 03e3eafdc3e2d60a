package act_test

import (
	"errors"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
)

func TestAWithdrawalIsRefusedRatherThanLoseTheEndOfItsReason(t *testing.T) {
	desk := newNode(t, 1)
	_, err := desk.SendNotice(t.Context(), act.Order{Topic: "mill", Text: "Leave"})
	check(t, err)
	reason := strings.Repeat("Go home. ", 230) + "But not to Mill Lane."
	if _, err = desk.WithdrawNotice(t.Context(), act.Order{Topic: "mill", Text: reason}); !errors.Is(err, floodlight.ErrTooLong) || len(desk.Entries) != 1 {
		t.Errorf("it gave %v, and there are %d messages", err, len(desk.Entries))
	}
}
