package flow

import "floodlight.example/floodlight/internal/mesh/x"

var xOver, xRel, xNoHeavy = x.F("over", 1), x.F("rel", relievedAt), x.On("noheavy")
