package page

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api"
)

func TestCrewsShareALongListForASecond(t *testing.T) {
	for calls, shared := range map[int]bool{100: false, 10_000: true} {
		synctest.Test(t, func(t *testing.T) {
			node := new(logged)
			add := func() {
				i := len(node.Entries)
				node.Add(floodlight.Message{ID: floodlight.ID{1, byte(i), byte(i >> 8)}, Kind: floodlight.KindSOS, Origin: make([]byte, 32), Body: []byte("Help")})
			}
			for range calls {
				add()
			}
			handler := api.WithRoles(api.Tokens{api.Crew: "crew", api.Desk: "desk"}, node.page())
			total := func(query string) int {
				for {
					var b struct {
						Reading bool `json:"reading"`
						Page    struct {
							Total int `json:"total"`
						} `json:"call_page"`
					}
					got := httptest.NewRecorder()
					handler.ServeHTTP(got, httptest.NewRequest(http.MethodGet, "/page/board?token="+query, nil))
					if err := json.Unmarshal(got.Body.Bytes(), &b); err != nil {
						t.Fatal(err, got.Body)
					} else if !b.Reading {
						return b.Page.Total
					}
				}
			}
			total("crew")
			add()
			for query, old := range map[string]bool{"crew&device=other&here=38,-76": shared, "crew&search=help": false, "desk": false} {
				if got := total(query); (got == calls) != old {
					t.Errorf("among %d calls, %s lists %d", calls, query, got)
				}
			}
			if time.Sleep(time.Second); total("crew") != calls+1 {
				t.Error("the list is still old a second later")
			}
			time.Sleep(time.Hour) // for the index to go
		})
	}
}
