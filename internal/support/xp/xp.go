package xp

import (
	"os"
	"strconv"
	"time"
)

func F(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return d
}
func Ms(name string, d float64) time.Duration { return time.Duration(F(name, d) * 1e6) }
func B(name string) bool                      { return F(name, 1) != 0 }

var (
	Round, OneLane, Lowcredit = Ms("XROUND", 600), B("XONELANE"), B("XLOW")
	Debug = F("XDEBUG", 0) != 0
	Power = F("XPOW", 1.5)
	Sync = Ms("XSYNC", 500)
)

var Wakes int

var Old, OldDup, OldPull int
var Moves [2]int
var Ahead, Grace, Pull = F("XAHEAD", 0) != 0, B("XGRACE"), Ms("XPULL", 2000)
var Mirror = B("XMIRROR")
var Slice = int(F("XSLICE", 64))<<10
var Handed int
