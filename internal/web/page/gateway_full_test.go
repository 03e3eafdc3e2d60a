//go:build full

package page_test

import (
	"sync/atomic"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/page"
)

func TestDeskShowsItsGatewayAndSoundsForItsFault(t *testing.T) {
	_, p := newDesk(t)
	var state atomic.Pointer[gatewayhost.Status]
	state.Store(&gatewayhost.Status{Heard: []gatewayhost.Neighbour{{Name: "<b>K3ABC", Quality: 0.8}}, Load: 0.31, Waiting: 12, WaitS: 130})
	p.mount(api.Config{Gateway: func() gatewayhost.Status { return *state.Load() }})
	desk := browsertest.Open(t, p.url+"/desk", laptop)
	desk.Click("#panels [name=stations]")
	for _, fact := range []string{"12 waiting to go, for about 3 min", "channel 31% busy", "<b>K3ABC", "80% gets through"} {
		desk.See("#stations .gateway", fact)
	}
	desk.Look("desk-gateway")
	state.Store(&gatewayhost.Status{Fault: "the modem has closed the connection", Waiting: 3})
	desk.See("body", "The radio gateway carries nothing: the modem has closed the connection")
	desk.See("#stations .gateway", "carries nothing; 3 waiting to go")
}

func TestResidentIsNotToldThatHerCallWaitsWhileAGatewayHearsAnother(t *testing.T) {
	_, p := newDesk(t)
	var hears atomic.Bool
	p.mount(api.Config{}, page.WithRadio(hears.Load))
	const notice = "What you send waits here"
	browsertest.Open(t, p.url+"/", laptop).See("body", notice)
	hears.Store(true)
	tab := browsertest.Open(t, p.url+"/", laptop)
	tab.See("#links", "No phone in reach")
	tab.Until(`!document.body.innerText.includes("` + notice + `")`)
}
