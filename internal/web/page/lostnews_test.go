//go:build full

package page_test

import (
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// addNews fills fields of the news of her one call for someone else, and sends that.
func addNews(tab *browsertest.Tab, fields map[string]string) {
	tab.Click("#own .add-news")
	for selector, text := range fields {
		tab.Fill(selector, text)
	}
	tab.Click("#choices [name=sos]")
	tab.See("#own .story", fields["#another"])
	allSaved(tab)
}

// callForNeighbour makes a call for two people at 38.3, -76.4.
func callForNeighbour(tab *browsertest.Tab) floodlight.ID {
	tab.Click("#separate")
	tab.Fill("#another-position", "38.300, -76.400")
	tab.Fill("#another-people", "2")
	tab.Click("#choices [name=sos]")
	tab.See("#own .facts", "2 people")
	allSaved(tab)
	return ownID(tab)
}

func TestWordsAfterARestoreDoNotMoveANeighboursCallBack(t *testing.T) {
	t.Parallel()
	for position, want := range map[string]call.Position{"38.400, -76.600": {Lat: 38.4, Lon: -76.6}, "the barn": {}} {
		t.Run(position, func(t *testing.T) {
			mesh := newMesh(t)
			home := newPhone(t, mesh, "home", "")
			her := home.open(browsertest.Desktop)
			callForNeighbour(her)
			restore := home.backUp(mesh, "home")
			addNews(her, map[string]string{"#another": "Drifted", "#another-position": position, "#another-people": "5"})
			home.restart(mesh, "home", restore)
			reload(her)
			her.See("#own .facts", "2 people")
			addNews(her, map[string]string{"#another": "Still waiting"})
			addNews(her, map[string]string{"#another": "Hurry"})
			said := home.said()
			if len(said) != 3 {
				t.Fatalf("the node has %+v", said)
			}
			for _, news := range said[1:] {
				if (news.At == nil) != (want == call.Position{}) || news.At != nil && *news.At != want || news.People != 5 {
					t.Errorf("after a move to %s, %q gives %v and %d people", position, news.Text, news.At, news.People)
				}
			}
		})
	}
}

func TestNewsThatAProgramHasOutdatedIsNotTakenForLost(t *testing.T) {
	home := newPhone(t, newMesh(t), "home", "")
	her := home.open(browsertest.Desktop)
	id := callForNeighbour(her)
	addNews(her, map[string]string{"#another": "Drifted", "#another-people": "5"})
	seq := home.said()[1].Seq
	for i := range 25 {
		home.say(call.Body{Text: string(rune('a' + i)), Act: call.Update, Call: id, Seq: seq + 1 + int64(i), People: 7})
	}
	her.See("#own .facts", "7 people")
	addNews(her, map[string]string{"#another": "Hurry"})
	if said := home.said(); said[len(said)-1].Text != "Hurry" || said[len(said)-1].People != 7 {
		t.Errorf("her news is %+v", said[len(said)-1])
	}
}
