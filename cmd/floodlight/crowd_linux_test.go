//go:build full

package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// phone is a client of a node's --https. Linux gives loopback many addresses, so each can have its own.
type phone struct {
	http.Client
	dialer   net.Dialer
	door     string // host:port
	insecure tls.Config
}

func newPhone(door string, from net.IP) *phone {
	p := &phone{door: door, dialer: net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}, insecure: tls.Config{InsecureSkipVerify: true}}
	p.Transport = &http.Transport{DialContext: p.dialer.DialContext, TLSClientConfig: &p.insecure, MaxIdleConnsPerHost: 1000}
	return p
}

// ask gives the status 0 if no answer came.
func (p *phone) ask(ctx context.Context, method, path, body string) (status int, answer string) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+p.door+path, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	response, err := p.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // an answer that is cut short fails its test
	return response.StatusCode, string(text)
}

func (p *phone) send(ctx context.Context, kind string, body call.Body) (status int, answer string) {
	return p.ask(ctx, http.MethodPost, "/v1/messages?kind="+kind, string(body.Encode()))
}

// hogs are the ways in which one phone can ask for too much. Each act is repeated, by so many at once.
var hogs = []struct {
	name   string
	atOnce int
	act    func(ctx context.Context, p *phone)
}{
	{"nobody", 0, nil},
	{"calls", 200, func(ctx context.Context, p *phone) { p.send(ctx, "sos", call.Body{Text: "hog", Device: rand.Text()}) }},
	{"statuses", 200, func(ctx context.Context, p *phone) {
		p.send(ctx, "status", call.Body{Text: "hog", Device: rand.Text()})
	}},
	{"polls", 200, func(ctx context.Context, p *phone) { p.ask(ctx, http.MethodGet, "/page/board?device=hog", "") }},
	{"handshakes", 200, func(ctx context.Context, p *phone) {
		if conn, err := (&tls.Dialer{NetDialer: &p.dialer, Config: &p.insecure}).DialContext(ctx, "tcp", p.door); err == nil {
			conn.Close()
		}
	}},
	{"silent connections", 9000, func(ctx context.Context, p *phone) {
		if conn, err := p.dialer.DialContext(ctx, "tcp", p.door); err == nil {
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			_, _ = io.Copy(io.Discard, conn) // until the node closes it
			conn.Close()
		}
	}},
}

// crowdAtShelter has five long notices, residents who poll each second and a hog at work, while newcomers each send one SOS. It returns
// how long those took, shortest first.
func crowdAtShelter(u *user, hog, residents, newcomers int) (took []time.Duration) {
	_, link := u.startShelter()
	door := strings.Trim(strings.TrimPrefix(link, "https:"), "/")
	u.run(append([]string{"trust", "add"}, strings.Fields(u.run("trust", "key", "County"))...)...)
	for range 5 {
		u.run("notice", "send", rand.Text()+strings.Repeat(" Leave Mill Lane now.", 90))
	}
	ctx, stop := context.WithCancel(u.t.Context())
	var crowd, seated sync.WaitGroup
	defer crowd.Wait()
	defer stop()
	var failedPolls atomic.Int64
	for i := range residents {
		p := newPhone(door, net.IPv4(127, 1, byte(i/250), byte(1+i%250)))
		seated.Add(1)
		crowd.Go(func() {
			time.Sleep(time.Duration(i) * time.Second / time.Duration(residents))
			for sit := sync.OnceFunc(seated.Done); ctx.Err() == nil; time.Sleep(time.Second) {
				if status, _ := p.ask(ctx, http.MethodGet, fmt.Sprint("/page/board?device=", i), ""); status != http.StatusOK && ctx.Err() == nil {
					failedPolls.Add(1)
				}
				sit()
			}
		})
	}
	seated.Wait()
	greedy := newPhone(door, net.IPv4(127, 66, 0, 1))
	for range hogs[hog].atOnce {
		crowd.Go(func() {
			for ctx.Err() == nil {
				hogs[hog].act(ctx, greedy)
			}
		})
	}
	time.Sleep(time.Second)
	weak := newPhone(door, net.IPv4(127, 3, 0, 1)) // at the edge of the Wi-Fi, its handshake takes seconds
	weak.insecure.VerifyConnection = func(tls.ConnectionState) error { time.Sleep(2 * time.Second); return nil }
	if status, answer := weak.send(ctx, "sos", call.Body{Text: "weak", Device: "weak"}); status != http.StatusCreated {
		u.t.Errorf("an SOS on a weak signal got %d: %s", status, answer)
	}
	for i := range newcomers {
		time.Sleep(100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(ctx, 15*time.Second) // less than the server's own limit on a silent client
		began := time.Now()
		status, answer := newPhone(door, net.IPv4(127, 2, 0, byte(1+i))).send(ctx, "sos", call.Body{Text: "honest", Device: rand.Text()})
		cancel()
		if took = append(took, time.Since(began)); status != http.StatusCreated {
			u.t.Fatalf("an honest SOS got %d: %s", status, answer)
		}
	}
	stop()
	if saved := strings.Count(u.run("history"), "honest"); saved != newcomers || failedPolls.Load() > 0 {
		u.t.Errorf("%d of %d honest calls are saved, and %d honest polls failed", saved, newcomers, failedPolls.Load())
	}
	slices.Sort(took)
	return took
}

func TestOneResidentCannotCrowdOutOthers(t *testing.T) {
	if testing.Short() {
		t.Skip("the floods take many seconds")
	}
	for i, hog := range hogs {
		t.Run(hog.name, func(t *testing.T) { crowdAtShelter(newUserAlone(t), i, 50, 10) })
	}
}

func BenchmarkShelter(b *testing.B) {
	for i, hog := range hogs {
		b.Run(hog.name, func(b *testing.B) {
			took := crowdAtShelter(newUserAlone(b), i, 500, 50)
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(took[len(took)-1].Seconds()*1000, "slowest-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}
