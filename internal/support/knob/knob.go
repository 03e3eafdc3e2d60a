// Package knob has the switches of trials. K lists those that are on.
package knob

import (
	"os"
	"strings"
)

// On is by letter.
var On [128]bool

func init() {
	for _, c := range strings.TrimSpace(os.Getenv("K")) {
		On[c] = true
	}
}
