package membership
import ("floodlight.example/floodlight/internal/knob";"floodlight.example/floodlight/internal/link")
var (
 kLeft = knob.F("left", 0)
 kBack = uint32(knob.F("back", 0))
)
var kFringe = int(knob.F("fringe", 0))
var kRich = knob.B("rich", 0)
var kLarger = knob.B("larger", 0)
func (v *Views) fringe(p *peer) bool {
	if p.Piece < 6 || v.place.Beacon.Piece < 6 { return false }
	n := 0
	for i := range v.passive { if q := &v.passive[i]; q.apartSince != link.Never && v.scans-q.scan <= 1 { n++ } }
	return n <= kFringe
}
var kNeck = knob.F("neck", 0)
var kCost = knob.F("cost", 0.34)
var kBeat = knob.F("beat", 0)
var kLate = int(knob.F("late", 0))
