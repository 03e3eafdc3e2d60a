package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/web/api"
)

// wipedAt serves a node with three calls, and from the first request that restarts picks, another with one.
func wipedAt(t *testing.T, restarts func(*http.Request) bool) (address string) {
	t.Helper()
	run := func(texts ...string) http.Handler {
		node, err := floodlight.Open(floodlight.Config{Dir: t.TempDir()})
		check(t, err)
		t.Cleanup(func() { check(t, node.Close()) })
		for _, text := range texts {
			_, err = node.Send(t.Context(), floodlight.KindSOS, []byte(text), "")
			check(t, err)
		}
		return api.New(node, api.Config{})
	}
	before, after := run("roof", "barn", "school"), run("since the wipe")
	var restarted atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if restarted.Load() || restarts(r) {
			restarted.Store(true)
			after.ServeHTTP(w, r)
		} else {
			before.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// readsHistory picks a request for history from its start, or for the calls.
func readsHistory(r *http.Request) bool {
	return r.URL.Path == "/v1/calls" || strings.HasSuffix(r.URL.RequestURI(), fmt.Sprintf("/v1/messages?cursor=%d&limit=%d", floodlight.Start, floodlight.MaxPage))
}

func TestFollowersOutlastAFullHouse(t *testing.T) {
	u := newUser(t)
	for _, command := range []string{"history", "export"} {
		node, err := floodlight.Open(floodlight.Config{Dir: t.TempDir()})
		check(t, err)
		t.Cleanup(func() { check(t, node.Close()) })
		handler, refused := api.New(node, api.Config{}), atomic.Bool{}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !r.URL.Query().Has("wait") || refused.Swap(true) {
				handler.ServeHTTP(w, r)
				return
			}
			_, _ = node.Send(r.Context(), floodlight.KindSOS, []byte("while it was refused"), "")
			http.Error(w, `{"code": "too_many_viewers", "error": "later"}`, http.StatusServiceUnavailable)
		}))
		t.Cleanup(server.Close)
		u.start(command, "--follow", "--api", server.URL).expect("while it was refused")
	}
}

func TestInboxFollowerOutlastsAPassingDiskFault(t *testing.T) {
	u := newUser(t)
	for status, code := range map[int]string{http.StatusInternalServerError: "internal", http.StatusInsufficientStorage: "disk_full"} {
		node, err := floodlight.Open(floodlight.Config{Dir: t.TempDir()})
		check(t, err)
		t.Cleanup(func() { check(t, node.Close()) })
		handler, failed := api.New(node, api.Config{}), atomic.Bool{}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/inbox" || failed.Swap(true) {
				handler.ServeHTTP(w, r)
				return
			}
			_, _ = node.Send(r.Context(), floodlight.KindSOS, []byte("while the disk failed"), "")
			http.Error(w, fmt.Sprintf(`{"code": %q, "error": "the disk"}`, code), status)
		}))
		t.Cleanup(server.Close)
		u.start("inbox", "--follow", "--state", code, "--api", server.URL).expect("while the disk failed")
	}
}

func TestFollowersOutlastANodeThatGivesNoAnswer(t *testing.T) {
	t.Parallel()
	c, err := client.New(wipedAt(t, func(*http.Request) bool { return false }), "")
	check(t, err)
	defer c.Close()
	cmd, rounds := &cobra.Command{}, 0
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	err = keepFollowing(cmd, c, func(ctx context.Context) error {
		if rounds++; rounds > 1 {
			return io.ErrClosedPipe
		}
		ctx, cancel := context.WithTimeout(ctx, 0) // as when answerTimeout has passed
		defer cancel()
		_, err := statusOf(ctx, c)
		return err
	})
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("it ended with %v", err)
	}
}

// The end of one history means nothing in another, so a list that went on would pass for whole.
func TestReadersStopAtARestartAfterTheirFirstRequest(t *testing.T) {
	u := newUser(t)
	for _, command := range []string{"history", "export"} {
		u.fails(exitFailed, "has started again", command, "--api", wipedAt(t, readsHistory))
	}
}

func TestFollowersGoOnAfterARestartInTheirFirstReading(t *testing.T) {
	u := newUser(t)
	for _, command := range [][]string{{"history"}, {"export"}, {"export", "--from", "end"}} {
		follower := u.start(append(command, "--follow", "--api", wipedAt(t, readsHistory))...)
		follower.expect("since the wipe")
		follower.kill()
	}
}

func TestAFollowerFromAPlainCursorNoticesAWipe(t *testing.T) {
	address := wipedAt(t, func(r *http.Request) bool { return r.URL.Query().Has("wait") })
	c, err := client.New(address, "")
	check(t, err)
	defer c.Close()
	page, err := c.History(t.Context(), floodlight.Start, 0)
	check(t, err)
	follower := newUser(t).start("history", "--follow", "--from", fmt.Sprint(page.Next.Place()), "--api", address)
	follower.expect("since the wipe")
}
