package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// This file puts a run into words, once for the terminal and the page.

// Verdict names the promises that were broken or untested. It is empty if there are none.
func Verdict(r *judge.Result) string {
	var broken, untested, sentences []string
	for _, p := range r.Promises {
		if !p.Kept {
			broken = append(broken, fmt.Sprintf("%s (%s)", p.Name(), many(p.Violations, "violation")))
		} else if p.Untested != "" {
			untested = append(untested, p.Name())
		}
	}
	if len(broken) > 0 {
		sentences = append(sentences, "Promises broken: "+strings.Join(broken, ", ")+".")
	}
	if len(untested) > 0 {
		sentences = append(sentences, "Promises that this run does not test: "+strings.Join(untested, ", ")+".")
	}
	return strings.Join(sentences, " ")
}

// Headline says what became of the calls for help, with the worst first. Without main, it goes by who was within reach.
func Headline(r *judge.Result, main *Arrivals) string {
	sos := &r.SOS
	if main == nil || main.Never == 0 && sos.Everyone == main.Reached {
		return withinReach(r)
	}
	text, those := fmt.Sprintf("%s of %s SOS reached the main cluster", count(main.Reached), count(sos.Sent)), "of them"
	if main.Never > 0 {
		text, those = fmt.Sprintf("%s of %s SOS never reached the main cluster", count(main.Never), count(sos.Sent)), "more"
	}
	if main.Recent > 0 {
		text = fmt.Sprintf("%s of %s SOS had not reached the main cluster when the run ended (%s may still have been on the way)",
			count(main.Never), count(sos.Sent), count(main.Recent))
	}
	var missed []int
	for _, call := range main.each {
		if call.at != scenario.Never && call.Missed > 0 {
			missed = append(missed, call.Missed)
		}
	}
	if len(missed) > 0 {
		phones := many(slices.Max(missed), "phone")
		if slices.Min(missed) < slices.Max(missed) {
			phones = count(slices.Min(missed)) + " to " + phones
		}
		text += fmt.Sprintf("; %s %s missed %s", count(len(missed)), those, phones)
	}
	if sos.NotSaved > 0 {
		text += "; " + count(sos.NotSaved) + " could not be sent"
	}
	return text
}

// withinReach says what became of the calls among the phones that could be reached, and then how many could not.
func withinReach(r *judge.Result) string {
	sos := &r.SOS
	if sos.Sent == 0 {
		return "no SOS was sent"
	}
	text := fmt.Sprintf("%s of %s SOS reached %s", count(sos.InReach), count(sos.Sent), audience(sos))
	for _, part := range []struct {
		calls int
		fate  string
	}{{sos.Everyone + sos.Some - sos.InReach, "reached only some"}, {sos.Nobody, "reached nobody"}, {sos.NotSaved, "could not be sent"}} {
		if part.calls > 0 {
			text += ", " + count(part.calls) + " " + part.fate
		}
	}
	if sos.OutOfReachP50 > 0 {
		text += fmt.Sprintf("; a typical one had %s of the %s out of reach", count(sos.OutOfReachP50), many(len(r.Run.Phones), "phone"))
	}
	return text
}

func audience(sos *judge.Calls) string {
	if sos.OutOfReachMax > 0 {
		return "everyone within reach"
	}
	return "everyone"
}

// AboutCalls gives the sentences that go under the Headline.
func AboutCalls(r *judge.Result, main *Arrivals) (sentences []string) {
	say := func(when bool, format string, args ...any) {
		if when {
			sentences = append(sentences, fmt.Sprintf(format, args...))
		}
	}
	sos, phones := &r.SOS, len(r.Run.Phones)
	if main != nil {
		say(main.Reached > 0, "Reaching most of the main cluster took %.2f s at the median and %.2f s at most, with any wait for a sender that was away or cut off.",
			main.P50S, main.MaxS)
		say(main.Reached > 0 && main.Phones > 0 && 2*main.Phones <= phones, "The main cluster typically had only %s of the %s.", count(main.Phones), many(phones, "phone"))
	}
	say(r.SOSMessages > 0 && r.SpreadPhones[1] > 1 && r.SOSSpreadP99S < r.Run.World.DurationS,
		"Within the largest group that stayed on and in range, 99%% of SOS got to every phone in %.2f s.", r.SOSSpreadP99S)
	say(withinReach(r) != Headline(r, main), "%s.", withinReach(r))
	say(sos.InReach > 0, "Reaching %s took %.2f s at the median and %.2f s at most, which a single phone that was away or cut off can set.",
		audience(sos), sos.InReachP50S, sos.InReachMaxS)
	say(sos.MissedInReachMax > 0, "Those that fell short missed %s within reach at the median, and %s at most.", many(sos.MissedInReachP50, "phone"), count(sos.MissedInReachMax))
	say(sos.Recent > 0, "Of those, %s came from the last %s of the run, and may still have been on the way.", count(sos.Recent), clock(judge.Deadline))
	say(sos.OutOfReachMax > 0, "Out of reach are the phones that an SOS had no steady way to by radio: at most %s. With them, %s of %s SOS reached everyone.",
		count(sos.OutOfReachMax), count(sos.Everyone), count(sos.Sent))
	say(sos.Sent > 0 && sos.Audience < phones, "Everyone is the honest phones that are running at the end (%s of %s), and any other that ran for the %s after the SOS.",
		count(sos.Audience), count(phones), clock(judge.Deadline))
	say(sos.NotSaved > 0, "An SOS cannot be sent if its phone is crashed or frozen at the time, or refuses it.")
	return sentences
}

// Sends says how the sends were answered.
func Sends(r *judge.Result) string {
	text := fmt.Sprintf("Sends: %s saved, %s refused, %s unknown. Hand-overs: %s.", count(r.Saved), count(r.Refused), count(r.Unknown), count(r.HandOvers))
	status := map[judge.Outcome]int{}
	for row, send := range r.Run.World.Sends {
		if send.Kind == message.Status && r.Run.World.Phones[send.Phone].Honest() {
			status[r.Run.Saves[row].Outcome]++
		}
	}
	if refused, answered := status[judge.Refused], status[judge.Refused]+status[judge.Saved]; refused > 0 {
		text += fmt.Sprintf(" Status refused: %s of the %s answered (%.3g%%).", count(refused), count(answered), 100*float64(refused)/float64(answered))
	}
	return text
}

// Figure is one measure of a run, and what it is a measure of.
type Figure struct {
	Name, Title    string // for a terminal and for a page
	Value, Watched string // over all phones, and over those in the record's files
	Of             string
}

const unmeasured = "none measured"

// Figures lists the measures, with times to so many decimal places.
func Figures(r *judge.Result, places int) []Figure {
	seconds := func(value float64, samples int) string {
		switch {
		case samples <= 0:
			return unmeasured
		case value >= r.Run.World.Duration().Seconds():
			return "never"
		}
		return fmt.Sprintf("%.*f s", places, value)
	}
	// A group of one phone has every message at once, which says nothing of the mesh.
	inGroup := func(value float64, samples int) string { return seconds(value, min(samples, r.SpreadPhones[1]-1)) }
	returns := func(f *judge.Figures) int {
		if slices.ContainsFunc(r.Promises, func(p judge.Promise) bool { return p.Rule == judge.Reach && p.Untested != "" }) { // no two phones were a group
			return 0
		}
		return f.HealReturns
	}
	figure := func(name, title, of string, value func(*judge.Figures) string) Figure {
		return Figure{name, title, value(&r.Figures), value(&r.Watched), of}
	}
	group, sos := aboutSpread(r)
	return append([]Figure{
		figure("spread p99", "Spread time, p99", group, func(f *judge.Figures) string { return inGroup(f.SpreadP99S, f.SpreadMessages) }),
		figure("spread p50", "Spread time, median", "of the same messages", func(f *judge.Figures) string { return inGroup(f.SpreadP50S, f.SpreadMessages) }),
		figure("SOS spread p99", "SOS spread time, p99", sos, func(f *judge.Figures) string { return inGroup(f.SOSSpreadP99S, f.SOSMessages) }),
		figure("floor p99", "Floor, p99", "the fewest hops across that group, on an idle radio",
			func(f *judge.Figures) string { return inGroup(f.FloorP99S, f.SpreadMessages) }),
		figure("heal p99", "Heal time, p99", fmt.Sprintf("for a phone to catch up, over %s to that group", many(r.HealReturns, "return")),
			func(f *judge.Figures) string { return seconds(f.HealP99S, returns(f)) }),
		figure("SOS heal p99", "SOS heal time, p99", "for the same phones to catch up on SOS alone",
			func(f *judge.Figures) string { return seconds(f.SOSHealP99S, returns(f)) }),
		figure("airtime ratio", "Airtime ratio", "bytes sent for each byte of body that reached another phone", func(f *judge.Figures) string {
			return measured(f.AirtimeRatio > 0, "%.2f", f.AirtimeRatio)
		}),
		figure("coverage", "Coverage", "of all pairs of a phone and a message saved 30 s before the end, the sender's own included", func(f *judge.Figures) string {
			return measured(f.CoveragePairs > 0, "%.2f%%", math.Floor(1e4*f.Coverage)/100) // never rounded up to all
		}),
		{"save p99", "Save time, p99", measured(r.Saved > 0, "%.3f s", r.SaveP99S), "", "until the sender's own phone has it on disk"},
		{"slots per phone", "Slots per phone", fmt.Sprintf("%.1f", r.SlotsPerPhone), "", "dials made and accepted in the whole run"},
	}, costs(r)...)
}

// costs lists the measures that only some runs have: of shared air, of packet radio, and of an idle mesh.
func costs(r *judge.Result) (figures []Figure) {
	if world := r.Run.World; world.Air.Shared() {
		figures = append(figures, Figure{
			Name: "air load", Title: "Air load", Value: fmt.Sprintf("%.0f%%", 100*r.AirLoad),
			Of: fmt.Sprintf("of %s, in the busiest place and %s", many(world.Air.Channels, "channel"), clock(scenario.AirPeriod)),
		}, Figure{
			Name: "idle air load", Title: "Idle air load", Value: measured(world.FirstSend() >= scenario.AirPeriod, "%.0f%%", 100*r.IdleAirLoad),
			Of: "the same, just before the first send",
		})
	}
	if c := r.County; c != nil {
		spread := func(s float64) string { return measured(c.CountyMessages > 0, "%.1f s", s) }
		figures = append(figures, Figure{
			Name: "county spread p99", Title: "County spread, p99", Value: spread(c.CountyP99S),
			Of: fmt.Sprintf("to the last phone of the islands that gateways join, over %d SOS", c.CountyMessages),
		}, Figure{
			Name: "county spread p50", Title: "County spread, median", Value: spread(c.CountyP50S), Of: "of the same SOS",
		}, Figure{
			Name: "county missed", Title: "County missed", Value: fmt.Sprint(c.CountyMissed), Of: "SOS that had not crossed those islands after 10 minutes",
		}, Figure{
			Name: "idle packet load", Title: "Idle packet load", Value: fmt.Sprintf("%.1f%%", 100*c.IdlePacketLoad),
			Of: "of the packet channel at the busiest gateway, with nothing to carry",
		})
	}
	if idle := r.Idle; idle != nil {
		figures = append(figures, Figure{
			Name: "idle wake-ups", Title: "Idle wake-ups", Value: fmt.Sprintf("%.2f", idle.WakeUpsPerS),
			Of: fmt.Sprintf("a second for each phone, from %g to %g s, before any send", idle.FromS, idle.ToS),
		}, Figure{
			Name: "idle bytes", Title: "Idle bytes sent", Value: fmt.Sprintf("%.0f", idle.SentBytesPerS),
			Of: fmt.Sprintf("a second on each phone's links in that time, and %.0f more in beacons", idle.BeaconBytesPerS),
		})
	}
	return figures
}

func measured(known bool, format string, value float64) string {
	if !known {
		return unmeasured
	}
	return fmt.Sprintf(format, value)
}

// aboutSpread says which phones and messages the spread times cover.
func aboutSpread(r *judge.Result) (all, sos string) {
	least, most := r.SpreadPhones[0], r.SpreadPhones[1]
	if most < 2 {
		const why = "it takes two phones that stay in range, and a message saved 30 s or more from both ends of the run"
		return why, "for the same reason"
	}
	size := count(most)
	if least < most {
		size = count(least) + " to " + size
	}
	all = fmt.Sprintf("only within the largest steady group (%s of %s), and for %s of %s",
		size, many(len(r.Run.Phones), "phone"), count(r.SpreadMessages), many(r.Saved, "saved message"))
	sos = fmt.Sprintf("only within that group, and for %s of %s SOS", count(r.SOSMessages), count(r.SOS.Sent))
	var never, sosNever int
	for _, s := range r.Spreads {
		if s.All.Took >= r.Run.World.Duration() {
			if never++; r.Run.World.Sends[s.Send].Kind == message.SOS {
				sosNever++
			}
		}
	}
	shortfall := func(n int) string {
		if n == 0 {
			return ""
		}
		return "; " + count(n) + " never got round"
	}
	return all + shortfall(never), sos + shortfall(sosNever)
}

// count writes a number that is not negative, with commas.
func count(n int) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", count(n/1000), n%1000)
}

func many(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return count(n) + " " + noun + "s"
}

// list spells the first few of some ascending numbers, with runs as ranges.
func list(numbers []int) string {
	const mostParts = 6
	var parts []string
	for len(numbers) > 0 && len(parts) < mostParts {
		run := 1
		for run < len(numbers) && numbers[run] == numbers[0]+run {
			run++
		}
		if parts = append(parts, fmt.Sprint(numbers[0])); run > 1 {
			parts[len(parts)-1] += fmt.Sprintf("-%d", numbers[run-1])
		}
		numbers = numbers[run:]
	}
	if len(numbers) > 0 {
		return fmt.Sprintf("%s and %s more", strings.Join(parts, ", "), count(len(numbers)))
	}
	return strings.Join(parts, ", ")
}
