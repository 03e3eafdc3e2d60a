package station

import (
	"context"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/capxml"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// endPatience lets the command that read an alert, here or at another desk, send its own withdrawals first.
const endPatience = 2 * time.Second

// sendEnds makes a desk withdraw each notice of its office that alerts have ended, as happens when two
// desks meet that each read some. Earlier releases go by withdrawals alone, and a full phone keeps
// one for as long as its notice, which it does not do for the alerts.
func (s *Station) sendEnds(ctx context.Context) {
	var before map[string]bool
	for {
		end, due := s.Node.Status().End, map[string]bool{}
		bodies, err := s.unsentEnds(ctx)
		for _, body := range bodies {
			if due[string(body)] = true; before[string(body)] {
				_, _ = s.Node.Send(ctx, floodlight.KindSOS, body, act.OfficialKey) // or it stays due
			}
		}
		if before = due; err == nil && len(due) == 0 {
			_ = s.Node.Wait(ctx, end) // if that fails, the pause below is all that there is
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(endPatience):
		}
	}
}

func (s *Station) unsentEnds(ctx context.Context) (bodies [][]byte, err error) {
	office := s.office()
	if office == "" {
		return nil, nil
	}
	board, err := s.Index.Notices(ctx)
	if err != nil {
		return nil, err
	}
	ended, err := board.Implied(s.Node.Status(), s.Index.Now())
	if err != nil {
		return nil, err
	}
	for _, n := range ended {
		if n.Verified == office && n.Act == call.Announce {
			// With no date it outranks only what this desk has seen, and not another's putting it back in force.
			bodies = append(bodies, notice.Withdrawal(capxml.Ending(schema.FromNotice(n), time.Time{})))
		}
	}
	return bodies, nil
}
