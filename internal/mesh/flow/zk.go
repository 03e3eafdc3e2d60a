package flow

import "floodlight.example/floodlight/internal/support/kn"

var kDUE = kn.F("DUE", 0)
var kHOLD = kn.F("HOLD", 0)
var kDEEP = kn.F("DEEP", 0)
