//go:build full

package page_test

import (
	"fmt"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestTheMapKnowsLayersByTheirWholeNames(t *testing.T) {
	_, p := newDesk(t)
	tab := p.openAs("", browsertest.Narrow)
	tab.Click("#position-picker summary")
	painted(tab, "#position-picker", water)
	browsertest.Eval[bool](tab, `(import(performance.getEntriesByType("resource").find(({name}) => name.includes("ground.js")).name).then((m) => window.ground = m), true)`)
	tab.Until("!!window.ground")
	look := func(feature string) string {
		part := strings.Fields(feature + " -")
		return browsertest.Eval[string](tab, fmt.Sprintf(`JSON.stringify(ground.style({getGeometry: () => ({getType: () => %q}), get: (key) => ({"mvt layer": %q, kind: %q})[key]})
			.map((s) => [s.getFill()?.getColor(), s.getStroke()?.getColor(), s.getStroke()?.getLineDash()]))`, part[0], part[1], part[2]))
	}
	seen := map[string]string{"[]": "nothing"}
	for _, alike := range [][]string{
		{"Polygon districts", "Polygon watersheds", "Polygon riverside_districts", "Polygon landing_zones", "Polygon road_closures", "Polygon building_permits"},
		{"Polygon water", "Polygon water_polygons", "Polygon ocean"},
		{"LineString roads minor_road", "LineString transportation minor", "LineString streets residential"},
		{"LineString roads ferry", "LineString transportation rail", "LineString streets tram", "LineString ferries"},
	} {
		want := look(alike[0])
		if other, taken := seen[want]; taken {
			t.Errorf("%s is drawn as %s", alike[0], other)
		}
		seen[want] = alike[0]
		for _, feature := range alike[1:] {
			if look(feature) != want {
				t.Errorf("%s is not drawn as %s", feature, alike[0])
			}
		}
	}
}
