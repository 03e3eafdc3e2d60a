package floodlight_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

func TestWordsKeepTheirOrderAcrossARestart(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		node := must(mesh.Add("a"))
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
		node, ahead := must(mesh.Add("a")), time.Now().Add(2*time.Minute)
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
