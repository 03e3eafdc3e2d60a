//go:build full

package lan

import (
	"fmt"
	"testing"
	"time"
)

// Only the system can tell that a resting link is dead, and only a mailbox hears the newcomer.
func TestDozingRadioHearsANewcomerAndFindsADeadLink(t *testing.T) {
	t.Parallel()
	here, there := newNamespace(t, "dozing"), newNamespace(t, "coming")
	ip(t, "-n %s link add eth0 up type veth peer name eth0 netns %s", here, there)
	ip(t, "-n %s link set eth0 up", there)
	withholdAnswers(t, here)
	dozing := startLaptop(t, here, `"OnBattery": true`)
	time.Sleep(25 * time.Second)
	coming := startLaptop(t, there, `"TakeBeaconPort": true`) // so that it hears nobody, and cannot dial
	fmt.Fprintln(coming.input, "on the roof")
	dozing.await("got on the roof")
	ip(t, "-n %s link set eth0 down", there)
	dozing.await("links 0")
	coming.await("links 0")
}
