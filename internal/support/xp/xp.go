// Package xp reads the switches of a trial from the environment. It is not part of the product.
package xp

import (
	"os"
	"strconv"
)

func get(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return usual
}

// The switches.
var (
	Long      = get("LONG", 60)
	Wide      = get("WIDE", 1500)
	Dup       = get("DUP", 0)
	Short     = get("SHORT", 8192)
	Toll      = get("TOLL", 0)
	Copy      = get("COPY", 1)
	Times     = get("TIMES", 1)
	SpineToll = get("STOLL", 1)
	TrunkToll = get("TTOLL", 1)
	Spine     = get("SPINE", 0)
	Far       = get("FAR", 0)
	Quick     = get("QUICK", 0.7)
	Full      = get("FULL", 0.85)
	Most      = get("MOST", 0.25)
	Spacing   = get("SPACING", 2)
	OldWait   = get("OLDWAIT", 15)
	Own       = get("OWN", 1)
	Rush      = get("RUSH", 0)
)
