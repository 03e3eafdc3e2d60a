package call

import "math"

// Priority orders the notices in force.
type Priority int

// The priorities.
const (
	Low    Priority = -1
	Normal Priority = 0
	High   Priority = 1
)

// NoticeKeys are the keys of a trailer that only a notice or its withdrawal has, and may do without.
type NoticeKeys struct {
	Priority Priority
	// Follows says that a notice takes the place of an earlier edition or of other notices, which a node may not have.
	// A withdrawal has it if it settles which of some notices stands, after each was replaced by another of them.
	Follows bool
	// ReplacedBy is the topic that takes the place of the notice which a withdrawal ends.
	ReplacedBy string
	// Source is what a desk must remember of the alert that it relays. A withdrawal that has one is of a notice that it never sent.
	Source string
	// Sum tells the parts of an edition from those of another with the same Seq.
	Sum uint32
	// Outline is where it holds, as EncodeOutlines gives it.
	Outline string
	// Hearsay has the other keys on whose alerts a withdrawal rests: the first 32 hex digits of each, between spaces.
	Hearsay string
	// Fixed says that its end was given as a time of day, so that it does not depend on its sender's clock.
	Fixed bool
	// LagS is how far the clock that set its end is behind its sender's, in an update that keeps that end.
	LagS int64
}

// noticeTrailer ignores a value of another type, as a trailer does for its later keys.
type noticeTrailer struct {
	Priority   any `json:"priority,omitempty"`
	Follows    any `json:"follows,omitempty"`
	ReplacedBy any `json:"replaced_by,omitempty"`
	Source     any `json:"source,omitempty"`
	Sum        any `json:"sum,omitempty"`
	Outline    any `json:"outline,omitempty"`
	Hearsay    any `json:"hearsay,omitempty"`
	Fixed      any `json:"fixed,omitempty"`
	Lag        any `json:"lag,omitempty"`
}

func (k NoticeKeys) trailer() noticeTrailer {
	return noticeTrailer{
		given(k.Priority), given(k.Follows), given(k.ReplacedBy), given(k.Source), given(k.Sum), given(k.Outline), given(k.Hearsay),
		given(k.Fixed), given(k.LagS),
	}
}

func (t noticeTrailer) keys() NoticeKeys {
	k := NoticeKeys{Follows: t.Follows == true, Fixed: t.Fixed == true}
	if t.Priority == float64(High) {
		k.Priority = High
	} else if t.Priority == float64(Low) {
		k.Priority = Low
	}
	k.ReplacedBy, _ = t.ReplacedBy.(string)
	k.Source, _ = t.Source.(string)
	k.Outline, _ = t.Outline.(string)
	k.Hearsay, _ = t.Hearsay.(string)
	if sum, _ := t.Sum.(float64); sum > 0 && sum <= math.MaxUint32 {
		k.Sum = uint32(sum)
	}
	if lag, _ := t.Lag.(float64); math.Abs(lag) <= math.MaxUint32 {
		k.LagS = int64(lag)
	}
	return k
}
