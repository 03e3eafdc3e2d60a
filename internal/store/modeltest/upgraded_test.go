package modeltest

import (
	"crypto/ed25519"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/released/samples"
)

func TestLivesOfUpgradedFoldersKeepEveryPromise(t *testing.T) { runUpgradedLives(t, upgradedWorld, 2) }

func TestLivesOfUpgradedFullFoldersKeepEveryPromise(t *testing.T) {
	runUpgradedLives(t, upgradedFullWorld, 4)
}

// runUpgradedLives takes one in so many of the usual seeds. Of what a full folder had given up, the model knows only the count.
func runUpgradedLives(t *testing.T, in world, oneIn uint64) {
	runLives(t, in, (seedCount()+oneIn-1)/oneIn, func(seed uint64) *life { return runUpgradedLife(t, seed, in == upgradedFullWorld) })
}

func runUpgradedLife(t *testing.T, seed uint64, full bool) *life {
	all := samples.All()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return all[name].GivenUp > 0 != full })
	return runLifeFrom(t, seed, all[names[seed%uint64(len(names))]], false)
}

// inherit puts an earlier release's files in the folder, for the first start to upgrade. That then owes what the
// release had shown. The sample has only ids, so the messages are read from a copy.
func (l *life) inherit(sample *samples.Sample) {
	for _, file := range slices.Sorted(maps.Keys(sample.Files)) {
		l.disk.Put(file, sample.Files[file])
	}
	copied := open(l.t, l.disk.Copy())
	defer copied.Close()
	entries, _ := copied.History(0, math.MaxInt)
	l.own = copied.Identity().Public().(ed25519.PublicKey)
	for _, key := range copied.KeysBelow(message.EndKey, 1<<30, nil) {
		l.known[key], l.missed[key] = false, !copied.Has(key)
	}
	for i, was := range sample.History {
		for at := entries[i].At - inbox.Cursor(was.GivenUp); at < entries[i].At; at++ { // as late as they can be, so after any mark among them
			l.history = append(l.history, entry{at: at, next: at + 1, gone: true})
		}
		e, m := entries[i], entries[i].Message
		if m.ID.String() != was.ID {
			l.fail("the upgrade has changed entry %d", i)
		}
		l.byKey[m.Key], l.known[m.Key], l.passed[m.Key], l.sent = m, true, copied.Passed(m.Key), append(l.sent, m)
		if l.arrive(entry{m: m, at: e.At, next: e.Next}); l.isOwn(m) {
			l.saved = append(l.saved, m)
		}
		if slices.Contains(sample.Taken, was.ID) {
			l.app.keep(m)
		}
	}
	l.durable, l.app.receipt, l.app.at = l.end(), copied.Mark().Receipt, copied.Mark().Cursor
	l.inheritedGaps = sample.GivenUp > 0
	l.withinLimit, l.wasLarger, l.crashes = false, true, l.oneIn(2)
	time.Sleep(time.Until(time.Unix(int64(entries[0].Message.Key.UnixSeconds()), 0)))
}
