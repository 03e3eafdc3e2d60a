// Package power finds out whether the machine runs on a battery, and how full that is.
package power

import (
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// LowAt reports whether a battery is low. A percent that is not known is negative.
func LowAt(percent int, charging bool) bool { return percent >= 0 && percent < 15 && !charging }

// Supply is what a machine runs on.
type Supply struct {
	Battery bool
	Percent int // of that battery, or negative if it is not known
}

// Of is the supply of a device that has a battery.
func Of(percent int, charging bool) Supply {
	if charging {
		return Supply{}
	} else if percent > 100 {
		percent = -1
	}
	return Supply{true, max(percent, -1)}
}

// Low reports whether it is a battery that is low.
func (s Supply) Low() bool { return LowAt(s.Percent, !s.Battery) }

// fromFolder reads Linux's folder of power supplies. A mouse's battery is there too. A laptop with two goes by the fuller.
func fromFolder(supplies fs.FS) Supply {
	entries, _ := fs.ReadDir(supplies, ".") // a machine that lists none has a wire
	battery, percents := false, []int{}
	for _, entry := range entries {
		read := func(name string) string {
			text, _ := fs.ReadFile(supplies, entry.Name()+"/"+name) // each is optional
			return strings.TrimSpace(string(text))
		}
		if read("type") == "Battery" && read("scope") != "Device" && read("present") != "0" {
			battery, percents = battery || read("status") == "Discharging", append(percents, percentIn(read("capacity")))
		}
	}
	if !battery || slices.Min(percents) < 0 {
		return Of(-1, !battery)
	}
	return Of(slices.Max(percents), false)
}

var pmsetPercent = regexp.MustCompile(`(\d+)%;`)

// fromPmset reads what macOS says.
func fromPmset(said string) Supply {
	percent := -1
	if found := pmsetPercent.FindStringSubmatch(said); found != nil {
		percent = percentIn(found[1])
	}
	return Of(percent, !strings.Contains(said, "'Battery Power'"))
}

func percentIn(text string) int {
	n, err := strconv.Atoi(text)
	if err != nil {
		return -1
	}
	return min(n, 100)
}

// Ask asks the system. One that cannot say has no battery.
func Ask() Supply {
	switch runtime.GOOS {
	case "android", "ios": // only the app can ask
		return Of(-1, false)
	case "linux":
		return fromFolder(os.DirFS("/sys/class/power_supply"))
	case "darwin":
		said, _ := exec.Command("/usr/bin/pmset", "-g", "batt").Output()
		return fromPmset(string(said))
	}
	return askSystem()
}

// OnBattery asks the system. A phone always counts as on one, and a system that cannot say does not.
func OnBattery() bool { return Ask().Battery }

// Low reports whether a laptop runs on a battery that is low.
func Low() bool { return Ask().Low() }
