package tree
import ("time";"floodlight.example/floodlight/internal/knob")
var kNeckSize = uint32(knob.F("size", 16))
var kNeckHops = uint32(knob.F("hops", 16))
var kSpare = knob.B("spare", 0)
func (t *Tree) Missed(now time.Duration) bool { return !t.root && now >= t.advancedAt+Heartbeat+t.grace() }
