package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
)

func TestAFollowerOutlastsOnlyItsOwnRequestAtTheInbox(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer node.Close()
	c, err := client.New(node.URL, "")
	check(t, err)
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	for _, ends := range [][]error{{client.ErrBroken, floodlight.ErrInboxBusy, nil}, {floodlight.ErrInboxBusy}} {
		want := ends[len(ends)-1]
		if err := keepFollowing(cmd, c, func(context.Context) (err error) { err, ends = ends[0], ends[1:]; return err }); !errors.Is(err, want) {
			t.Errorf("it ended with %v, want %v", err, want)
		}
	}
}
