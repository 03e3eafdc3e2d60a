package judge

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// Rule is a promise, or the demand that the record itself be possible.
type Rule string

// The rules.
const (
	Reach      Rule = "reach"
	NeverLost  Rule = "never_lost"
	AtMostOnce Rule = "at_most_once"
	Links      Rule = "links"
	Refusals   Rule = "refusals"
	Plausible  Rule = "record"
)

// examplesKept is how many violations of each rule a Result names.
const examplesKept = 5

// Result is the verdict and the figures, over all phones unless it says otherwise.
type Result struct {
	Kept     bool         `json:"kept"`   // every rule
	Broken   map[Rule]int `json:"broken"` // violations of the rules that were not kept
	Promises []Promise    `json:"promises"`
	SOS      Calls        `json:"sos"`

	Saved         int     `json:"saved"`
	Refused       int     `json:"refused"` // or answered too late
	Unknown       int     `json:"unknown"`
	HandOvers     int     `json:"hand_overs"`
	MostOwed      int     `json:"most_owed"` // phone-message pairs under the reach rule at one time
	SaveP99S      float64 `json:"save_p99_s"`
	SlotsPerPhone float64 `json:"slots_per_phone"`
	// SpreadPhones is the least and the most phones that a spread time was measured over.
	SpreadPhones [2]int `json:"spread_phones"`
	Figures
	Watched Figures `json:"watched"` // what the record's files alone can show
	Air
	*County       // nil without packet radio
	Idle    *Idle `json:"idle,omitempty"`

	Spreads []Spread `json:"-"` // in the order of the sends
	Heals   []Heal   `json:"-"`
	Run     *Run     `json:"-"`

	court *court
}

// Figures are the measures that depend on which phones are looked at.
type Figures struct {
	HeldNotHanded  int     `json:"held_not_handed"`
	SpreadMessages int     `json:"spread_messages"`
	SpreadP50S     float64 `json:"spread_p50_s"`
	SpreadP99S     float64 `json:"spread_p99_s"`
	SpreadMaxS     float64 `json:"spread_max_s"`
	SOSMessages    int     `json:"sos_spread_messages"`
	SOSSpreadP99S  float64 `json:"sos_spread_p99_s"`
	FloorP99S      float64 `json:"floor_p99_s"`
	HealReturns    int     `json:"heal_returns"`
	HealP99S       float64 `json:"heal_p99_s"`
	SOSHealP99S    float64 `json:"sos_heal_p99_s"`
	Coverage       float64 `json:"coverage"`
	CoveragePairs  int64   `json:"coverage_pairs"`
	AirtimeRatio   float64 `json:"airtime_ratio"`
}

// Promise is the verdict on one rule.
type Promise struct {
	Rule       Rule        `json:"rule"`
	Title      string      `json:"title"`
	Kept       bool        `json:"kept"`
	Violations int         `json:"violations"`
	Examples   []Violation `json:"examples,omitempty"`
	// Untested says why the run could not have broken the rule. It is empty if it could.
	Untested string   `json:"untested,omitempty"`
	Breaches []Breach `json:"-"`
	// NeverCame counts the violations whose message the phone still lacked when the run ended.
	NeverCame int `json:"-"`
}

// Name is the promise's title without its explanation.
func (p *Promise) Name() string {
	name, _, _ := strings.Cut(p.Title, ":")
	return name
}

// Breach is all the violations of one rule at one phone.
type Breach struct {
	Phone, Violations int
	First             Violation
}

// Violation is one breach of a rule.
type Violation struct {
	TimeS   float64 `json:"t_s"`
	Phone   int     `json:"phone"` // its number, or -1 if it is no single phone's
	Message string  `json:"id,omitempty"`
	Text    string  `json:"text"`
}

// Spread is how one measured message got round its origin's steady component.
type Spread struct {
	Send         int // row of the scenario's Sends
	Phones       int // in that component
	All, Watched Arrival
}

// Arrival is when a message reached the last of some phones.
type Arrival struct {
	Took      time.Duration
	LastPhone int // -1 if the component has none of those phones
	FloorHops int // to the farthest of them; -1 unless the message is in the floor's sample
}

// Heal is one phone's catching up after an absence.
type Heal struct {
	Phone    int
	Away     scenario.Span
	Missed   int // messages that it lacked on its return
	Took     time.Duration
	SOSTook  time.Duration // for those that are SOS
	LastSend int           // the last of them to come, as a row of the scenario's Sends
}

// HandedAt is when a phone was first handed a row of the scenario's Sends, or scenario.Never.
func (r *Result) HandedAt(phone, send int) time.Duration {
	if r.Run.Saves[send].Outcome != Saved {
		return scenario.Never
	}
	return r.court.phones[phone].firstHanded(r.court.columnOf[r.Run.Saves[send].ID])
}

// Handed yields each phone that was handed a saved row of the scenario's Sends, and when it first was.
func (r *Result) Handed(send int) iter.Seq2[int, time.Duration] {
	return func(yield func(int, time.Duration) bool) {
		column := r.court.columnOf[r.Run.Saves[send].ID]
		for phone := range r.court.phones {
			if at := r.court.phones[phone].firstHanded(column); at != scenario.Never && !yield(phone, at) {
				return
			}
		}
	}
}

// charges counts violations, and keeps the first few of each rule. Each phone has its own, so that
// no lock is needed and the examples do not depend on threads.
type charges map[Rule]*Promise

// add calls describe only for an example that it keeps, since a failed run can have a billion violations.
func (c *charges) add(rule Rule, describe func() Violation) {
	if *c == nil {
		*c = charges{}
	}
	p := (*c)[rule]
	if p == nil {
		p = &Promise{}
		(*c)[rule] = p
	}
	if p.Violations++; len(p.Examples) < examplesKept {
		p.Examples = append(p.Examples, describe())
	}
}

// violation words an example as "at T, phone P ...". id is nil if no message is involved.
func (c *court) violation(at time.Duration, phone int, id fmt.Stringer, format string, args ...any) Violation {
	v := Violation{TimeS: seconds(at), Phone: c.World.Number(phone)}
	v.Text = fmt.Sprintf("at %.3f s, phone %d %s", v.TimeS, v.Phone, fmt.Sprintf(format, args...))
	if id != nil {
		v.Message = id.String()
	}
	return v
}

// sentence takes each phone's charges, and then those that are no phone's.
func (r *Result) sentence(all []charges, tested map[Rule]bool) {
	r.Broken = map[Rule]int{}
	r.Promises = []Promise{
		{Rule: Reach, Title: "Reach: every saved message gets round its steady component in 30 s",
			Untested: "no two phones stayed in range for 60 s with a message due"},
		{Rule: NeverLost, Title: "Never lost: that holds through crashes, wipes and an absent origin",
			Untested: "no message that was due met a crash or lost its origin"},
		{Rule: AtMostOnce, Title: "At most once: nothing is handed over twice, altered or unsent", Untested: "nothing was handed over"},
		{Rule: Links, Title: "Links: one for a pair, and no phone over its cap", Untested: "nobody dialled"},
		{Rule: Refusals, Title: "Refusals: no SOS is refused or kept waiting", Untested: "no SOS was sent"},
		{Rule: Plausible, Title: "Record: it is one that the radio could have made"},
	}
	for i := range r.Promises {
		p := &r.Promises[i]
		for phone, c := range all {
			found := c[p.Rule]
			if found == nil {
				continue
			}
			p.NeverCame += found.NeverCame
			if p.Violations, p.Examples = p.Violations+found.Violations, append(p.Examples, found.Examples...); phone < len(r.Run.Phones) {
				p.Breaches = append(p.Breaches, Breach{phone, found.Violations, found.Examples[0]})
			}
		}
		if tested[p.Rule] || p.Violations > 0 {
			p.Untested = ""
		}
		slices.SortStableFunc(p.Examples, func(a, b Violation) int { return cmp.Compare(a.TimeS, b.TimeS) })
		p.Examples = slices.Clone(p.Examples[:min(len(p.Examples), examplesKept)])
		if p.Kept = p.Violations == 0; !p.Kept {
			r.Broken[p.Rule] = p.Violations
		}
	}
	r.Kept = len(r.Broken) == 0
}

// seconds prints with no stray digits, which Duration.Seconds does not promise.
func seconds(t time.Duration) float64 { return float64(t) / 1e9 }

// percentile sorts the values, and is zero when there are none.
func percentile(values []time.Duration, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return seconds(values[min(int(share*float64(len(values))), len(values)-1)])
}
