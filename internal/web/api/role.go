package api

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"strings"
	"sync/atomic"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/gate"
)

// Role is what a client may do. Down to Resident, each has all the powers of those after it.
type Role uint8

// The roles. Only WithRoles gives any but Owner.
const (
	// Owner is whoever Guard lets in.
	Owner Role = iota
	// Desk reads everything and speaks with the node's key, but leaves the inbox to the node's application.
	Desk
	// Crew reads and answers calls.
	Crew
	// Resident calls, follows her own calls, sends status and reads notices. She needs no token.
	Resident
	// Metrics reads /metrics. For all else its token is a resident's.
	Metrics
)

func (role Role) String() string {
	return [...]string{"owner", "desk", "crew", "resident", "metrics"}[role]
}

// MarshalText implements encoding.TextMarshaler.
func (role Role) MarshalText() ([]byte, error) { return []byte(role.String()), nil }

// Guest reports whether the role speaks only for its own phone, and never with the trust of the node's key.
func (role Role) Guest() bool { return role >= Crew }

// Device is what the messages of a phone carry, given the device that the phone itself names. Every message is
// public, and one phone may be in any of these roles in turn, so it is a hash: copying it gives no power over her calls.
func (role Role) Device(secret string) string {
	switch {
	case role == Owner, role == Desk && secret == "":
		return secret
	case role == Desk:
		sum := sha256.Sum256([]byte("floodlight desk " + secret))
		return hex.EncodeToString(sum[:8])
	case secret == "":
		return call.GuestMark
	}
	sum := sha256.Sum256([]byte("floodlight device " + secret))
	return (call.GuestMark + base64.RawURLEncoding.EncodeToString(sum[:]))[:guestDeviceBytes]
}

const guestDeviceBytes = 16

// visit is who makes a request.
type visit struct {
	role    Role
	address string
	paid    *atomic.Bool // for a message, in this request
}

type visitKey struct{}

func visitOf(ctx context.Context) visit {
	v, _ := ctx.Value(visitKey{}).(visit)
	return v
}

// RoleOf returns the role in which a request was made.
func RoleOf(r *http.Request) Role { return visitOf(r.Context()).role }

// Tokens are the secrets of the roles that have one.
type Tokens map[Role]string

// WithRoles opens a handler from New to everyone, in the role that each request's token gives it. One with
// a wrong token is a resident's, so that a crew whose token has been changed can still call for help.
func WithRoles(tokens Tokens, next http.Handler) http.Handler {
	reading := gate.NewTurns()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		role, token, scrapes := Resident, takeToken(r), false
		for holder, secret := range tokens {
			if holder != Owner && token != "" && same(token, secret) {
				if role = min(role, holder); holder == Metrics && r.URL.Path == "/metrics" {
					scrapes = true
				}
			}
		}
		if scrapes {
			role = Metrics
		}
		ctx := context.WithValue(r.Context(), deskTokenKey{}, tokens[Desk])
		r = r.WithContext(context.WithValue(ctx, visitKey{}, visit{role, gate.AddressOf(r.RemoteAddr), new(atomic.Bool)}))
		switch allowed := scrapes || role <= weakestFor(r); {
		case !allowed && role == Resident && token != "":
			refuseToken(w)
		case !allowed:
			refuse(w, forbidden("%s %.80q is not for the role %v", r.Method, r.URL.Path, role))
		case role == Resident && r.Method == http.MethodGet && !takesNoWork(r): // an SOS needs the page itself
			reading.Serve(next, w, r)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// weakestFor is the last role that may make a request. What a guest may send is for vet and mayDo to say.
func weakestFor(r *http.Request) Role {
	get := r.Method == http.MethodGet
	switch path := r.URL.Path; {
	case pageFile(r), r.Method == http.MethodPost && (path == "/v1/messages" || strings.HasPrefix(path, "/v1/calls")):
		return Resident
	case get && (strings.HasPrefix(path, "/page/") || path == "/v1/notices" || path == "/openapi.yaml"):
		return Resident
	case strings.HasPrefix(path, "/v1/safe"), get && (path == "/v1/position" || path == "/v1/station"):
		return Resident
	case path == "/v1/crews", path == "/v1/jobs", path == "/v1/pins", path == "/v1/stations", strings.HasPrefix(path, "/v1/threads"):
		return Crew
	case get && (path == "/v1/calls" || strings.HasPrefix(path, "/v1/calls/")):
		return Crew
	case strings.HasPrefix(path, "/v1/inbox"):
		return Owner
	case strings.HasPrefix(path, "/v1/"), strings.HasPrefix(path, "/page/"), path == "/metrics":
		return Desk
	}
	return Owner
}

func forbidden(format string, args ...any) error {
	return problem(http.StatusForbidden, "forbidden", format, args...)
}
