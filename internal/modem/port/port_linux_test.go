package port

import (
	"fmt"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSerialPortPassesEveryByteAndEndsWhenUnplugged(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	device, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer device.Close()
	check(unix.IoctlSetPointerInt(int(device.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(device.Fd()), unix.TIOCGPTN)
	check(err)
	wire, err := Open(t.Context(), fmt.Sprint("/dev/pts/", number), 9600)
	check(err)
	defer wire.Close()
	var all, got [256]byte
	for i := range all {
		all[i] = byte(i)
	}
	for _, ends := range [][2]io.ReadWriter{{wire, device}, {device, wire}} {
		_, err = ends[0].Write(all[:])
		check(err)
		if _, err = io.ReadFull(ends[1], got[:]); got != all {
			t.Fatalf("% x: %v", got, err)
		}
	}
	device.Close()
	if _, err := wire.Read(got[:]); err == nil {
		t.Error("it reads on")
	}
}

func TestSerialPortsAreToldFromHosts(t *testing.T) {
	for address, want := range map[string]bool{"/dev/ttyUSB0": true, "com12": true, `\\.\COM3`: true, "common:8001": false, "com": false, "[::1]:8001": false} {
		if IsSerial(address) != want {
			t.Errorf("%s", address)
		}
	}
}
