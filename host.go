package floodlight

import (
	"context"
	"errors"
	"runtime"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/support/lean"
	"floodlight.example/floodlight/radio"
)

// The store's upkeep reads 64 KiB of its log at a time. It is due once a period, and may wait a little
// longer for a moment when the node has woken anyway.
const (
	upkeepPeriod = time.Second
	upkeepSlack  = time.Second / 2
	dozingSlack  = 10 * time.Second
)

// leastSleep keeps the device awake for a timer that is due sooner, such as that of a sync.
const leastSleep = 2 * time.Second

const (
	syncPatience = time.Second
	largestCrowd = 32
	crowdedFor   = 2 * time.Second
)

// call runs one of the application's requests on the core.
func (n *Node) call(request func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return ErrClosed
	}
	defer n.flush()
	return request()
}

// callInCrowd is call, but lets the goroutines that are ready go before the flush, so that their sends share a
// sync. On one thread, a quick disk would otherwise answer each before the next had been read.
//
// Go runs what is ready in turn, so the radio would get one read for each round of a crowd, however large. So status beyond
// largestCrowd stands aside. What is saved already then goes before what is only offered, and an SOS before both.
func (n *Node) callInCrowd(kind Kind, request func() error) error {
	if kind != message.SOS {
		n.crowd <- struct{}{}
		defer func() { <-n.crowd }()
	}
	return n.call(func() error {
		err := request()
		if len(n.senders)+len(n.crowd) >= largestCrowd {
			n.crowdedUntil = n.now() + crowdedFor
		}
		n.yielding++
		n.mu.Unlock()
		runtime.Gosched()
		n.mu.Lock()
		if n.yielding--; n.closed {
			n.wakeWaiters()
		}
		return err
	})
}

// deliver is the radio's way in.
func (n *Node) deliver(events []radio.Event) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.closed && n.core.Throttled() && n.core.Leaf() {
		n.giveWay()
	}
	if n.closed {
		return
	}
	now := n.now()
	n.core.RadioAll(now, events)
	n.maintain(now)
	n.flush()
}

// helpers is how many more threads may check a stretch of signatures. Live traffic has a few such stretches
// a second, and is cheaper on one thread. To a throttled node, more threads would only spend its share sooner.
// A crowd of senders would have them too, and so no longer wait for the radio.
func (n *Node) helpers() int {
	const most, manyStretches = 3, 32
	if n.stretches++; n.stretches < manyStretches || n.core.Throttled() || n.now() < n.crowdedUntil {
		return 0
	}
	lean.Burst()
	return min(runtime.GOMAXPROCS(0)-1, most)
}

// giveWay lets a throttled leaf finish a sync, and answer its application, before it reads on. Each of their many steps
// would otherwise wait for the CPU behind another read. A disk that is slow holds up the radio only for syncPatience.
func (n *Node) giveWay() {
	left := n.syncedFrom + syncPatience - n.now()
	if !n.syncing || left <= 0 {
		return
	}
	ended := n.nextSyncEnd()
	n.mu.Unlock()
	defer n.mu.Lock()
	select {
	case <-ended:
		runtime.Gosched()
	case <-time.After(left):
	}
}

func (n *Node) tick() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.timerAt = inbox.Never
	if n.collect(); !n.closed && n.timerAt == inbox.Never { // or a delivery has done the rest
		n.maintain(n.now())
		n.flush()
	}
}

func (n *Node) maintain(now time.Duration) {
	if now >= n.upkeepAt {
		n.upkeepAt, n.stretches = now+upkeepPeriod, n.stretches/4
		n.lookAtClock()
		n.store.SpareCPU(n.core.Throttled())
		n.store.Maintain()
		n.lookAtBattery(now)
		n.logOtherVersion(now)
		n.logProcessor()
		n.logRefusals(now)
	}
	if short := n.core.ShortOfCPU(); short != n.shortOfCPU {
		n.shortOfCPU = short
		lean.SpareCPU(short)
	}
}

func (n *Node) lookAtBattery(now time.Duration) {
	const period = 30 * time.Second
	battery := n.radio.Limits().Battery
	if n.core.SetBattery(battery); !battery {
		n.core.SetLowBattery(false)
	} else if now >= n.batteryAt {
		n.batteryAt = now + period
		go func() { // the system may be slow to say
			low := n.batteryLow()
			n.mu.Lock()
			defer n.mu.Unlock()
			n.core.SetLowBattery(low)
		}()
	}
}

// tidy lets the store go on giving up space.
func (n *Node) tidy() {
	_ = n.call(func() error { // a node that is closing finishes that by itself
		if n.store.Tidy(); n.makingRoom { // there may be enough for some of the writes that wait
			n.wakeWaiters()
		}
		return nil
	})
}

// flush ends each run of calls on the core. The timer follows a deadline that has moved later too,
// since that costs less than a wake-up for nothing.
func (n *Node) flush() {
	if n.store.WantsSync() && !n.closed {
		n.core.Inbox().Written()
	}
	n.rankForStore()
	now := n.now()
	if n.store.Pressed() {
		n.core.Inbox().Hasten(now, upkeepPeriod)
	}
	next, slack := n.core.Flush(now), upkeepSlack
	n.followCheck()
	if n.core.Dozing() {
		slack = dozingSlack
	}
	if dozing := n.core.Dozing() && !n.syncing && next >= now+leastSleep; dozing != n.dozing && n.onDozing != nil {
		n.dozing = dozing
		n.onDozing(dozing)
	}
	next = min(next, n.upkeepAt+slack)
	n.gather()
	n.radio.Flush()
	if was := n.makingRoom; was != n.store.MakingRoom() {
		n.makingRoom = !was
		n.wakeWaiters()
	}
	if next != n.timerAt && !n.closed {
		n.timerAt = next
		n.timer.Set(next - now)
	}
}

// runSyncs is the only place where the node waits for the disk, and it does so without the lock.
func (n *Node) runSyncs() {
	for sync := range n.syncs {
		err := sync()
		n.mu.Lock()
		n.syncing = false
		n.counters.Syncs++
		if err != nil {
			n.counters.FailedSyncs++
		}
		n.store.EndSync(err)
		n.core.Synced(n.now(), err)
		n.flush()
		n.wakeWaiters()
		n.mu.Unlock()
	}
}

// beside lets go of the lock in the middle of a long call on the store, for as long as some work takes.
func (n *Node) beside(work func()) error {
	n.flush()
	n.midCall = true
	n.mu.Unlock()
	work()
	n.mu.Lock()
	if n.midCall = false; n.closed {
		n.wakeWaiters()
		return ErrClosed
	}
	return nil
}

// readPatience is the longest that a call waits for a disk which is slow, and keeps giving it a little more.
const readPatience = 25 * time.Second

// patiently repeats a request that the disk has cut short, and waits without the lock.
func (n *Node) patiently(ctx context.Context, request func() error) error {
	for began := time.Now(); ; {
		err := request()
		if !errors.Is(err, ErrUnreadable) {
			return err
		}
		n.mu.Lock()
		brief := n.store.JustUnreadable()
		n.mu.Unlock()
		if !brief || time.Since(began) >= readPatience {
			return err
		}
		if err := pause(ctx); err != nil {
			return err
		}
	}
}

func pause(ctx context.Context) error {
	select {
	case <-time.After(inbox.ReadPause):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// read runs some reads of the store, until they are whole.
func (n *Node) read(reads func()) error {
	return n.patiently(context.Background(), func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.closed {
			return ErrClosed
		}
		return n.store.Try(reads)
	})
}

// withRoom repeats a request for as long as the store is making room for it.
func (n *Node) withRoom(ctx context.Context, request func() error) error {
	for {
		err := n.patiently(ctx, request)
		shortage, passing := errors.AsType[store.Shortage](err)
		if !passing {
			return err
		}
		if err := n.await(ctx, func() bool { return !n.store.MakingRoomFor(shortage) }); err != nil {
			return err
		}
	}
}

// await calls done under the lock, now and whenever waiters are woken, until it is true.
func (n *Node) await(ctx context.Context, done func() bool) error {
	for {
		n.mu.Lock()
		closed, woken := n.closed, n.nextSyncEnd()
		ready := !closed && done()
		n.mu.Unlock()
		if closed {
			return ErrClosed
		} else if ready {
			return nil
		}
		select {
		case <-woken:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// nextSyncEnd makes its channel on demand, so that a node with no viewers allocates none.
func (n *Node) nextSyncEnd() <-chan struct{} {
	if n.syncEnded == nil {
		n.syncEnded = make(chan struct{})
	}
	return n.syncEnded
}

func (n *Node) wakeWaiters() {
	if n.syncEnded != nil {
		close(n.syncEnded)
		n.syncEnded = nil
	}
}

// host is the core's inbox.Host. The core calls it with the lock held.
type host struct{ *Node }

func (h host) StartSync() {
	h.syncing, h.syncedFrom = true, h.now()
	h.syncs <- h.store.BeginSync() // never blocks: there is one sync at a time
}

func (h host) Saved(ticket uint64, m *message.Message, err error) {
	answer := saved{err: err}
	if err == nil {
		answer.id = m.ID
		h.counters.Saved++
	}
	h.senders[ticket] <- answer
	delete(h.senders, ticket)
}

func (h host) Handed(from inbox.Batch, err error) {
	batch := Batch{Receipt: Receipt(from.Receipt), Skipped: Gap(from.Skipped), Messages: make([]Message, len(from.Messages))}
	batch.GivenUp, batch.MaybeGivenUp = from.GivenUp, from.MaybeGivenUp
	for i, m := range from.Messages {
		batch.Messages[i] = export(m)
	}
	h.counters.Handed += uint64(len(batch.Messages))
	h.taker <- handed{batch, err}
	h.taker = nil
}

// noRadio is the radio of a node that is alone. It has no slots, and never hears anyone.
type noRadio struct{}

func (noRadio) Limits() radio.Limits {
	return radio.Limits{Addr: 1, BitsPerSecond: 1e6}
}
func (noRadio) Start(func([]radio.Event)) error { return nil }
func (noRadio) Stop() error                     { return nil }
func (noRadio) Flush()                          {}
func (noRadio) SetBeacon([]byte)                {}
func (noRadio) SetFilter(radio.Filter)          {}
func (noRadio) Dial(radio.Addr) radio.Link      { return 0 }
func (noRadio) Accept(radio.Link)               {}
func (noRadio) Close(radio.Link)                {}
func (noRadio) Send(radio.Link, []byte)         {}
