// Package xp holds the switches of trials.
package xp

import (
	"bufio"
	"fmt"
	"os"
	"strconv"
	"time"

	"floodlight.example/floodlight/radio"
)

func V(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return usual
}
func On(name string) bool { return V(name, 0) != 0 }

var (
	Tracing = On("TRACE")
	Phone   int
	Now     time.Duration
	Peer    = map[[2]uint64]int{}
	Out     = bufio.NewWriter(os.Stdout)
)

func PeerOf(l radio.Link) int { return Peer[[2]uint64{uint64(Phone), uint64(l)}] }
func Log(f string, a ...any) {
	if Tracing {
		fmt.Fprintf(Out, "%.2f p%d "+f+"\n", append([]any{Now.Seconds(), Phone}, a...)...)
		Out.Flush()
	}
}
