package call

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight"
)

// version is what a reader of a call has seen, in the terms in which her next act will say so.
type version struct {
	pleas, closes knowledge
	directions    knowledge     // those that stand, and the reopenings
	latest        floodlight.ID // the caller's latest update
	heard         int           // zero if every plea is here, and every update has a stamp
}

const versionMark = "v"

// FirstVersion is that of a call which nobody has updated, closed or directed.
const FirstVersion = versionMark

func (t *thread) version() (v version) {
	if t.standIn || t.missing() > 0 || slices.ContainsFunc(t.updates, func(w *word) bool { return !w.stamped() }) {
		v.heard = t.heardHere()
	}
	if len(t.updates) > 0 {
		v.pleas, v.latest = t.pleasHeld(), t.updates[0].Message.ID
	}
	if t.standIn && !t.firstGivenUp() && v.pleas != nil {
		v.pleas.hearOf(unreadFirst)
	}
	if t.retold {
		v.pleas.hold(readRepeats)
	}
	if notes := t.notesHeld(); notes != nil {
		all := known(notes, false)
		all.add(v.pleas)
		v.pleas = all
	}
	if len(t.closes) > 0 {
		v.closes = listed(t.closes, false)
	}
	standing := t.unanswered()
	for on := range t.directions {
		standing = append(standing, t.register(on)...)
	}
	if standing != nil {
		v.directions = known(standing, false)
	}
	return v
}

func (v version) String() string {
	if v.latest == (floodlight.ID{}) && v.pleas == nil && v.closes == nil && v.directions == nil {
		return versionMark
	}
	parts := []string{versionMark, idText(v.latest), strconv.Itoa(v.heard), v.pleas.String(), v.closes.String()}
	if len(v.directions) > 0 {
		parts = append(parts, v.directions.String())
	}
	return strings.Join(parts, ",")
}

func parseVersion(text string) (v version, err error) {
	if text, _, _ = strings.Cut(text, AfterVersion); text == versionMark {
		return v, nil
	}
	wrong := fmt.Errorf("%w: %.40q is not the version of a call", ErrMalformed, text)
	parts := strings.Split(text, ",")
	if len(parts) == 6 {
		parts, v.directions = parts[:5], parseKnowledge(parts[5])
	}
	if len(parts) != 5 || parts[0] != versionMark {
		return v, wrong
	}
	if v.heard, err = strconv.Atoi(parts[2]); err == nil && parts[1] != "" {
		v.latest, err = floodlight.ParseID(parts[1])
	}
	if v.pleas, v.closes = parseKnowledge(parts[3]), parseKnowledge(parts[4]); err != nil || v.String() != text {
		return v, wrong
	}
	return v, nil
}

// AfterVersion is in no call's own version. What follows it is about other calls, and Compose ignores it.
const AfterVersion = ", "
