//go:build full

package page_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/page"
)

func TestInACrowdHerPageWaitsForNewsAndMissesNone(t *testing.T) {
	v, desk := newDesk(t)
	school := v.laptop("school", roll.Setting{})
	school.mount(api.Config{}, page.WithCrowd(1))
	trustAll([]*phone{school}, desk)
	v.Connect("desk", "school")
	her := school.openAs("", browsertest.Narrow)

	serve, waits := *school.meddle.Load(), make(chan struct{}, 1)
	var refuses atomic.Bool
	school.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == api.NewsPath {
			select {
			case waits <- struct{}{}:
			default:
			}
			if refuses.Load() {
				w.Header().Set("Retry-After", "1")
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
		}
		serve(w, r, node)
	}))
	<-waits
	pressSOS(her)
	her.See("#own .steps", "Reached the county desk")
	<-waits
	refuses.Store(true)
	desk.say(call.Body{Act: call.Announce, Topic: "river", Text: "Leave Mill Lane"})
	her.See("body", "Leave Mill Lane")
	<-waits
	school.meddle.Store(new(hangUp))
	her.See("#links.bad", "")
}
