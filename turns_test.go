package floodlight_test

import (
	"fmt"
	"testing"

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
