package fleet

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

func TestOnlyTheListedMachineSpeaksAsIt(t *testing.T) {
	// Each entry in the hosts leads to the machine that has most lately started there.
	var hosts []string
	var running [2]*Fleet
	for machine := range running {
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { running[machine].server.Handler.ServeHTTP(w, r) }))
		t.Cleanup(front.Close)
		hosts = append(hosts, front.Listener.Addr().(*net.TCPAddr).String())
	}
	start := func(machine int) *Fleet {
		f, err := Listen(Config{Hosts: hosts, Self: machine, Listen: "127.0.0.1:0", Fingerprint: "valley"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(f.Close)
		return f
	}
	refused := func(f *Fleet, path string) bool {
		request, err := f.request(t.Context(), 0, path, 0, url.Values{}, nil)
		if err == nil {
			err = f.call(request, dialPatience, new(any))
		}
		return err != nil && strings.Contains(err.Error(), "does not vouch")
	}
	running[0], running[1] = start(0), start(1)
	stranger := start(1)
	for _, path := range []string{"/shares", "/clock", "/radio", "/journal"} {
		if !refused(stranger, path) || running[0].allReady() {
			t.Errorf("a stranger that knows the scenario and the hosts got in at %s", path)
		}
	}
	if refused(running[1], "/clock") || !running[0].allReady() || !refused(stranger, "/clock") {
		t.Error("it does not tell the listed machine from the stranger")
	}
	if running[1] = start(1); refused(running[1], "/clock") {
		t.Error("a machine that has restarted is shut out")
	}
}
