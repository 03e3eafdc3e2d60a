package handover

import (
	"fmt"
	"slices"

	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// Net puts who hears whom into words.
type Net schema.Stations

func (n Net) names(ids ...string) string {
	var all []string
	for _, id := range ids {
		if i := slices.IndexFunc(n.Stations, func(s roll.Station) bool { return s.ID == id }); i >= 0 {
			all = append(all, n.Stations[i].Name)
		}
	}
	return join(", ", all...)
}

// Cuts names each, and everyone beyond it.
func (n Net) Cuts() (lines []string) {
	for _, cut := range n.Network.Cuts {
		var links []string
		for _, l := range cut.Links {
			links = append(links, n.names(l.From)+" – "+n.names(l.To))
		}
		lines = append(lines, join(" ",
			fmt.Sprintf("CUT for %s: %s. Not heard since: %s.", Span(cut.ForS), join(" and ", links...), n.names(cut.Beyond...)),
			when(cut.People > 0, fmt.Sprintf("People inside: %d.", cut.People)), when(len(cut.Crews) > 0, "Crews there: "+join(", ", cut.Crews...)+".")))
	}
	return lines
}

// State says if a station is cut off or silent, and is otherwise empty.
func (n Net) State(s roll.Station) string {
	cutOff := slices.ContainsFunc(n.Network.Cuts, func(cut roll.Cut) bool { return slices.Contains(cut.Beyond, s.ID) })
	return join(", ", when(cutOff, "CUT OFF"), when(s.Silent, "SILENT"))
}

// Vitals are a station's power and occupancy.
func Vitals(s roll.Station) string {
	power := when(s.Power == roll.Mains, "plugged in") + when(s.Power == roll.Battery, "on battery")
	if s.Battery != nil {
		power += fmt.Sprintf(" %d%%", *s.Battery) + when(s.Low, " LOW")
	}
	if s.Inside == nil {
		return power
	}
	return join(", ", power, fmt.Sprintf("%d inside as of %s ago", *s.Inside, Span(s.CountedS)))
}

// Hears names a station's links.
func (n Net) Hears(s roll.Station) string {
	var all []string
	for _, l := range n.Network.Links {
		if other := when(l.From == s.ID, l.To) + when(l.To == s.ID, l.From); other != "" {
			notes := join(", ", when(l.Way != roll.Direct, string(l.Way)), when(l.State == roll.Down, "DOWN"), when(l.State == roll.Unknown, "when last heard"),
				when(l.From == s.ID && l.SoleFor != nil, "the only known way to "+n.names(l.SoleFor...)))
			all = append(all, n.names(other)+when(notes != "", " ("+notes+")"))
		}
	}
	return join("; ", append(all, when(s.Others > 0, fmt.Sprint("other nodes: ", s.Others)))...)
}
