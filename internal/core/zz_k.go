package core
import "floodlight.example/floodlight/internal/knob"
var (
 kCoal = knob.F("coal", 0)
 kSpace = knob.F("space", 0)
)
var kSlow = knob.S("slow", 0.002)
var kRTT = knob.S("rtt", 0)
var kLinks = int(knob.F("links", 0))
var kUrgent = int(knob.F("urgent", 0))
