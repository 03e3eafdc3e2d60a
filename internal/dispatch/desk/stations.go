package desk

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// A map has up to mostParts of those that have been heard within groundTime.
const mostParts, groundTime = 1000, 3 * 24 * time.Hour

// Stations is the list of them, and who hears whom.
func Stations(v *index.View, notices *notice.List) (doc schema.Stations) {
	doc.Stations, _ = roll.Call(v, notices)
	doc.Network = network(v, doc.Stations)
	return doc
}

func network(v *index.View, stations []roll.Station) roll.Network {
	n := roll.NetworkOf(stations, v.Reader().Now)
	if len(n.Cuts) == 0 {
		return n
	}
	at := map[string][]string{}
	for _, c := range v.Crews(0) {
		if c.Message.Origin != nil && !c.Off {
			node := floodlight.Fingerprint(c.Message.Origin)
			at[node] = append(at[node], c.Called(c.Name))
		}
	}
	for i := range n.Cuts {
		for _, id := range n.Cuts[i].Beyond {
			n.Cuts[i].Crews = append(n.Cuts[i].Crews, at[id]...)
		}
	}
	return n
}

func ground(v *index.View) (all []schema.Part) {
	for _, p := range v.Ground(v.Now().Add(-groundTime)) {
		all = append(all, schema.Part{At: p.Middle, QuietS: max(v.Now().Unix()-p.Heard.Unix(), 0)})
	}
	slices.SortStableFunc(all, func(a, b schema.Part) int { return cmp.Compare(a.QuietS, b.QuietS) })
	return all[:min(len(all), mostParts)]
}

// threadOf is zero for a crew that speaks for a desk, or whose own word the node lacks.
func threadOf(c index.Crew) call.Crew {
	if c.Message.Origin == nil || c.Role == call.RoleDesk {
		return 0
	}
	return call.PartyOf(c.Message.Origin, c.Device).Crew
}

// Log has the lines of the node's threads in a period. A zero time sets no limit.
func Log(v *index.View, since, until time.Time) schema.Log {
	r, status := talk.NewReader(v, ""), v.Status()
	doc := schema.Log{Now: v.Now(), Station: r.Name(), Node: status.Fingerprint, Since: since, Until: until}
	doc.Lines, doc.Earlier = r.Log(since, until, talk.MostLines)
	doc.Partial = status.CatchingUp && len(status.Links) > 0 || v.Cut() || status.SOSKeptSince.After(since)
	return doc
}
