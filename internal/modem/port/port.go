// Package port opens the wire to a modem.
package port

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"go.bug.st/serial"
)

// IsSerial tells a serial port, such as /dev/ttyUSB0 or COM3, from a host.
func IsSerial(address string) bool {
	number, isCOM := strings.CutPrefix(strings.ToUpper(address), "COM")
	return strings.ContainsAny(address, `/\`) || isCOM && number != "" && strings.Trim(number, "0123456789") == ""
}

// Open opens a serial port at some speed, or connects to a host and port.
func Open(ctx context.Context, address string, baud int) (io.ReadWriteCloser, error) {
	if !IsSerial(address) {
		return (&net.Dialer{Timeout: 10 * time.Second}).DialContext(ctx, "tcp", address)
	}
	wire, err := serial.Open(address, &serial.Mode{BaudRate: baud})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", address, err)
	}
	return wire, nil
}
