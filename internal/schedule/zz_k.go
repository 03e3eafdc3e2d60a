package schedule
import "floodlight.example/floodlight/internal/knob"
var (
 kWithin = knob.F("within", 30)
 kWide = knob.F("wide", 2.5)
 kWanted = knob.F("wanted", 0.6)
)
