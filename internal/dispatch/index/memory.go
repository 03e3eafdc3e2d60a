package index

import (
	"context"
	"time"

	"floodlight.example/floodlight"
)

// Of Options.MaxBytes, changes that no disk has yet may take half, and the caches of a folder most of the rest.
// They are saved from a quarter on: to the data folder if it has room to spare, or else to the temporary folder.
// Only if both refuse do the tables leave out the oldest calls, and their readers are then told so.

const (
	// messageBytes is about what filing a message takes beside its body.
	messageBytes = 500
	// retryEvery is how often tables that were cut short look for room again.
	retryEvery = time.Minute
)

// pageLength is how many of the largest messages fit into a step.
func (f *follower) pageLength() int {
	return min(max(f.stepBytes()/(messageBytes+floodlight.MaxBodyBytes), 1), floodlight.MaxPage)
}

func bytesToFile(entries []floodlight.Entry) (bytes int) {
	for i := range entries {
		bytes += messageBytes + len(entries[i].Body)
	}
	return bytes
}

func (f *follower) stepBytes() int { return f.maxBytes / 12 }

// choked reports whether the tables are filled faster than they are saved. A step then takes only a few messages and what is
// urgent, and those that want all of history wait out of turn. So nobody else waits for the disk.
func (f *follower) choked() bool { return f.set.Saving() && f.set.Held() > f.maxBytes/2-f.stepBytes() }

// awaitSave comes before a turn. It also keeps a reader that asks again and again from filling the memory.
func (x *Index) awaitSave(ctx context.Context, takes fallback) {
	const briefly = 10 * time.Millisecond
	saved := x.choking.Load()
	if saved == nil {
		return
	}
	var enough <-chan time.Time
	if takes != noAnswer {
		enough = time.After(briefly)
	}
	select {
	case <-*saved:
	case <-enough:
	case <-ctx.Done():
	}
}

// saveIfDue reports false if the tables fit neither a disk nor their memory, so that they must begin again.
func (f *follower) saveIfDue() (fit bool) {
	p, held := &f.progress, f.set.Held()
	switch {
	case !f.set.HasPath(), f.set.Saving() && held <= f.maxBytes/2+f.stepBytes():
	case held > f.maxBytes/2, f.cramped && !p.Whole && !p.cut && held > f.maxBytes/4, p.cut && f.now().Sub(f.saved).Abs() > retryEvery:
		f.save()
		f.set.Wait()
		held = f.set.Held()
		if held > f.maxBytes/2 && (!f.cramped || p.grown > f.stepBytes()) {
			f.cramped = true
			return false
		}
		p.cut = !p.Whole
	case f.set.Unsaved() > f.maxBytes/4, f.unsaved >= saveEvery && !p.reading():
		f.save()
	}
	p.cut = p.cut && held > f.maxBytes/4
	return true
}
