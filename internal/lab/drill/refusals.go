//go:build unix

package drill

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A record does not say why a status was refused, but the nodes' logs do.
var (
	refusalLine = regexp.MustCompile(`(?m)msg="status was refused[^"]*" narrowest=(\w+)(.*)$`)
	refusalPart = regexp.MustCompile(`(\w+)=(\d+)`)
	roomLine    = regexp.MustCompile(`msg="the mesh must wait for this node's CPU`)
)

// readLog takes a phone's, once its node has ended.
func (m *meter) readLog(phone int, log string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := &m.figures
	for _, line := range refusalLine.FindAllStringSubmatch(log, -1) {
		for _, part := range refusalPart.FindAllStringSubmatch(line[2], -1) {
			if f.Refusals == nil {
				f.Refusals = map[string]int{}
			}
			count, _ := strconv.Atoi(part[2]) // it is digits
			f.Refusals[fmt.Sprintf("as %s, by the room of the %s", part[1], line[1])] += count
		}
	}
	if roomLine.MatchString(log) {
		f.NarrowPhones = append(f.NarrowPhones, phone)
	}
}

// refusalNotes says why status was refused, and whose processors held the mesh to their rate.
func refusalNotes(machines []Figures) (notes []string) {
	const mostNamed = 8
	counts := map[string]int{}
	var causes, places []string
	for _, f := range machines {
		for why, count := range f.Refusals {
			counts[why] += count
		}
		if len(f.NarrowPhones) > 0 {
			places = append(places, fmt.Sprintf("%d on machine %d, such as phone %d", len(f.NarrowPhones), f.Machine, slices.Min(f.NarrowPhones)))
		}
	}
	for _, why := range slices.Sorted(maps.Keys(counts)) {
		causes = append(causes, fmt.Sprintf("%d %s", counts[why], why))
	}
	if len(causes) > 0 {
		notes = append(notes, "By the nodes' logs, status was refused: "+strings.Join(causes, "; ")+".")
	}
	if len(places) > mostNamed {
		places = append(places[:mostNamed], fmt.Sprintf("and some on %d more machines", len(places)-mostNamed))
	}
	if len(places) > 0 {
		notes = append(notes, "Nodes that held the mesh to the rate of their processors: "+strings.Join(places, "; ")+".")
	}
	return notes
}
