package meshtastic_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/modem"
	mt "floodlight.example/floodlight/internal/modem/meshtastic"
	"floodlight.example/floodlight/internal/modem/modemtest"
)

func served(serve func(io.ReadWriter)) io.ReadWriteCloser {
	near, far := net.Pipe()
	go serve(far)
	return near
}

func TestDeviceThatCannotServeSaysWhy(t *testing.T) {
	device := func(set func(*modemtest.Device)) func(io.ReadWriter) {
		d := new(modemtest.Meshtastic).Add(1, "")
		set(d)
		return d.Serve
	}
	for cause, serve := range map[string]func(io.ReadWriter){
		"region":          device(func(d *modemtest.Device) { d.NoRegion, d.Licensed = true, true }),
		"licensed":        device(func(*modemtest.Device) {}),
		"does not answer": func(wire io.ReadWriter) { _, _ = io.Copy(io.Discard, wire) },
		"make no sense":   func(wire io.ReadWriter) { _, _ = io.Copy(wire, rand.NewChaCha8([32]byte{})) },
	} {
		synctest.Test(t, func(t *testing.T) {
			if _, err := mt.New(t.Context(), served(serve), mt.Config{Amateur: true}); err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("%v does not say %q", err, cause)
			}
		})
	}
}

func TestDeviceOnAQuietChannelIsNotTakenForSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mesh modemtest.Meshtastic
		own, handheld := mesh.Add(1, ""), mesh.Add(2, "Ann")
		m, err := mt.New(t.Context(), served(own.Serve), mt.Config{})
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		time.AfterFunc(time.Hour+time.Second, func() { handheld.Type(1, "here") })
		if event, err := m.Receive(); err != nil || event.Text.Words != "here" || event.Text.Name != "Ann" || event.Text.Public {
			t.Errorf("%+v: %v", event, err)
		}
	})
}

func TestAirtimeOfLongFastIsThatOfADevice(t *testing.T) {
	lora := mt.Message{}.WithNumber(mt.LoRaUsesPreset, 1).WithNumber(mt.LoRaRegion, 3).WithNumber(mt.LoRaSends, 1)
	channel, err := mt.ChannelOf(lora)
	if got := channel.Airtime(200); err != nil || got < 1850*time.Millisecond || got > 1950*time.Millisecond || channel.Duty != 0.1 {
		t.Errorf("200 bytes take %v, with a duty of %v: %v", got, channel.Duty, err)
	}
}

func FuzzReceive(f *testing.F) {
	data := mt.Message{}.WithNumber(mt.DataPort, mt.PositionPort).With(mt.DataPayload, mt.Message{}.WithFixed(mt.PositionLat, 7).WithNumber(mt.PositionBits, 13))
	f.Add(mt.Message{}.With(mt.FromPacket, mt.Message{}.WithFixed(mt.PacketFrom, 2).With(mt.PacketData, data)).Framed())
	f.Add(mt.Message{}.With(mt.FromNodeInfo, mt.Message{}.WithNumber(mt.NodeNumber, 2).With(mt.NodeUser, mt.Message{}.With(mt.UserName, []byte("\xff")))).Framed())
	f.Fuzz(func(t *testing.T, stream []byte) {
		_, err := mt.New(t.Context(), struct {
			io.Writer
			io.ReadCloser
		}{io.Discard, io.NopCloser(bytes.NewReader(stream))}, mt.Config{})
		if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, modem.ErrRubbish) {
			t.Errorf("it ends with %v", err)
		}
	})
}
