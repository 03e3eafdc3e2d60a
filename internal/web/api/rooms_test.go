package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestNoRoleWaitsBehindAnothersReaders(t *testing.T) {
	paths := map[Role][]string{Resident: {"/page/board", "/v1/notices", "/v1/safe?name=Ann"}}
	paths[Crew] = append([]string{"/v1/calls", "/v1/pins", "/v1/crews"}, paths[Resident]...)
	paths[Desk] = append([]string{"/v1/desk"}, paths[Crew]...)
	for crowd := range paths {
		synctest.Test(t, func(t *testing.T) {
			node, err := floodlight.Open(floodlight.Config{Dir: t.TempDir()})
			check(t, err)
			defer node.Close()
			calls := index.New(node, index.Options{})
			defer calls.Close()
			var slow atomic.Bool
			held, release := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer release()
			handler := WithRoles(testTokens, New(node, Config{Calls: calls, Mounts: map[string]http.Handler{"/": http.NotFoundHandler()}, Trust: func() call.Trust {
				if slow.Load() {
					<-held.Done() // as long as a large history takes to read
				}
				return nil
			}}))
			var answered atomic.Int32
			ask := func(role Role, path string, phone rune) {
				r := httptest.NewRequest(http.MethodGet, path, nil)
				r.Header.Set("Authorization", "Bearer "+testTokens[role])
				r.RemoteAddr = path + string(phone) + ":1"
				handler.ServeHTTP(httptest.NewRecorder(), r)
				answered.Add(1)
			}
			slow.Store(true)
			for _, path := range paths[crowd] {
				for _, phone := range "abcd" {
					go ask(crowd, path, phone)
				}
			}
			synctest.Wait()
			slow.Store(false)
			for role, own := range paths {
				for _, path := range own {
					before := answered.Load()
					go ask(role, path, 'z')
					if synctest.Wait(); answered.Load() == before && role != crowd {
						t.Errorf("a %v's %s waits behind readers in the role %v", role, path, crowd)
					}
				}
			}
		})
	}
}
