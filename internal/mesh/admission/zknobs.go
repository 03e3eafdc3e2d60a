package admission

import "floodlight.example/floodlight/internal/support/kn"

var kHOLD = kn.F("HOLD", 0)
var kOLD = kn.F("OLD", 0)
