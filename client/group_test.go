package client_test

import (
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/web/api"
)

func TestACloseReachesDuplicatesOnlyIfTheyWereRead(t *testing.T) {
	node, _ := start(t)
	trust := client.Trust{[32]byte(node.Status().Identity): "County"}
	c, ctx := connect(t, api.New(node, api.Config{Token: "secret", Trust: func() client.Trust { return trust }})), t.Context()
	for _, want := range []client.State{"open", "closed"} {
		var ids [2]floodlight.ID
		var err error
		for i := range ids {
			ids[i], err = c.CallForHelp(ctx, client.Intent{}, "")
			check(t, err)
		}
		_, err = c.Act(ctx, ids[1], client.Intent{Act: "join", Into: ids[0].String()}, "")
		check(t, err)
		seen, err := c.Call(ctx, ids[0].String())
		check(t, err)
		if want == "closed" {
			g, err := c.Group(ctx, ids[0].String())
			check(t, err)
			seen = g.Call
		}
		_, err = c.Act(ctx, ids[0], client.Intent{Act: "close", Version: seen.Version}, "")
		check(t, err)
		if got, err := c.Call(ctx, ids[1].String()); err != nil || got.State != want {
			t.Errorf("the duplicate is %s, want %s: %v", got.State, want, err)
		}
	}
}
