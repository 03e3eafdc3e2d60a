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

func TestAnAlertSaysThatItsCallerHasLeftAnAddress(t *testing.T) {
	c := &schema.Call{Post: schema.Post{Text: "At 12 Mill Road", Moved: true}}
	if d := eventOf(c, time.Now()).Detail; !strings.Contains(d.Contact.Callsign, "HAS MOVED") || !strings.Contains(d.Remarks, "has left") {
		t.Errorf("the alert is %+v", d)
	}
}
