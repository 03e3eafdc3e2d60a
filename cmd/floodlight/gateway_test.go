package main

import (
	"net"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/modem/modemtest"
)

func TestGatewayFlagsThatCannotWorkAreRefused(t *testing.T) {
	u := newUser(t)
	for cause, flags := range map[string]string{
		"must be like":          "--gateway lora:/dev/null",
		"needs --gateway":       "--gateway-call-sign K3ABC",
		"is not one":            "--gateway kiss:/dev/null --gateway-call-sign Ann",
		"more than the duty":    "--gateway kiss:/dev/null --gateway-duty 0.1",
		"above 0 and at most":   "--gateway kiss:/dev/null --gateway-duty NaN",
		"from 32 to 239":        "--gateway kiss:/dev/null --gateway-packet 255",
		"has its own setting":   "--gateway meshtastic:/dev/null --gateway-bits 300",
		"a Meshtastic device\n": "--gateway kiss:/dev/null --gateway-channel 1",
	} {
		u.fails(2, cause, append([]string{"node", "--radio", "none"}, strings.Fields(flags)...)...)
	}
}

// says repeats a command until it prints a text.
func (u *user) says(text string, args ...string) (out string) {
	u.t.Helper()
	for deadline := time.Now().Add(3 * patience); !strings.Contains(out, text); time.Sleep(200 * time.Millisecond) {
		if out = u.run(args...); time.Now().After(deadline) {
			u.t.Fatalf("%q printed %q, want %q", args, out, text)
		}
	}
	return out
}

func TestNodeWithAnUnpluggedModemRunsAndSaysSo(t *testing.T) {
	u := newUser(t)
	u.startNode("--gateway", "kiss:./ttyUSB0")
	u.says("kiss:./ttyUSB0 carries nothing for now: open ./ttyUSB0: no such file", "status")
	u.run("send", "--sos", "help")
	u.says("at least 1 packet to send", "status")
}

func TestHandheldReachesANodeThroughItsDevice(t *testing.T) {
	u := newUser(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	var mesh modemtest.Meshtastic
	own, handheld := mesh.Add(1, ""), mesh.Add(2, "Ann")
	go func() {
		for wire, err := listener.Accept(); err == nil; wire, err = listener.Accept() {
			go own.Serve(wire)
		}
	}()
	u.startNode("--gateway", "meshtastic:"+listener.Addr().String())
	u.says(`"duty":1`, "status", "--json")
	handheld.Type(1, "SOS on the roof")
	u.says("SOS on the roof (Unsigned", "history")
	u.says("It hears no other gateway yet", "status")
}
