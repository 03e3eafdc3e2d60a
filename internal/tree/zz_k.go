package tree
import "floodlight.example/floodlight/internal/knob"
var (
 kSecond = uint32(knob.F("second", 0)*Hop)
 kTall = uint32(knob.F("tall", 10))
 kAlways = knob.B("always", 0)
)
var kStrain = uint32(knob.F("strain", 3))
var kStick = uint32(knob.F("stick", 0)*Hop)
