package modeltest

import (
	"bytes"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// liftSign is the file that the store makes before it moves a log into memory, as the last room for an SOS.
// Only a start that finds it may refuse a receipt for that.
const liftSign = "mixed"

// lifts is what one process has done about that.
type lifts struct {
	signed bool
	lifted []byte // all that the logs had which have gone while the sign was there
}

func (d *disk) noteLift(op memfs.Op, name string) {
	switch {
	case name == liftSign && op == memfs.Remove:
		d.lifts = lifts{}
	case name == liftSign:
		d.signed = true
	case op == memfs.Remove && strings.HasPrefix(name, "log.") && d.signed && d.unremembered()[name]:
		d.lifted = slices.Concat(d.lifted, d.Bytes(name))
	}
}

// allowForLifts takes the logs that are only in memory for destroyed, in what a crash or a copy owes. It reports
// whether there are any. No own message is excused, nor any that was not in them.
func (l *life) allowForLifts(owed *model) bool {
	var lifted []byte
	if l.disk.set(func() { lifted = l.disk.lifted }); lifted == nil {
		return false
	}
	l.excuse(logInMemory)
	before := slices.Clone(owed.history)
	owed.expose()
	for i, e := range before {
		owed.history[i].spared = e.m != nil && (!e.exposed || e.spared) && e.next <= owed.durable && !bytes.Contains(lifted, e.m.Raw)
	}
	return true
}
