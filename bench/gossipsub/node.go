//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/peer"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/radio/lan"
)

// A node's process reads the numbers of messages to send, and at last reportOrder.
const (
	addressPrefix = "address "
	tallyPrefix   = "tally "
	reportOrder   = "report"
)

// member is a running node.
type member struct {
	address string
	send    func(number int, body []byte)
	links   func() int
}

type protocol func(neighbours []string, deliver func(body []byte)) member

var protocols = map[string]protocol{"gossipsub": joinGossipsub, "floodlight": joinFloodlight}

// joinGossipsub sets nothing but the address. By default messages are signed and checked, and links encrypted.
func joinGossipsub(neighbours []string, deliver func([]byte)) member {
	ctx, host := context.Background(), must(libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0")))
	topic := must(must(pubsub.NewGossipSub(ctx, host)).Join("mesh"))
	subscription := must(topic.Subscribe())
	go func() {
		for {
			deliver(must(subscription.Next(ctx)).Data)
		}
	}()
	for _, address := range neighbours {
		must(0, host.Connect(ctx, *must(peer.AddrInfoFromString(address))))
	}
	return member{
		address: fmt.Sprintf("%s/p2p/%s", host.Addrs()[0], host.ID()),
		send:    func(_ int, body []byte) { must(0, topic.Publish(ctx, body)) },
		links:   func() int { return len(topic.ListPeers()) },
	}
}

// joinFloodlight sends every fifth message as an SOS. Its radio hears only its neighbours in the graph.
func joinFloodlight(neighbours []string, deliver func([]byte)) member {
	ctx, folder := context.Background(), must(os.MkdirTemp(*dir, "node"))
	radio := must(lan.New(lan.Config{Dir: folder, Listen: "127.0.0.1:0", NoDiscovery: true, Peers: neighbours}))
	node := must(floodlight.Open(floodlight.Config{Dir: folder, Radio: radio}))
	go func() {
		for batch := (floodlight.Batch{}); ; {
			batch = must(node.Take(ctx, batch.Receipt, 0))
			for _, m := range batch.Messages {
				deliver(m.Body)
			}
		}
	}()
	return member{
		address: radio.LocalAddr().String(),
		send: func(number int, body []byte) {
			kind := floodlight.KindStatus
			if number%5 == 0 {
				kind = floodlight.KindSOS
			}
			must(node.Send(ctx, kind, body, ""))
		},
		links: func() int { return len(node.Status().Links) },
	}
}

// headBytes of a body are its number and the time of its send. The rest follows from the number.
const headBytes = 16

func makeBody(number, unixNanos uint64) []byte {
	body := bytes.Repeat([]byte{byte(number)}, *bodyBytes)
	binary.BigEndian.PutUint64(body, number)
	binary.BigEndian.PutUint64(body[8:], unixNanos)
	return body
}

type tally struct {
	links, delivered, bad int
	p99                   time.Duration
}

// application checks each delivery, its own node's messages included.
type application struct {
	mu    sync.Mutex
	seen  []bool
	waits []time.Duration
	bad   int
}

func (a *application) deliver(body []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	number, sent := binary.BigEndian.Uint64(body), binary.BigEndian.Uint64(body[8:])
	if number >= uint64(len(a.seen)) || a.seen[number] || !bytes.Equal(body, makeBody(number, sent)) {
		a.bad++
		return
	}
	a.seen[number], a.waits = true, append(a.waits, time.Since(time.Unix(0, int64(sent))))
}

func runNode(join protocol, neighbours []string) {
	app := application{seen: make([]bool, messageCount())}
	node := join(neighbours, app.deliver)
	fmt.Println(addressPrefix + node.address)
	// A blocking read would keep the runtime's monitor thread awake, at the node's expense.
	must(0, syscall.SetNonblock(syscall.Stdin, true))
	orders := bufio.NewScanner(os.NewFile(uintptr(syscall.Stdin), "orders"))
	for orders.Scan() && orders.Text() != reportOrder {
		number := must(strconv.Atoi(orders.Text()))
		go node.send(number, makeBody(uint64(number), uint64(time.Now().UnixNano())))
	}
	app.mu.Lock()
	slices.Sort(app.waits)
	var p99 time.Duration
	if len(app.waits) > 0 {
		p99 = app.waits[len(app.waits)*99/100]
	}
	fmt.Println(tallyPrefix, node.links(), len(app.waits), app.bad, int64(p99))
	orders.Scan() // its neighbours have yet to count their links
}
