package page

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
	"floodlight.example/floodlight/internal/web/api"
)

func TestOnlyThePagesThatAMessageConcernsAreWoken(t *testing.T) {
	const desk = 7
	node := indextest.Of()
	s := &server{node: node, index: index.New(node, index.Options{Trust: call.Trust{{desk}: "County EOC"}})}
	say := func(by byte, body call.Body) floodlight.ID {
		key, id := [32]byte{by}, floodlight.ID{byte(1 + len(node.Entries))}
		node.Arrive(floodlight.Message{ID: id, Kind: floodlight.KindSOS, Origin: key[:], Sent: time.Now(), Body: body.Encode()}, time.Now(), false)
		return id
	}
	ann, bob := say(0, call.Body{Device: "~ann"}), say(0, call.Body{Device: "~bob"})
	plea := say(0, call.Body{Act: call.Update, Call: ann, Device: "~ann", Text: "Higher"})
	woken := func(news func()) (names []string) {
		pages := []string{"~ann", "~bob", "~cy"}
		var all []*waiter
		for _, device := range pages {
			official, err := s.index.Notices(t.Context())
			if err == nil {
				err = s.index.Read(func(v *index.View) {
					text := newBoard(node, v, official, request{role: api.Resident, callers: []string{device}}).sight(0).String()
					seen, _ := parseSight(text)
					all = append(all, &waiter{sight: seen})
				})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		news()
		outdated := s.outdated(all)
		for i, w := range all {
			if outdated(w) {
				names = append(names, pages[i])
			}
		}
		return names
	}
	stamp := call.Stamp{Run: "desk0", N: 1}
	receipt := call.DeskKeys{Got: call.MarksOf([]call.Mark{call.MarkOf(plea)})}
	for _, c := range []struct {
		by   byte
		body call.Body
		want []string
	}{
		{1, call.Body{Text: "A stranger's call"}, nil},
		{1, call.Body{Act: call.Note, Call: bob, Text: "Hold on"}, []string{"~bob"}},
		{1, call.Body{Act: call.Here, Call: call.NoCall, Name: "Desk", DeskKeys: receipt}, nil},
		{desk, call.Body{Act: call.Here, Call: call.NoCall, Name: "Desk", DeskKeys: receipt}, []string{"~ann"}},
		{desk, call.Body{Act: call.Join, Call: bob, Stamp: stamp, DeskKeys: call.DeskKeys{Into: ann}}, []string{"~ann", "~bob"}},
		{1, call.Body{Act: call.OnMyWay, Call: ann}, []string{"~ann", "~bob"}},
		{desk, call.Body{Act: call.Announce, Topic: "river", Text: "Leave"}, []string{"~ann", "~bob", "~cy"}},
	} {
		if got := woken(func() { say(c.by, c.body) }); !slices.Equal(got, c.want) {
			t.Errorf("a %q from %d woke %v", c.body.Act, c.by, got)
		}
	}
}

func TestAWaitNeedsTheNewsOfABoard(t *testing.T) {
	node := indextest.Of()
	for _, after := range []string{"", "1.2", "1.2.x"} {
		w := httptest.NewRecorder()
		if New(node, index.New(node, index.Options{})).ServeHTTP(w, httptest.NewRequest(http.MethodGet, api.NewsPath+"?after="+after, nil)); w.Code != http.StatusBadRequest {
			t.Errorf("%q gets %d", after, w.Code)
		}
	}
}
