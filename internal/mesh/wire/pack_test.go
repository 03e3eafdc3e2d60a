package wire_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/compact"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// unsigned is a message in the stored layout, with a key that is as random as a real one.
func unsigned(t *testing.T, origin uint64, flags byte, seconds uint32) *message.Message {
	t.Helper()
	raw := binary.BigEndian.AppendUint32([]byte{0x10 | flags}, seconds)
	for key := rand.NewPCG(origin, 0); len(raw) < 37; {
		raw = binary.BigEndian.AppendUint64(raw, key.Uint64())
	}
	m, err := message.Parse(append(raw, bytes.Repeat([]byte{7}, 8+20+64)...))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// carry passes a message over a link, and returns the bytes that packing saved.
func carry(t *testing.T, p *wire.Packer, u *wire.Unpacker, m *message.Message) int {
	t.Helper()
	record := p.Append(nil, time.Second, m, compact.Shrink(nil, m.Body()))
	_, payload, _, _ := wire.Next(record)
	if age, raw, err := u.Parse(payload, nil); err != nil || age != time.Second || !bytes.Equal(raw, m.Raw) {
		t.Fatalf("%x came as %x, aged %v: %v", m.Raw, raw, age, err)
	}
	return len(wire.AppendMessage(nil, time.Second, m.Raw)) - len(record)
}

// The run is long enough for the list to turn over many times, and for its count to wrap.
func TestEveryPackedMessageComesBackWhole(t *testing.T) {
	t.Run("shared", func(t *testing.T) { comesBackWhole(t, wire.Unpacker{}) })
	t.Run("unshared", func(t *testing.T) { comesBackWhole(t, wire.Unshared()) })
}

func comesBackWhole(t *testing.T, u wire.Unpacker) {
	var p wire.Packer
	const count = 200_000
	random, saved := rand.New(rand.NewPCG(1, 0)), 0
	for i := range count {
		origin, seconds := random.Uint64N(100), uint32(i/200)+random.Uint32N(3)
		if i%2 == 0 {
			origin, seconds = random.Uint64N(50_000), []uint32{seconds, 0, 1<<32 - 1}[random.IntN(3)]
		}
		flags := byte(random.IntN(4))
		if i%50 == 1 {
			flags |= byte(random.Uint32()) & message.HeadSpare
		}
		saved += carry(t, &p, &u, unsigned(t, origin, flags, seconds))
	}
	if saved < count/2*25 {
		t.Errorf("100 origins sent half of the messages, and packing saved %d bytes on each", saved/(count/2))
	}
}

func TestARepeatedOriginTakesTwoBytes(t *testing.T) {
	var p wire.Packer
	var u wire.Unpacker
	for i, want := range []int{0, 35, 35, 31} {
		if saved := carry(t, &p, &u, unsigned(t, 1, 0, []uint32{100, 100, 99, 500}[i])); saved != want {
			t.Errorf("message %d was %d bytes shorter, want %d", i, saved, want)
		}
	}
}

func TestAForkReadsOnAndChangesNothing(t *testing.T) {
	var p, twin wire.Packer
	var u, spare wire.Unpacker
	carry(t, &p, &u, unsigned(t, 1, 0, 5))
	carry(t, &twin, &spare, unsigned(t, 1, 0, 5))
	fork := u.Fork()
	for _, link := range []struct {
		p *wire.Packer
		u *wire.Unpacker
	}{{&twin, &fork}, {&p, &u}} {
		for i, origin := range []uint64{2, 1, 2} {
			carry(t, link.p, link.u, unsigned(t, origin, 0, uint32(6+i)))
		}
	}
}

func TestAnOriginThatWasNeverListedIsMalformed(t *testing.T) {
	var p wire.Packer
	p.Append(nil, 0, unsigned(t, 1, 0, 5), nil)
	_, payload, _, _ := wire.Next(p.Append(nil, 0, unsigned(t, 1, 0, 5), nil))
	if _, _, err := new(wire.Unpacker).Parse(payload, nil); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("it was read: %v", err)
	}
}

func TestCompactBodyTravelsUnderEitherHead(t *testing.T) {
	var p wire.Packer
	var u wire.Unpacker
	m := unsigned(t, 1, 3, 5)
	copy(m.Body(), "Two on the roof here")
	if whole, packed := carry(t, &p, &u, m), carry(t, &p, &u, m); whole < 8 || packed != whole+35 {
		t.Errorf("it was %d and then %d bytes shorter", whole, packed)
	}
}

func FuzzUnpacker(f *testing.F) {
	f.Add(append([]byte{0, 0x14}, make([]byte, 120)...), append([]byte{0, 0xa4}, make([]byte, 90)...))
	f.Add(append([]byte{0, 0x14}, make([]byte, 60)...), append([]byte{0, 0xe4}, make([]byte, 40)...))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var u wire.Unpacker
		for _, payload := range [][]byte{first, second} {
			if _, raw, _ := u.Parse(payload, nil); len(raw) > max(len(payload)+35, message.MaxBytes) {
				t.Errorf("%d bytes became %d", len(payload), len(raw))
			}
		}
	})
}
