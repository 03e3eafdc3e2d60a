package capxml

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/notice"
)

// maxReferences bounds the messages that one alert sends.
const maxReferences = 200

// reference names an alert.
type reference struct {
	topic  string // of its first notice
	former string // the topic that it had before there was a Source, which left out the sender
	sent   time.Time
}

func newReference(sender, identifier, element, sent string) (reference, error) {
	t, err := parseTime(element, sent)
	topic := func(name string) string {
		sum := sha256.Sum256(fmt.Appendf(nil, "%s %d", name, t.Unix()))
		return fmt.Sprintf("%s%x", notice.AlertPrefix, sum[:6])
	}
	return reference{topic(strings.ToLower(sender) + "," + identifier), topic(identifier), t.UTC().Truncate(time.Second)}, err
}

// seq is that of the first edition of its notices, whichever desk sends them and however late.
func (r reference) seq() int64 { return max(r.sent.UnixMilli(), 1) }

var spacedComma = regexp.MustCompile(`\s*,\s*`)

// parseReferences takes each to mean an alert of the sender that it names, or of this one. Real senders misname themselves there.
func (a *Alert) parseReferences(element, list string) (all []reference, err error) {
	for text := range strings.FieldsSeq(spacedComma.ReplaceAllString(list, ",")) {
		fields := strings.Split(text, ",")
		if len(fields) != 3 {
			return nil, fmt.Errorf("each of <%s> is sender,identifier,sent, not %.80q", element, text)
		}
		for _, sender := range []string{fields[0], a.Sender} {
			r, err := newReference(sender, fields[1], element, fields[2])
			if err != nil {
				return nil, err
			}
			all = append(all, r)
		}
	}
	return all, nil
}

// replaces includes expiredReferences, where the US weather service lists the alerts that are past their <expires>.
// Their notices last longer. That list grows for as long as a river is high, so its earliest may be left out.
// The references of a first Alert are only related to it, unless it has an all-clear or a VTEC code.
func (a *Alert) replaces(self reference) (all []reference, err error) {
	if a.MsgType != "Alert" || a.coded() || len(a.clears()) > 0 {
		if all, err = a.parseReferences("references", a.References); err != nil {
			return nil, err
		} else if len(all) > 2*maxReferences { // each is read in two ways
			return nil, fmt.Errorf("an alert has at most %d <references>", maxReferences)
		}
	}
	for _, in := range a.Infos {
		expired, err := a.parseReferences(expiredReferences, in.parameter(expiredReferences))
		if err != nil {
			return nil, err
		}
		all = append(all, expired...)
	}
	// Those of one alert stay in their order, so that the last has this sender.
	slices.SortStableFunc(all, func(x, y reference) int { return cmp.Or(y.sent.Compare(x.sent), strings.Compare(x.former, y.former)) })
	listed, alerts := map[reference]bool{self: true}, map[string]bool{}
	return slices.DeleteFunc(all, func(r reference) bool {
		if listed[r] || len(alerts) == maxReferences && !alerts[r.former] {
			return true
		}
		listed[r], alerts[r.former] = true, true
		return false
	}), nil
}
