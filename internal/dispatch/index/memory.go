package index

import (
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

// saveIfDue reports false if the tables fit neither a disk nor their memory, so that they must begin again.
func (f *follower) saveIfDue() (fit bool) {
	p, held := &f.progress, f.set.Held()
	switch {
	case !f.set.HasPath():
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
