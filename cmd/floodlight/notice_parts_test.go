package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"floodlight.example/floodlight/client"
)

const longAlert = `<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>A</identifier><sender>met</sender>
<sent>2020-01-01T00:00:00+00:00</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope>
<info><category>Met</category><event>Flood</event><urgency>Immediate</urgency><severity>Extreme</severity>
<certainty>Observed</certainty><description>WORDS</description></info></alert>`

func TestNoticeCAPLeavesNoPartOfANoticeWhereverItIsCutOff(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0", "--data", "desk")
	c, err := client.New(address, "")
	check(t, err)
	status, err := c.Status(t.Context())
	check(t, err)
	u.run("trust", "add", status.Identity, "County", "--data", "desk")
	node, err := url.Parse("http://" + strings.TrimPrefix(address, "http://"))
	check(t, err)

	var cut atomic.Bool
	line := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); cut.Load() {
			panic(http.ErrAbortHandler)
		}
		cut.Store(len(body) > 1000)
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer line.Close()
	alert := strings.Replace(longAlert, "WORDS", strings.Repeat("Take the north road. ", 400), 1)
	check(t, os.WriteFile(filepath.Join(u.home, "alert.xml"), []byte(alert), 0o600))
	u.exits(1, "notice", "cap", "--api", line.URL, "alert.xml")

	all, err := c.Notices(t.Context())
	if check(t, err); len(all) != 1 || all[0].MissingParts > 0 {
		t.Errorf("the node has %.300v", all)
	}
}
