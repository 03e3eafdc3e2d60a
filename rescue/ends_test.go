package rescue_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/capxml"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/rescue"
)

// cutOff is a desk that knows of no other alert than the one that it relays.
type cutOff struct{ *rescue.Node }

func (cutOff) Listed() ([]schema.Notice, error)      { return nil, nil }
func (cutOff) On(...string) ([]schema.Notice, error) { return nil, nil }
func (cutOff) Implied() ([]schema.Notice, error)     { return nil, nil }

func (d cutOff) Say(bodies ...[]byte) error {
	for _, body := range bodies {
		if _, err := d.Send(context.Background(), floodlight.KindSOS, body, ""); err != nil {
			return err
		}
	}
	return nil
}

func TestADeskWithdrawsWhatAlertsHaveEndedUnasked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		desk := cutOff{must(rescue.Open(floodlight.Config{Dir: t.TempDir()}))}
		defer desk.Close()
		if err := desk.Trust(desk.Status().Identity, "County"); err != nil {
			t.Fatal(err)
		}
		relay := func(name, kind, earlier string) []string {
			alert := fmt.Sprintf(`<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>%s</identifier><sender>eoc</sender>
				<sent>2000-01-01T00:00:00-00:00</sent><status>Actual</status><msgType>%s</msgType><scope>Public</scope><references>%s</references>
				<info><event>Flood</event><headline>%[1]s</headline><area><areaDesc>Ash</areaDesc></area></info></alert>`, name, kind, earlier)
			return must(must(capxml.ReadBulletin(strings.NewReader(alert), "")).Relay(desk, nil, time.Now())).Topics
		}
		order := relay("first", "Alert", "")[0]
		relay("over", "Cancel", "eoc,first,2000-01-01T00:00:00-00:00")
		time.Sleep(time.Minute)
		for _, e := range must(desk.History(floodlight.Start, 100)).Entries {
			if body := call.Parse(e.Body); body.Act == call.Withdraw && body.Topic == order {
				return
			}
		}
		t.Error("no withdrawal was sent")
	})
}
