package api

import (
	"context"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestADeskWhoseCallsNobodyReadsJoinsAContinuedOne(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	send := func(body call.Body) floodlight.ID {
		id, err := r.node.Send(ctx, floodlight.KindSOS, body.Encode(), "")
		check(t, err)
		return id
	}
	old := send(call.Body{Text: "On the roof", Device: "~ann"})
	next := call.Post{Body: call.Body{Text: "At the church", Device: "~ann", Continues: old}}
	next.Message.ID = send(next.Body)
	send(call.ComposeContinued(next))
	for e, err := range r.node.Follow(ctx, floodlight.Start) {
		if check(t, err); call.Parse(e.Body).Act == call.Join {
			break
		}
	}
	if got := r.callNow(old).JoinedTo; floodlight.ID(got) != next.Message.ID {
		t.Errorf("it is joined to %v", got)
	}
}
