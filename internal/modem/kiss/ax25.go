package kiss

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A frame's head is its destination, its source, and two bytes that make it an unnumbered one with no protocol above.
const (
	addressBytes = 7
	headBytes    = 2*addressBytes + 2
	unnumbered   = 0x03
	noLayer3     = 0xf0
)

// CallSign is an AX.25 address. The zero one is sent as NOCALL.
type CallSign struct {
	letters string
	ssid    byte
}

var (
	destination = CallSign{letters: "FLOOD"}
	noCall      = CallSign{letters: "NOCALL"}
	signPattern = regexp.MustCompile(`^([A-Z0-9]{3,6})(?:-(1[0-5]|[0-9]))?$`)
)

// ParseCallSign reads one such as K3ABC or k3abc-7.
func ParseCallSign(text string) (CallSign, error) {
	parts := signPattern.FindStringSubmatch(strings.ToUpper(text))
	if parts == nil || !strings.ContainsAny(parts[1], "0123456789") {
		return CallSign{}, fmt.Errorf("a call sign has 3 to 6 letters and digits, with a digit, and may end in -1 to -15; %.20q is not one", text)
	}
	ssid, _ := strconv.Atoi(parts[2]) // or it is 0
	return CallSign{parts[1], byte(ssid)}, nil
}

func (c CallSign) String() string {
	if c.ssid == 0 {
		return c.letters
	}
	return fmt.Sprint(c.letters, "-", c.ssid)
}

func (c CallSign) encode(flags byte) (address []byte) {
	const reserved = 0x60
	for _, letter := range fmt.Appendf(nil, "%-6s", c.letters) {
		address = append(address, letter<<1)
	}
	return append(address, reserved|c.ssid<<1|flags)
}

func head(from CallSign) []byte {
	const command, lastAddress = 0x80, 1
	if from == (CallSign{}) {
		from = noCall
	}
	return slices.Concat(destination.encode(command), from.encode(lastAddress), []byte{unnumbered, noLayer3})
}

// readHead returns no packet for a frame that is not a gateway's, and no sender for one without a call sign.
func readHead(frame []byte) (from string, packet []byte) {
	if len(frame) <= headBytes || !bytes.HasPrefix(frame, destination.encode(0)[:addressBytes-1]) || frame[headBytes-2] != unnumbered {
		return "", nil
	}
	var letters []byte
	for _, b := range frame[addressBytes : 2*addressBytes-1] {
		letters = append(letters, b>>1)
	}
	if sign, err := ParseCallSign(fmt.Sprint(string(bytes.TrimSpace(letters)), "-", frame[2*addressBytes-1]>>1&15)); err == nil {
		from = sign.String()
	}
	return from, frame[headBytes:]
}
