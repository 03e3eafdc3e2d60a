package page

import (
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestAListThatAPauseDrewOutIsSoonMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, q := new(logged), index.Query{Order: index.ByLatest, Most: pageSize}
		node.Add(floodlight.Message{ID: floodlight.ID{1}, Kind: floodlight.KindSOS, Origin: make([]byte, 32), Body: []byte("Help")})
		calls := index.New(node, index.Options{})
		lists := sharedLists{held: map[string]*sharedList{listKey(q): {made: time.Now(), asked: time.Now(), took: time.Minute}}}
		var list index.List
		for range 30 {
			if err := calls.ReadAll(t.Context(), func(v *index.View) { list = lists.list(v, q) }); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second)
		}
		if list.Total != 1 {
			t.Error("the list still lacks the call after 30 s")
		}
		time.Sleep(time.Hour) // for the index to go
	})
}
