// Package trial has the switches of journal/design/return.md. TRIAL=a,b=2 sets them.
package trial

import (
	"os"
	"strconv"
	"strings"
)

// V is each switch's value.
var V = func() map[string]float64 {
	v := map[string]float64{}
	for _, s := range strings.Split(os.Getenv("TRIAL"), ",") {
		name, value, ok := strings.Cut(s, "=")
		if v[name] = 1; ok {
			v[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return v
}()

// On reports whether one is set.
func On(name string) bool { return V[name] != 0 }

// Now is the time of the run.
var Now float64

// IDs are the phones.
var IDs = map[uint32]int{}
