package admission

import "floodlight.example/floodlight/internal/mesh/x"

var (
	xEar, xEar2 = x.On("ear"), x.On("ear2")
	xWorst      = x.F("worst", 0)
	xStray      = x.On("stray")
	xFade       = x.F("fade", fadeSpeed)
	xRise       = x.F("rise", riseSpeed)
	xSq         = x.F("sq", mostSqueeze)
	xFore       = x.F("fore", foresight)
	xLag        = x.F("lag", 1)
	xPow        = x.F("pow", 0.5)
	xRound = x.F("round", 0)
	xHub = x.On("hub")
	xPlag, xPsq = x.F("plag", 1), x.On("psq")
	xNoFore = x.On("nofore")
	xRoom       = x.On("room")
)

func (a *Admission) alone() bool {
	if xEar {
		return a.presence.OutOfRange()
	}
	if xEar2 {
		return a.presence.OutOfRange() || a.presence.Unheard()
	}
	return a.presence.Alone()
}
