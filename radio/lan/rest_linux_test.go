//go:build full

package lan

import (
	"fmt"
	"os/exec"
	"strings"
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

// A second port's sockets would wake the machine for each answer, and each beacon from another's.
func TestDozingRadioHearsItsSecondPortThroughMailboxes(t *testing.T) {
	t.Parallel()
	here, there, beyond := newNamespace(t, "narrow"), newNamespace(t, "wide"), newNamespace(t, "late")
	for i, machine := range []string{there, beyond} {
		ip(t, "-n %s link add eth%d up type veth peer name eth0 netns %s", here, i, machine)
		ip(t, "-n %s link set eth0 up", machine)
	}
	shell := func(machine, script string) string {
		return string(must(exec.Command("ip", "netns", "exec", machine, "sh", "-ec", script).Output()))
	}
	shell(here, noIPv6+reversePathFilter(0)+oldLease+"ip address add 192.168.2.20/24 dev eth1")
	shell(there, noIPv6+wide)
	shell(beyond, noIPv6+makesNoCalls+"ip address add 192.168.0.8/16 dev eth0")
	dozing := startLaptop(t, here, `"OnBattery": true`)
	startLaptop(t, there, "") // it holds the second ports open
	dozing.await("links 1")
	const sockets = 4 // the port, its group, and a mailbox for each
	for deadline := time.Now().Add(4 * patience); ; time.Sleep(200 * time.Millisecond) {
		list := shell(here, "ss -4uan")
		if strings.Count(list, "%eth1:") == sockets {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("eth1 has no mailboxes:\n%s", list)
		}
	}
	fmt.Fprintln(startLaptop(t, beyond, "").input, "on the roof") // it makes no calls, so its answer must be heard
	dozing.await("got on the roof")
}
