package sendqueue

import "floodlight.example/floodlight/internal/support/kn"

var kTW = kn.F("TW", 0)
var kEDF = kn.F("EDF", 0)
var kCUBE = kn.F("CUBE", 0)
