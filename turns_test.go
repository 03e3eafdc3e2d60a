package floodlight_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/meshtest"
)

func TestWordsKeepTheirOrderAcrossARestart(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		node := must(mesh.Add("a", withCalls(nil)))
		update := func(i int) floodlight.Entry {
			body := fmt.Appendf(nil, "%d\x1e"+`{"floodlight":1,"act":"update","call":"aa"}`, i)
			must(node.Send(t.Context(), []floodlight.Kind{floodlight.KindSOS, floodlight.KindStatus}[i%2], body, ""))
			return must(node.Newest(floodlight.End, 1)).Entries[0]
		}
		last := update(0)
		for i := 1; i < 200; i++ {
			if i < 4 || i > 190 {
				node = must(mesh.Restart("a"))
			}
			next := update(i)
			if !next.Sent.After(last.Sent) {
				t.Fatalf("word %d is dated %v, and the one before it %v", i, next.Sent, last.Sent)
			}
			last = next
		}
	})
}

func TestWordWithASeqAheadIsRememberedAcrossARestart(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		const word = "\x1e" + `{"floodlight":1,"act":"update","call":"aa"`
		node, ahead := must(mesh.Add("a", withCalls(nil))), time.Now().Add(2*time.Minute)
		must(node.Send(t.Context(), floodlight.KindSOS, fmt.Appendf(nil, `%s,"seq":%d}`, word, ahead.UnixMilli()), ""))
		time.Sleep(time.Second)
		send(t, node, "other", 200)
		time.Sleep(time.Minute)
		node = must(mesh.Restart("a"))
		must(node.Send(t.Context(), floodlight.KindSOS, []byte(word+"}"), ""))
		if sent := must(node.Newest(floodlight.End, 1)).Entries[0].Sent; !sent.After(ahead) {
			t.Errorf("it is dated %v, before %v", sent, ahead)
		}
	})
}

func TestAWordWithNoSeqIsDatedAfterTheLastOnItsSubject(t *testing.T) {
	var k floodlight.Turns
	word := func(keys string) string { return "text\x1e" + `{"floodlight":1,"act":"update",` + keys + `}` }
	for i, step := range []struct {
		ms   int64
		body string
		want int64
	}{
		{100_100, word(`"call":"aa"`), 100},
		{100_200, word(`"call":"AA"`), 101},
		{100_300, word(`"call":"aa"`), 102},
		{100_300, word(`"call":"bb"`), 100},
		{100_300, word(`"topic":"aa"`), 100},
		{100_400, "plain text", 100},
		{100_400, "plain text", 100},
		{100_400, "\x1e" + `{"floodlight":1,"call":"aa"}`, 100},
		{101_000, word(`"call":"aa"`), 103},
		{104_000, word(`"call":"aa"`), 104},
		{200_500, word(`"call":"aa","seq":200500`), 200},
		{200_600, word(`"call":"aa"`), 201},
		{150_000, word(`"call":"aa"`), 202}, // the clock has gone back
		{300_000, word(`"call":"aa","seq":9007199254740991`), 300},
		{300_000, word(`"call":"aa"`), 300},
	} {
		if got := k.Date(meanings.Calls(nil).Word([]byte(step.body)), time.UnixMilli(step.ms)); got != step.want {
			t.Errorf("step %d, %q, is dated %d, want %d", i, step.body, got, step.want)
		}
	}
}
