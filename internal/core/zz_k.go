package core
import "floodlight.example/floodlight/internal/knob"
var (
 kLeast = knob.F("least", 0.03)
 kGuest = knob.S("guest", 6)
 kDeepSwamp = knob.F("swamp", 1.3)
 kWait = knob.F("wait", 1)
 kPaceDepth = uint32(knob.F("depth", 60))
)
