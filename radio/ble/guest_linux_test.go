//go:build full

package ble

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	// The guest runs the whole program, so a cached result must not outlive a change to these.
	_ "floodlight.example/floodlight"
	_ "floodlight.example/floodlight/radio/lan"
	_ "floodlight.example/floodlight/radio/multi"

	"floodlight.example/floodlight/internal/support/guest"
)

var machine = &guest.Machine{
	// The kernel's private addresses and btvirt both need the ciphers.
	Modules:  []string{"cmac", "ecb", "hmac", "sha512_generic", "ctr", "drbg", "algif_hash", "algif_skcipher", "hci_vhci", "hci_uart"},
	Tools:    []string{"btvirt", "bluetoothctl", "dbus-daemon", "/usr/libexec/bluetooth/bluetoothd"},
	Packages: "bluez-test-tools",
}

var inGuest, output = machine.Enter, guest.Output

// eventually polls, in the guest's time.
func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

// Flags of btvirt, for controllers with and without Bluetooth 5's commands.
const modern, legacy = "-l%d", "-L -l%d"

// room is some emulated adapters, all in range of each other.
type room struct {
	air      *os.Process
	adapters []*adapter // as another program would see them
	unplug   func()
}

func (r room) name(i int) string { return fmt.Sprint("hci", r.adapters[i].index) }

func (r room) settings(i int) settings {
	_, now, err := r.adapters[i].info()
	return must(now, err) & needed
}

func plugIn(t *testing.T, kind string, count int) room {
	t.Helper()
	var r room
	r.air, r.unplug = launch(t, "btvirt "+fmt.Sprintf(kind, count))
	for range count {
		r.awaitAdapter(t)
	}
	return r
}

func (r *room) awaitAdapter(t *testing.T) {
	t.Helper()
	a := &adapter{manager: manager{socket: must(openControl()), found: func([]byte) {}}}
	t.Cleanup(func() { a.socket.Close() })
	eventually(t, "an adapter", func() bool {
		_, err := a.choose(func(_ int, addr deviceAddr) bool { return int(addr.bytes[3]) == len(r.adapters) }) // as btvirt numbers them
		return err == nil
	})
	r.adapters = append(r.adapters, a)
}

// launch runs a program until the test ends, or until kill is called.
func launch(t *testing.T, command string) (_ *os.Process, kill func()) {
	words := strings.Fields(command)
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stderr = os.Stderr
	must(0, cmd.Start())
	kill = sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	t.Cleanup(kill)
	return cmd.Process, kill
}
