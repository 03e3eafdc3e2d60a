// Package x holds the switches of a trial: X=name,name=value.
package x

import (
	"os"
	"strconv"
	"strings"
)

// F is a switch's value.
func F(name string, usual float64) float64 {
	for _, s := range strings.Split(os.Getenv("X"), ",") {
		if k, v, ok := strings.Cut(s, "="); k == name {
			if !ok {
				return 1
			}
			f, _ := strconv.ParseFloat(v, 64)
			return f
		}
	}
	return usual
}

// On reports whether a switch is set.
func On(name string) bool { return F(name, 0) != 0 }
