package api

import (
	"context"
	"errors"
	"net/http"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/gate"
)

// With no token, every user of the machine reaches the API. Only the node's own user and root speak for its office there.

type unprovenKey struct{}

// markUnproven notes the requests that no token vouches for.
func markUnproven(cfg Config, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if cfg.Token == "" && r.Method != http.MethodGet && (cfg.DeskToken == nil || !same(takeToken(r), cfg.DeskToken())) {
			r = r.WithContext(context.WithValue(r.Context(), unprovenKey{}, true))
		}
		next.ServeHTTP(w, r)
	}
}

func unproven(ctx context.Context) bool {
	return ctx.Value(unprovenKey{}) != nil && visitOf(ctx).role == Owner
}

func notTheOffice() error {
	return forbidden("only the node's own user, root or the desk's token speaks for its office; anyone can send an SOS")
}

func (s *server) isOffice() bool {
	return s.keys != nil && s.keys().Name(s.node.Status().Identity) != ""
}

// checkUser leaves another user a caller's words. At a node that does not trust its own key, she may say all
// but what only an office can, since others may trust it.
func (s *server) checkUser(ctx context.Context, kind floodlight.Kind, raw []byte) error {
	if !unproven(ctx) {
		return nil
	}
	body := call.Parse(raw)
	official := body.Topic != "" || body.Act == call.Close || body.Act == call.Reopen || body.Reopen || body.Act.Directs()
	switch {
	case kind == floodlight.KindSOS && body.Act == "" && !official, body.Act == call.Update, body.Act == call.Cancel:
		return nil
	case gate.KnownAsOwnUser(ctx), !official && !s.isOffice(), !gate.FromOtherUser(ctx):
		return nil
	case body.Act == call.Resolved || body.Act == call.Note:
		if err := s.checkCaller(ctx, body); !errors.Is(err, errCallLost) {
			return err
		}
	}
	return notTheOffice()
}

// forOffice keeps other users from a handler that changes what an office's node says of itself.
func (s *server) forOffice(handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if unproven(r.Context()) && s.isOffice() && gate.FromOtherUser(r.Context()) {
			return notTheOffice()
		}
		return handle(w, r)
	}
}
