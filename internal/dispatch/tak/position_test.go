package tak

import (
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestAnAlertSaysHowOldItsPositionIs(t *testing.T) {
	c := &schema.Call{Stale: true}
	c.AtTime = time.Date(2027, 1, 5, 5, 0, 0, 0, time.UTC)
	if got := remarks(c); !strings.Contains(got, "2027-01-05T05:00:00Z") || !strings.Contains(got, "has written since") {
		t.Errorf("the remarks are %q", got)
	}
}
