package shelter

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api"
)

// tokenCheck is how often the tokens' files are read again.
const tokenCheck = time.Second

// tokenSet is the tokens at one time. It never changes.
type tokenSet struct {
	tokens api.Tokens
	terms  map[api.Role]term
}

// term lasts until a role's token is replaced.
type term struct {
	ctx context.Context
	end context.CancelFunc
}

func (s *Shelter) setTokens(tokens api.Tokens) {
	old, set := s.tokens.Load(), &tokenSet{tokens, map[api.Role]term{}}
	for role, token := range tokens {
		t, had := old.terms[role]
		if token != old.tokens[role] {
			if had {
				defer t.end()
			}
			t.ctx, t.end = context.WithCancel(context.Background())
		}
		set.terms[role] = t
	}
	s.tokens.Store(set)
}

// inTerm ends a request once its token is replaced, as a stop would, so that its client asks again.
func (set *tokenSet) inTerm(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if t, has := set.terms[api.RoleOf(r)]; has {
			ctx, cancel := context.WithCancelCause(r.Context())
			defer cancel(nil)
			defer context.AfterFunc(t.ctx, func() { cancel(floodlight.ErrClosed) })()
			r = r.WithContext(ctx)
		}
		next.ServeHTTP(w, r)
	}
}

// Tokens returns them as they are now. The caller must not change them.
func (s *Shelter) Tokens() api.Tokens { return s.tokens.Load().tokens }

// WithRoles is api.WithRoles, for the tokens as they are.
func (s *Shelter) WithRoles(next http.Handler) http.HandlerFunc {
	var mu sync.Mutex
	var madeFor *tokenSet
	var roles http.Handler
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		if set := s.tokens.Load(); set != madeFor {
			madeFor, roles = set, api.WithRoles(set.tokens, set.inTerm(next))
		}
		current := roles
		mu.Unlock()
		current.ServeHTTP(w, r)
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func tokenFile(role api.Role) string { return role.String() + ".token" }

// readTokens takes up each that has been written, and replaces each whose file has been deleted or spoilt, as a start does.
// Printed sheets depend on them, so one look does not show that: an editor may be saving the file. Nor does a failing disk,
// or a data folder that has gone as well.
func (s *Shelter) readTokens() {
	tokens, folder := maps.Clone(s.Tokens()), filepath.Join(s.Dir, "https")
	for role := range tokens {
		text, err := readText(filepath.Join(folder, tokenFile(role)))
		misses, seen := s.misses[role]
		if !seen && errors.Is(err, fs.ErrNotExist) && exists(folder) {
			_ = writeText(filepath.Join(folder, tokenFile(role)), tokens[role]) // or else at the next look
		}
		if token, bad := parseToken(text); err == nil && bad == nil {
			if token != tokens[role] {
				s.dropEmptied(role)
			}
			tokens[role], s.misses[role] = cmp.Or(s.takeTyped(role), token), 0
		} else if seen && (exists(folder) || exists(filepath.Join(s.Dir, "lock"))) && (!unread(err) || errors.Is(err, fs.ErrPermission)) {
			if s.misses[role]++; misses > 0 {
				delete(s.misses, role)
				if s.dropEmptied(role); err == nil && strings.TrimSpace(text) == "" {
					s.holdEmptied(role)
				}
				tokens[role] = keep(s, tokenFile(role), rand.Text, parseToken)
			}
		} else if seen && !errors.Is(err, fs.ErrNotExist) {
			if s.misses[role]++; misses == 1 {
				s.Logger.Error("a token's file cannot be read, so the old token still works", "file", filepath.Join(folder, tokenFile(role)), "cause", err)
			}
		}
	}
	if !maps.Equal(tokens, s.Tokens()) {
		s.setTokens(tokens)
		s.Logger.Info("a token has changed, so its sheets must be printed again")
	}
}
