package modeltest

import (
	"strings"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// liftSign is the file that the store makes before it moves a log into memory, as the last room for an SOS.
const liftSign = "mixed"

// lifts is what one process has done about that.
type lifts struct{ signed, logGone bool }

func (d *disk) noteLift(op memfs.Op, name string) {
	switch {
	case name == liftSign:
		d.signed, d.logGone = true, d.logGone && op != memfs.Remove
	case op == memfs.Remove && strings.HasPrefix(name, "log.") && d.signed:
		d.logGone = d.logGone || d.unremembered()[name]
	}
}

// allowForLifts takes a log that is only in memory for destroyed, at a crash or a copy. No own message is excused.
func (l *life) allowForLifts() {
	var seen lifts
	l.disk.set(func() { seen = l.disk.lifts })
	if l.disturbed = l.disturbed || seen.signed; seen.logGone {
		l.counts["log left in memory"]++
		l.harmed, l.shaken = true, true
		l.expose()
	}
}
