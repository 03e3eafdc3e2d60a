package broadcast

import "floodlight.example/floodlight/internal/mesh/x"

var xMaxLag, xNoAnn = x.F("maxlag", 1), x.On("noann")
