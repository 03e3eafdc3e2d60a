package api

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight"
)

func TestStalledReadersHoldBoundedMemoryAndMakeWay(t *testing.T) {
	const readers, answerBytes, mostHeld = 24, 16 << 20, 4
	node, err := floodlight.Open(floodlight.Config{Dir: t.TempDir()})
	check(t, err)
	t.Cleanup(func() { node.Close() })
	var ended atomic.Int32
	long := make([]byte, answerBytes)
	r := serve(t, WithRoles(testTokens, New(node, Config{Mounts: map[string]http.Handler{"/": http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		defer ended.Add(1)
		_, _ = w.Write(long) // the reader may be closed
	})}})))
	deadline := time.Now().Add(time.Minute) // before the server gives up on any reader
	await := func(what string, done func() bool) {
		for ; !done(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s; %d answers are held", what, readers-ended.Load())
			}
		}
	}
	r.crowd(readers, "GET /page/board HTTP/1.1\r\nHost: localhost\r\n\r\n")
	await("the memory is not bounded", func() bool { return ended.Load() >= readers-mostHeld })
	await("a reader that reads gets no answer", func() bool {
		response, err := http.DefaultTransport.RoundTrip(r.request("GET /page/board", ""))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		n, _ := io.Copy(io.Discard, response.Body)
		return n == answerBytes
	})
}
