package holdings

import (
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// diskRetry is the least time between two offers of the spill to a disk whose syncs fail.
const diskRetry = time.Second

// failedAfter is how long a disk must refuse everything before it is taken to have failed.
const failedAfter = 5 * time.Second

// disk is what the node knows of its disk's troubles.
//
// What a bad disk loses is kept in the spill, and goes back to the disk from there. Fetching it again for
// each try would fill the air, and neighbours ban a node that keeps asking for the same messages.
type disk struct {
	losses     uint64 // the store's count, when the node last acted on it
	cameBy     int    // messages that it has stored or carried in this run, whether or not it remembers them
	syncFailed bool
	yielded    bool                  // the spill may have backlog that the disk has not been offered
	spill      *spill                // nil unless the store has refused or lost messages, and does not have them yet
	onTrial    []*message.Message    // written to a doubtful disk since the last sync ended
	unfindable [2][]*message.Message // in a forgotten span, and awaiting the next sync to end, or the one after
	retryAt    time.Duration
	writtenAt  time.Duration // when it last took a relayed message, or first refused one
}

// Arrival is how a relayed message has come.
type Arrival struct {
	Fresh bool // in time for its deadline
	Late  bool // it is old, or a search found it
	Owed  bool // it is wanted however old it is
	Order bool // a neighbour has named it as a standing order, or among its matters
}

// Put stores a relayed message: on the disk if it can, and otherwise in the spill.
func (h *Holdings) Put(m *message.Message, came Arrival) {
	if (!came.Late || !h.yields()) && h.write(m, came.Late) {
		return
	}
	if h.spillOver(m); came.Fresh {
		h.spill.due = append(h.spill.due, dueKey{m.Key, came.Late, h.Now + wire.FreshFor})
	} else if !came.Owed && keyset.Has(h.store, m.Key) {
		h.spill.spare[m.Key] = true
	}
	if came.Order || h.spill.orders[m.Key] {
		h.spill.noteOrder(m.Key)
	}
}

// yields reports whether backlog leaves the room that the disk is making to a live message which waits for it.
func (h *Holdings) yields() bool {
	yields := h.spill.pressing(h.Now) && h.takesWrites()
	h.yielded = h.yielded || yields
	return yields
}

func (h *Holdings) takesWrites() bool { return !h.syncFailed && h.Now <= h.writtenAt+failedAfter }

func (h *Holdings) write(m *message.Message, late bool) bool {
	write := h.keeper.Append
	// One under a key of the node's is from a copy of its folder, or from before a restore, and must not pass for its send.
	if late || h.store.SignsAs(m.Origin()) {
		write = h.keeper.AppendLate
	}
	err := write(m)
	if err == nil {
		h.custody.NoteWritten(m.Key)
	}
	if err == nil || h.spill == nil {
		h.writtenAt = h.Now
	}
	if err == nil && h.spill != nil && h.spill.again.Remove(m.Key) {
		h.spill.relayed.Remove(m.Key)
	}
	if err == nil && (h.syncFailed || h.spill != nil) {
		h.onTrial = append(h.onTrial, m)
	}
	if err == nil && h.store.Outlook().Forgotten.Has(m.Key) {
		h.keepUntilSynced(m)
	}
	return err == nil
}

// keepUntilSynced keeps a message that no search would find again, and that could soon pass for one given up.
func (h *Holdings) keepUntilSynced(m *message.Message) {
	awaiting := &h.unfindable[0]
	if h.keeper.Syncing() {
		awaiting = &h.unfindable[1]
	}
	if len(*awaiting) < maxSpilled {
		*awaiting = append(*awaiting, m)
	}
}

// SpillHasRoom reports whether more backlog would be passed on before it had to make way.
func (h *Holdings) SpillHasRoom() bool { return h.Puller.Missing()+h.longestQueue() < maxSpilled/4 }

func (h *Holdings) longestQueue() (waiting int) {
	for s := range h.Up().All() {
		waiting = max(waiting, h.Queue.Queued(s))
	}
	return waiting
}

func (h *Holdings) spillOver(m *message.Message) {
	if h.spill == nil {
		h.spill = &spill{
			messages: map[message.Key]*message.Message{}, spare: map[message.Key]bool{},
			orders: map[message.Key]bool{}, numbers: map[message.Key]uint64{},
		}
	}
	h.spill.add(m, keyset.Has(h.store, m.Key))
	h.number(m.Key)
}

// Synced takes the result of a sync.
func (h *Holdings) Synced(err error) {
	if h.syncFailed = err != nil; h.syncFailed {
		for _, m := range slices.Concat(h.onTrial, h.unfindable[0], h.unfindable[1]) {
			if !h.store.Has(m.Key) && h.spill.get(m.Key) == nil {
				h.spillOver(m)
			}
		}
		h.unfindable[1] = nil
	}
	h.unfindable = [2][]*message.Message{h.unfindable[1]}
	if h.onTrial = nil; h.spill != nil {
		maps.DeleteFunc(h.spill.numbers, func(key message.Key, _ uint64) bool { return h.spill.messages[key] == nil })
	}
	h.endSpill()
}

// endSpill lets the spill go once it is empty, and the disk has synced what it took from it.
func (h *Holdings) endSpill() {
	if h.spill != nil && len(h.spill.messages) == 0 && len(h.onTrial) == 0 && !h.syncFailed {
		orders := h.spill.orders
		h.spill = nil // first, or an order that has made way there would still count as had
		for _, key := range slices.SortedFunc(maps.Keys(orders), message.Key.Compare) {
			h.catchUp.FetchOrder(key) // no neighbour names it twice
		}
		h.reportLosses()
	}
}

// ReviewDisk acts when the store has lost messages, or has found room.
func (h *Holdings) ReviewDisk() {
	switch losses := h.store.Losses(); {
	case losses == h.losses && (!h.yielded || h.spill == nil):
	case h.spill == nil:
		h.reportLosses()
	case h.Now >= h.retryAt || !h.syncFailed:
		h.losses, h.retryAt = losses, h.Now+diskRetry
		h.spill.failed = h.spill.failed || !h.takesWrites()
		h.spill.drain(h.Now, h.takesWrites(), h.awaitsSOS, h.unspill)
		h.yielded = h.spill.pressing(h.Now) && h.takesWrites() || h.Now < h.spill.sosUntil
		h.endSpill()
	}
}

// awaitsSOS reports whether room that has returned to a failed disk is kept for SOS that have made way in the spill.
// Once the disk has all that are in memory, those are fetched again, the newest first, for as long as any come.
func (h *Holdings) awaitsSOS() bool {
	const atOnce, patience = maxSpilled / 4, 5 * time.Second
	s := h.spill
	if !s.failed || h.syncFailed { // a disk that loses what it takes would have them fetched for ever
		return false
	}
	if s.arrivals[message.SOS].Len() > 0 {
		return true
	}
	for _, key := range s.relayed.KeysBelow(message.EndKey, atOnce, nil) {
		if key.Kind() == message.SOS && !s.again.Has(key) {
			h.FetchAgain(key)
			s.sosUntil = h.Now + patience
		}
	}
	return h.Now < s.sosUntil
}

// FetchAgain has the links asked for a message that has made way in the spill.
func (h *Holdings) FetchAgain(key message.Key) {
	h.spill.again.Add(key)
	h.catchUp.Refetch()
}

// unspill reports whether the spill can let go of a message. Backlog that has become too old to keep is only passed on.
func (h *Holdings) unspill(m *message.Message, late bool) bool {
	if late && h.store.Outlook().TooOld(m.Key) && h.spill.spare[m.Key] {
		h.Carry(m)
		return true
	}
	return h.store.Has(m.Key) || h.write(m, late)
}

func (h *Holdings) reportLosses() {
	h.catchUp.SearchForLosses()
	h.losses = h.store.Losses()
}

// Troubled reports whether the disk lacks messages that it has refused or lost.
func (h *Holdings) Troubled() bool { return h.spill != nil || h.store.Losses() != h.losses }

// Spilling reports whether there is a spill.
func (h *Holdings) Spilling() bool { return h.spill != nil }

// Spilled reports whether a message is in the spill, or has made way there.
func (h *Holdings) Spilled(key message.Key) bool { return h.spill.has(key) }

// AwaitsDisk reports whether a message's body is in the spill.
func (h *Holdings) AwaitsDisk(key message.Key) bool { return h.spill.get(key) != nil }

// SpillForgotten is the spans whose keys the spill has forgotten.
func (h *Holdings) SpillForgotten() retention.Forgotten {
	if h.spill == nil {
		return retention.Forgotten{}
	}
	return h.spill.forgotten
}

// MarkOrder takes word that a spilled message is a standing order.
func (h *Holdings) MarkOrder(key message.Key) { h.spill.noteOrder(key) }

// Postpone takes the keys of messages that the spill has no room for yet.
func (h *Holdings) Postpone(keys []message.Key) { h.spill.miss(keys) }

// Postponed is the keys of the messages that are yet to be fetched for the spill.
func (h *Holdings) Postponed() *keyset.List {
	if h.spill == nil {
		return new(keyset.List)
	}
	return &h.spill.again
}
