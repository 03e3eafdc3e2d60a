//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
)

// The pages open during opening, and stay for lasting more. Halfway through that, the desk gives an order.
const opening, lasting = 20 * time.Second, 40 * time.Second

// hall is the pages at one shelter.
type hall struct {
	url                  string
	began                time.Time
	boards, saves, order times
	failures             atomic.Int64
}

func (h *hall) orderAt() time.Time { return h.began.Add(opening + lasting/2) }

// crowd opens residents' pages at a shelter, of which a fifth call for help. The mesh brings it perSecond messages meanwhile.
func crowd() {
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	address := free.Addr().String()
	must(0, free.Close())
	desk := newDesk(newFolder())
	defer desk.Kill()
	shelter := start(newFolder(), "--peer", desk.Radio, "--https", address)
	defer shelter.Kill()
	shelter.trust(desk.key())
	await(func() bool { return len(must(shelter.Status(ctx)).Links) > 0 })

	h := &hall{url: "https://" + address, began: time.Now()}
	open, stop := context.WithTimeout(ctx, opening+lasting)
	defer stop()
	var running sync.WaitGroup
	for i := range *pages {
		running.Go(func() { h.page(open, i) })
	}
	time.AfterFunc(time.Until(h.orderAt()), func() { must(desk.SendNotice(ctx, client.Order{Topic: "river", Text: "Leave now"})) })
	const mostSending = 500 // or they would take the files that the pages need
	var sending, refused atomic.Int64
	dice := rand.New(rand.NewPCG(*seed, 0))
	for i, tick := 0, time.Tick(time.Second/perSecond); open.Err() == nil; i++ {
		kind, text := floodlight.KindStatus, someWords(dice)
		if <-tick; i%10 == 0 {
			kind = floodlight.KindSOS
		}
		if kind == floodlight.KindStatus && sending.Load() > mostSending {
			refused.Add(1)
			continue
		}
		sending.Add(1)
		running.Go(func() {
			defer sending.Add(-1)
			if _, err := desk.Send(ctx, kind, []byte(text), ""); err != nil {
				refused.Add(1)
			}
		})
	}
	running.Wait()
	fmt.Printf("%d pages: SOS saved %v; order shown %v\n  boards %v; %d failures; the desk refused %d messages; %s\n",
		*pages, &h.saves, &h.order, &h.boards, h.failures.Load(), refused.Load(), shelter.cost())
	await(func() bool { return must(desk.Status(ctx)).Messages == must(shelter.Status(ctx)).Messages })
	if calls := desk.screen().Counts.Open; calls < len(h.saves.all) {
		log.Panicf("the desk has only %d calls", calls)
	}
}

// page asks as polls.js does, from an address of its own. It fetches no scripts.
func (h *hall) page(open context.Context, i int) {
	const patience, longestHold = 8 * time.Second, 20 * time.Second
	dice, device := rand.New(rand.NewPCG(*seed, uint64(1+i))), fmt.Sprintf("%032x", i)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(i/250), byte(1+i%250))}}
	browser := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}} //nolint:gosec // the shelter made its own
	defer browser.CloseIdleConnections()
	try := func(ctx context.Context, allowed time.Duration, path string, body, answer any) bool {
		asking, stop := context.WithTimeout(ctx, allowed)
		defer stop()
		err := ask(asking, browser, h.url+path, body, answer)
		if err != nil && ctx.Err() == nil {
			h.failures.Add(1)
		}
		return err == nil
	}
	var calls <-chan time.Time
	if sleep(open, opening*time.Duration(i)/time.Duration(*pages)); dice.IntN(5) == 0 {
		calls = time.After(time.Duration(dice.Int64N(int64(lasting))))
	}
	var own struct{ ID string }
	for digest, shown, told := "", "", false; open.Err() == nil; {
		var b board
		if began := time.Now(); try(open, patience, "/page/board?order=latest&device="+device+"&notices="+digest+shown, nil, &b) {
			h.boards.since(began)
			if digest = b.Digest; !told && strings.Contains(fmt.Sprint(b.Notices), "Leave now") {
				h.order.since(h.orderAt())
				told = true
			}
		}
		waiting, waited := context.WithCancel(open)
		go func() {
			if sleep(waiting, time.Second); b.News != "" {
				try(waiting, longestHold+patience, "/page/news?after="+b.News, nil, nil)
			}
			waited()
		}()
		select {
		case <-waiting.Done():
		case <-calls:
			h.saves.of(func() {
				for !try(ctx, patience, "/v1/calls", map[string]string{"text": someWords(dice), "device": device}, &own) {
					time.Sleep(time.Second)
				}
			})
			shown = "&shown=" + own.ID
		}
		waited()
	}
}
