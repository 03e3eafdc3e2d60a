package node_test

import (
	"reflect"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/catchup"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestRouterIsThinAndNoPartShowsAField(t *testing.T) {
	router, base := reflect.TypeFor[node.Node](), reflect.TypeFor[part.Base]()
	if fields := router.NumField() + base.NumField(); fields >= 30 {
		t.Errorf("the router and the base have %d fields", fields)
	}
	var parts []reflect.Type
	for _, field := range reflect.VisibleFields(router) {
		if field.Type.Kind() == reflect.Struct && field.Type != base {
			parts = append(parts, field.Type)
		}
	}
	for _, field := range reflect.VisibleFields(base) {
		if field.Type.Kind() == reflect.Pointer {
			parts = append(parts, field.Type.Elem())
		}
	}
	if len(parts) < 8 {
		t.Fatalf("only these parts were found: %v", parts)
	}
	for _, p := range parts {
		for _, field := range reflect.VisibleFields(p) {
			if field.IsExported() && p.Field(field.Index[0]).Type != reflect.PointerTo(base) {
				t.Errorf("%v shows %s", p, field.Name)
			}
		}
	}
}

func (r *rig) wantState(state catchup.State, lag catchup.Lag) {
	r.t.Helper()
	status := r.status()
	if got := status.Links[0].CatchUp; got != state || status.Lag != lag || status.CatchingUp != (lag != catchup.Current) {
		r.t.Fatalf("the link is %v with lag %d, and should be %v with %d", got, status.Lag, state, lag)
	}
}

func TestLinkIsSearchedThenFetchedFromThenLevel(t *testing.T) {
	r := newRig(t, wifi)
	p := r.link(wire.Child, r.messages(3)...)
	r.wantState(catchup.Searching, catchup.Unproven)
	p.withholds = true
	r.run(600 * time.Millisecond)
	r.wantState(catchup.Fetching, catchup.Unproven)
	p.withholds = false
	r.run(10 * time.Second)
	r.wantState(catchup.Level, catchup.Current)

	r.disk.full = true
	p.push(r.message(message.SOS, 50))
	r.run(time.Second)
	r.wantState(catchup.Level, catchup.DiskLacks)
}

func TestLinkThatHidesKeysIsBlocked(t *testing.T) {
	r := newRig(t, wifi)
	hidden := [2]uint64{message.NewKey(message.Status, puppetSeconds, 0).Stamp}
	r.link(wire.Child).say(wire.TypeStanding, wire.AppendStanding(nil, wire.Standing{Flags: wire.Short, Hidden: hidden}))
	r.run(2 * time.Second)
	r.wantState(catchup.Blocked, catchup.Unproven)
}
