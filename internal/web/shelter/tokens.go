package shelter

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/web/api"
)

// tokenCheck is how often the tokens' files are read again.
const tokenCheck = time.Second

// Tokens returns them as they are now. The caller must not change them.
func (s *Shelter) Tokens() api.Tokens { return *s.tokens.Load() }

// WithRoles is api.WithRoles, for the tokens as they are at each request.
func (s *Shelter) WithRoles(next http.Handler) http.HandlerFunc {
	var mu sync.Mutex
	var madeFor *api.Tokens
	var roles http.Handler
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		if tokens := s.tokens.Load(); tokens != madeFor {
			madeFor, roles = tokens, api.WithRoles(*tokens, next)
		}
		current := roles
		mu.Unlock()
		current.ServeHTTP(w, r)
	}
}

func tokenFile(role api.Role) string { return role.String() + ".token" }

// readTokens takes up each that has been written, and replaces each whose file has been deleted. Printed sheets depend on
// them, so one look does not show that: an editor may be saving the file. Nor does a folder that has gone as well.
func (s *Shelter) readTokens() {
	tokens, folder := maps.Clone(s.Tokens()), filepath.Join(s.Dir, "https")
	for role := range tokens {
		text, err := readText(filepath.Join(folder, tokenFile(role)))
		misses, seen := s.misses[role]
		if token, bad := parseToken(text); err == nil && bad == nil {
			tokens[role], s.misses[role] = token, 0
		} else if _, noFolder := os.Stat(folder); seen && noFolder == nil && errors.Is(err, fs.ErrNotExist) {
			if s.misses[role]++; misses > 0 {
				delete(s.misses, role)
				tokens[role] = keep(s, tokenFile(role), rand.Text, parseToken)
			}
		} else if seen && !errors.Is(err, fs.ErrNotExist) {
			if s.misses[role]++; misses == 1 {
				s.Logger.Error("a token's file cannot be used, so the old token still works", "file", filepath.Join(folder, tokenFile(role)), "cause", cmp.Or(err, bad))
			}
		}
	}
	if !maps.Equal(tokens, s.Tokens()) {
		s.tokens.Store(&tokens)
		s.Logger.Info("a token has changed, so its sheets must be printed again")
	}
}
