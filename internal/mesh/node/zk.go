package node

import "floodlight.example/floodlight/internal/support/kn"

var kPULSE = kn.F("PULSE", 0)
