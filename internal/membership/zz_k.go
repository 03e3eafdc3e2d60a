package membership
import "floodlight.example/floodlight/internal/knob"
var kEsc = knob.F("esc", 0)
var kKeep = knob.B("keep", 0)
