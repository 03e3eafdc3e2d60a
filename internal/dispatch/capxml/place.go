package capxml

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/dispatch/notice"
)

// maxPlaces bounds the messages of an alert's record. A notice whose places do not fit is not ended by places.
const maxPlaces = 4000

// digest stands for a text, whatever its case and spacing. It has 72 bits, so no two names share one by chance.
func digest(text string) string {
	sum := sha256.New()
	var word []byte
	for field := range strings.FieldsSeq(strings.ToLower(text)) {
		word = append(append(word[:0], field...), ' ')
		sum.Write(word)
	}
	return base64.RawURLEncoding.EncodeToString(sum.Sum(nil)[:9])
}

// names splits a description at semicolons, with which weather services list counties.
func (a *area) names() (names []string) {
	for name := range strings.SplitSeq(a.Description, ";") {
		if name = squeeze(name); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// shape stands for an area's codes and outlines, in any order. It is empty if there are none.
func (a *area) shape() string {
	var all []string
	for _, outline := range slices.Concat(a.Circles, a.Polygons) {
		if strings.TrimSpace(outline) != "" {
			all = append(all, digest(outline))
		}
	}
	for _, code := range a.Codes {
		all = append(all, digest(code.Name+" "+code.Value))
	}
	slices.Sort(all)
	return textIf(len(all) > 0, digest(strings.Join(slices.Compact(all), " ")))
}

// places goes by zones in an alert with a VTEC code, whose outline shrinks as a storm moves on.
func (a *area) places(coded bool) (places []notice.Place) {
	for _, code := range a.Codes {
		if coded && strings.EqualFold(strings.TrimSpace(code.Name), zoneCode) {
			places = append(places, notice.Place{Name: digest(zoneCode + " " + code.Value)})
		}
	}
	if len(places) > 0 {
		return places
	}
	names, shape := a.names(), a.shape()
	if len(names) == 0 && shape != "" {
		names = []string{""}
	}
	for _, name := range names {
		places = append(places, notice.Place{Name: digest(name), Shape: shape})
	}
	return places
}

func (in *info) places(coded bool) (places []notice.Place) {
	for _, a := range in.Areas {
		places = append(places, a.places(coded)...)
	}
	return places
}

// places takes a block with no area for a place of its own, which is known by its words.
func (all blocks) places(coded bool) (places []notice.Place) {
	for _, in := range all {
		own := in.places(coded)
		if len(own) == 0 {
			own = []notice.Place{{Name: digest(strings.Join([]string{in.Event, in.Headline, in.Instruction, in.Description}, " ; "))}}
		}
		places = append(places, own...)
	}
	slices.SortFunc(places, func(a, b notice.Place) int { return strings.Compare(a.Name+a.Shape, b.Name+b.Shape) })
	return slices.Compact(places)
}

func (in *info) areaLine() string {
	var names []string
	for _, a := range in.Areas {
		names = append(names, a.names()...)
	}
	return textIf(len(names) > 0, "Area: "+strings.Join(names, "; "))
}
