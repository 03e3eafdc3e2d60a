package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/gate"
)

// With no token, every user of the machine reaches the API. Only the node's own user and root speak for its office there, and take its inbox.

var ownersActs = []call.Act{call.Enrol, call.Key, call.Sealed}

type unprovenKey struct{}

// DeskSheetPath is where a node shows the desk's token, so to read it is to speak for the office.
const DeskSheetPath = "/sheet/desk"

// markUnproven notes the requests that no token vouches for, and keeps other users from the desk's sheet.
func markUnproven(cfg Config, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		sheet := cfg.DeskToken != nil && r.URL.Path == DeskSheetPath
		if cfg.Token == "" && (sheet || r.Method != http.MethodGet) && (cfg.DeskToken == nil || !same(takeToken(r), cfg.DeskToken())) {
			if sheet && gate.FromOtherUser(r.Context()) {
				refuse(w, forbidden("you are not the node's own user, so add ?token=TOKEN to this address; root finds that in the data folder, as https/desk.token"))
				return
			}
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
	if role := visitOf(ctx).role; role != Owner && slices.Contains(ownersActs, call.ParseIfAct(raw).Act) { // a grant would outlast a sheet's token
		return forbidden("only the node's own machine enrols, revokes and passes keys round, and not the role %v", role)
	} else if !unproven(ctx) {
		return nil
	}
	body := call.Parse(raw)
	official := slices.Contains(ownersActs, body.Act) || body.Topic != "" || body.Act == call.Close || body.Act == call.Reopen || body.Reopen || body.Act.Directs()
	asGuest := strings.HasPrefix(body.Device, call.GuestMark) // which anyone can copy from a message
	switch {
	case kind == floodlight.KindSOS && body.Act == "" && !official, gate.KnownAsOwnUser(ctx):
		return nil
	case s.speaksForAnotherUser(ctx, body):
		if body.Act == call.Update {
			return call.ErrNotYours // at which clients call anew, so a caller whose line is lost is still heard
		}
		return forbidden("another user of this machine made that call, so only that user, root or a desk can end it")
	case (body.Act == call.Update || body.Act == call.Cancel) && !asGuest && (body.Device != "" || s.callersDevice(body.Call) == ""):
		return nil // with no device, it would speak for all of the node's callers
	case !official && !s.isOffice(), !gate.FromOtherUser(ctx):
		return nil
	case (body.Act == call.Resolved || body.Act == call.Note) && !asGuest:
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

// forOwnUser keeps other users from the inbox, which whoever reads it empties.
func forOwnUser(handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if unproven(r.Context()) && gate.FromOtherUser(r.Context()) {
			return forbidden("only the node's own user or root takes its inbox, unless the node is started with a token; anyone can read its history")
		}
		return handle(w, r)
	}
}
