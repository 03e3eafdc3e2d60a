package membership

import (
	"os"
"fmt"
"time"
	"strconv"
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
	if float64(v.cfg.Addr) == kTrace { fmt.Printf("%.2f %v\n", now.Seconds(), a) }
}
var kCross = knob("CROSS", 0)
var kPar = knob("PAR", 0)
