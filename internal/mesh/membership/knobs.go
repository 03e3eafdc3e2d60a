package membership

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

func knob(name string, def float64) float64 {
	if f, err := strconv.ParseFloat(os.Getenv("K_"+name), 64); err == nil {
		return f
	}
	return def
}

var (
	kFar  = knob("FAR", 0)
	kMute = knob("MUTE", 0)
)
var kTrace = knob("TRACE", 0)

func (v *Views) trace(now time.Duration, a ...any) {
	if float64(v.cfg.Addr) == kTrace || kTrace == 99 && v.Hub(now) {
		fmt.Printf("%.2f %v @%d\n", now.Seconds(), a, v.cfg.Addr%1000)
	}
}

var kCross = knob("CROSS", 0)
var kPar = knob("PAR", 0)
var kNews = knob("NEWS", 0)
var kBack = knob("BACK", 0)
var kSunk = knob("SUNK", 20)
var kRest = knob("REST", 0.33)
var kWake = knob("WAKE", 0)
var kAir = knob("AIR", 0)
var kHold = knob("HOLD", 0)
var kHubCall = knob("HUBCALL", 0)
var kOwn = knob("OWN", 0)
var kHubDial = knob("HUBDIAL", 0)
