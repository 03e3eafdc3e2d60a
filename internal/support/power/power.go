// Package power finds out whether the machine runs on a battery, and whether that is low.
package power

import (
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
)

// LowAt reports whether a battery is low. A percent that is not known is negative.
func LowAt(percent int, charging bool) bool { return percent >= 0 && percent < 15 && !charging }

// supply is what the system says.
type supply struct{ battery, low bool }

// fromFolder reads Linux's folder of power supplies. A mouse's battery is there too. A laptop with two is low once both are.
func fromFolder(supplies fs.FS) (s supply) {
	entries, _ := fs.ReadDir(supplies, ".") // a machine that lists none has a wire
	charged := false
	for _, entry := range entries {
		read := func(name string) string {
			text, _ := fs.ReadFile(supplies, entry.Name()+"/"+name) // each is optional
			return strings.TrimSpace(string(text))
		}
		if read("type") == "Battery" && read("scope") != "Device" && read("present") != "0" {
			s.battery, charged = s.battery || read("status") == "Discharging", charged || !isLow(read("capacity"))
		}
	}
	s.low = s.battery && !charged
	return s
}

var pmsetPercent = regexp.MustCompile(`(\d+)%;`)

// fromPmset reads what macOS says.
func fromPmset(said string) supply {
	battery, percent := strings.Contains(said, "'Battery Power'"), pmsetPercent.FindStringSubmatch(said)
	return supply{battery, battery && percent != nil && isLow(percent[1])}
}

func isLow(percent string) bool {
	n, err := strconv.Atoi(percent)
	return err == nil && LowAt(n, false)
}

func ask() supply {
	switch runtime.GOOS {
	case "android", "ios": // only the app can ask
		return supply{battery: true}
	case "linux":
		return fromFolder(os.DirFS("/sys/class/power_supply"))
	case "darwin":
		said, _ := exec.Command("/usr/bin/pmset", "-g", "batt").Output()
		return fromPmset(string(said))
	}
	return askSystem()
}

// OnBattery asks the system. A phone always counts as on one, and a system that cannot say does not.
func OnBattery() bool { return ask().battery }

// Low reports whether a laptop runs on a battery that is low.
func Low() bool { return ask().low }
