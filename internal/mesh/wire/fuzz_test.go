package wire_test

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// fuzzCodec checks that a parser refuses only with ErrMalformed, and that what it accepts survives being written and read again.
func fuzzCodec[T any](f *testing.F, parse func([]byte) (T, error), write func(T) []byte, seeds ...T) {
	f.Add([]byte{})
	f.Add(bytes.Repeat([]byte{0xff}, 64))
	for _, seed := range seeds {
		f.Add(write(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		first, err := parse(payload)
		if err != nil {
			if !errors.Is(err, wire.ErrMalformed) {
				t.Fatal(err)
			}
			return
		}
		if second, err := parse(write(first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func parseKeys(payload []byte) ([]message.Key, error) { return wire.ParseKeys(payload, nil) }
func writeKeys(keys []message.Key) []byte             { return wire.AppendKeys(nil, keys) }
func writeAdvert(a wire.Advert) []byte                { return wire.AppendAdvert(nil, &a) }
func writeAsk(ask wire.Part) []byte                   { return wire.AppendAsk(nil, ask) }
func writeAnswer(a wire.Answer) []byte                { return wire.AppendAnswer(nil, a) }

func writeHello(h wire.Hello) []byte { return wire.AppendHello(nil, h) }

func parseBeacon(raw []byte) (b wire.Beacon, err error) {
	b, ok := wire.ParseBeacon(raw)
	if !ok {
		err = wire.ErrMalformed
	}
	return b, err
}

func writeBeacon(b wire.Beacon) []byte { return b.Fit(wire.BeaconBytes + 1) }

var (
	sampleKeys = []message.Key{
		message.NewKey(message.SOS, 1_800_000_002, 0x0102030405060708),
		message.NewKey(message.Status, 1_800_000_000, math.MaxUint64),
		message.NewKey(message.Status, 7, 0),
	}
	sampleAsk = wire.Part{
		Range:   wire.Range{Lo: message.NewKey(message.SOS, 0, 0), Hi: message.EndKey},
		Summary: message.Summary{Count: 300, Sum: 0xfedcba9876543210},
	}
	sampleAnswer = wire.Answer{Keys: sampleKeys[:1], Parts: []wire.Part{
		{Range: wire.Range{Lo: message.NewKey(message.SOS, 1_800_000_000, 0xab<<56), Hi: sampleKeys[0]}, Summary: message.Summary{Count: 12, Sum: 1}},
		{Range: wire.Range{Lo: sampleAsk.Lo, Hi: message.NewKey(message.SOS, 1_800_000_000, 0xab<<56)}, Summary: message.Summary{Count: 290, Sum: 2}},
	}}
)

func FuzzKeys(f *testing.F)   { fuzzCodec(f, parseKeys, writeKeys, sampleKeys) }
func FuzzAsk(f *testing.F)    { fuzzCodec(f, wire.ParseAsk, writeAsk, sampleAsk) }
func FuzzAnswer(f *testing.F) { fuzzCodec(f, wire.ParseAnswer, writeAnswer, sampleAnswer) }
func FuzzAdvert(f *testing.F) {
	fuzzCodec(f, wire.ParseAdvert, writeAdvert, wire.Advert{Beat: 9, Size: 300}, wire.Advert{Missing: 3}, wire.Advert{Side: wire.Side{Price: 5}},
		wire.Advert{Side: wire.Side{Room: wire.Allow(900, 1)}})
}
func FuzzBeacon(f *testing.F) {
	fuzzCodec(f, parseBeacon, writeBeacon, wire.Beacon{ID: 9, Rivals: 2}, wire.Beacon{Beat: wire.BeatOf(128)})
}

func FuzzHello(f *testing.F) {
	fuzzCodec(f, wire.ParseHello, writeHello, wire.Hello{Nonce: 9}, wire.Hello{Params: wire.Params("").With(900, 1)})
}

func FuzzClaim(f *testing.F) {
	fuzzCodec(f, wire.ParseClaim, func(c wire.Claim) []byte { return wire.AppendClaim(nil, wire.FlowClaim, c) },
		wire.Claim{Bytes: 500, Count: 3, Weight: 9, Trip: time.Second, Way: []byte{1, 2}})
}

func FuzzPulse(f *testing.F) {
	fuzzCodec(f, wire.ParsePulse, func(gap time.Duration) []byte { return []byte{wire.Pulse(gap)} }, time.Second)
}

// FuzzStream checks that where a stream is cut into frames makes no difference to its first record.
func FuzzStream(f *testing.F) {
	f.Add(wire.AppendMessage(nil, time.Second, []byte("not checked here")), uint16(3))
	f.Add(wire.AppendRecord(nil, wire.TypeWant, make([]byte, wire.MaxRecordBytes)), uint16(2))
	f.Add([]byte{0x80, 0x80, 0x80, 0}, uint16(1))
	f.Fuzz(func(t *testing.T, stream []byte, cut uint16) {
		kind, payload, size, err := wire.Next(stream)
		if len(payload) > wire.MaxRecordBytes || err == nil && size == 0 && len(stream) >= wire.MaxRecordBytes+3 {
			t.Fatalf("a record of %d bytes, or a wait with %d", len(payload), len(stream))
		}
		start := stream[:min(int(cut), len(stream))]
		_, _, startSize, startErr := wire.Next(start)
		if startErr != nil && err == nil || startSize != 0 && startSize != size || size > 0 && len(start) >= size && startSize != size {
			t.Fatalf("the whole gives %d, %v, and its first %d bytes give %d, %v", size, err, len(start), startSize, startErr)
		}
		if age, raw, err := wire.ParseMessage(payload); kind == wire.TypeMessage && err == nil && len(payload) < wire.MaxRecordBytes {
			_, again, _, _ := wire.Next(wire.AppendMessage(nil, age, raw))
			if sameAge, sameRaw, err := wire.ParseMessage(again); err != nil || sameAge != age || !bytes.Equal(sameRaw, raw) {
				t.Fatalf("age %v and %x came back as %v and %x, %v", age, raw, sameAge, sameRaw, err)
			}
		}
	})
}

var anyKey = rapid.Custom(func(t *rapid.T) message.Key {
	return message.NewKey(message.Kind(rapid.IntRange(0, 1).Draw(t, "kind")), rapid.Uint32().Draw(t, "seconds"), rapid.Uint64().Draw(t, "tag"))
})

func TestAnyAnswerComesBackAndFitsARecord(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var want wire.Answer
		want.Keys = append(want.Keys, rapid.SliceOfN(anyKey, 0, wire.MaxKeys).Draw(t, "keys")...)
		bounds := rapid.SliceOfNDistinct(anyKey, 0, wire.MaxParts+1, rapid.ID).Draw(t, "bounds")
		slices.SortFunc(bounds, message.Key.Compare)
		for i := len(bounds) - 1; i > 0; i-- {
			summary := message.Summary{Count: rapid.IntRange(0, math.MaxInt32).Draw(t, "count"), Sum: rapid.Uint64().Draw(t, "sum")}
			part := wire.Part{Range: wire.Range{Lo: bounds[i-1], Hi: bounds[i]}, Summary: summary}
			if got, err := wire.ParseAsk(writeAsk(part)); err != nil || got != part {
				t.Fatalf("%+v came back as %+v, %v", part, got, err)
			}
			want.Parts = append(want.Parts, part)
		}
		payload := writeAnswer(want)
		if got, err := wire.ParseAnswer(payload); err != nil || !reflect.DeepEqual(got, want) || len(payload) > wire.MaxRecordBytes {
			t.Fatalf("%+v came back from %d bytes as %+v, %v", want, len(payload), got, err)
		}
	})
}

// A catch-up answer has at most one part beside a full list of keys.
func TestTheLongestAnswerFitsARecord(t *testing.T) {
	answer := wire.Answer{Parts: sampleAnswer.Parts[:1]}
	for i := range uint32(wire.MaxKeys) {
		answer.Keys = append(answer.Keys, message.NewKey(message.SOS, i%2<<31, 1))
	}
	if size := len(writeAnswer(answer)); size > wire.MaxRecordBytes {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestWhatIsPastALimitIsRefused(t *testing.T) {
	second := func(_ any, err error) error { return err }
	_, _, _, tooLong := wire.Next(wire.AppendHeader(nil, wire.TypeMessage, wire.MaxRecordBytes+1))
	_, _, cutAge := wire.ParseMessage([]byte{0x80, 0x80})
	advert, beacon := writeAdvert(wire.Advert{}), writeBeacon(wire.Beacon{})
	for what, err := range map[string]error{
		"a long record, from its header alone": tooLong,
		"a cut age":                            cutAge,
		"too many keys":                        second(parseKeys(writeKeys(make([]message.Key, wire.MaxKeys+1)))),
		"a cut key":                            second(parseKeys(writeKeys(sampleKeys)[:5])),
		"too many parts":                       second(wire.ParseAnswer([]byte{wire.MaxParts + 1})),
		"an empty range":                       second(wire.ParseAsk(writeAsk(wire.Part{}))),
		"a great distance":                     second(wire.ParseAdvert(writeAdvert(wire.Advert{Distance: wire.MaxMeasure + 1}))),
		"a cut advert":                         second(wire.ParseAdvert(advert[:len(advert)-1])),
		"an empty pulse":                       second(wire.ParsePulse(nil)),
		"a cut parameter":                      second(wire.ParseHello(writeHello(wire.Hello{Params: "\x01\x02\x01"}))),
		"a cut beacon":                         second(parseBeacon(beacon[:len(beacon)-1])),
		"another version's beacon":             second(parseBeacon(append([]byte{beacon[0] + 1}, beacon[1:]...))),
	} {
		if !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s gave %v", what, err)
		}
	}
}

func TestABeaconFitsTheSmallestRadio(t *testing.T) {
	if b := (wire.Beacon{Beat: wire.BeatOf(1)}); len(b.Fit(radio.MinBeaconBytes)) != radio.MinBeaconBytes {
		t.Error("it does not")
	}
}

func TestTheFilterPassesOnlyUnlikeBeacons(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mine := wire.Likeness{Root: rapid.Uint32().Draw(t, "root"), Quiet: rapid.Bool().Draw(t, "quiet"), Mark: 7}
		theirs := wire.Beacon{
			Root: rapid.OneOf(rapid.Just(mine.Root), rapid.Uint32()).Draw(t, "theirs"),
			ID:   link.ID(rapid.Uint32().Draw(t, "id")),
			Mark: wire.Mark(rapid.IntRange(7, 8).Draw(t, "mark")),
		}
		if mine.Unlike().Passes(writeBeacon(theirs)) != (mine.Root != theirs.Root || mine.Quiet && mine.Mark != theirs.Mark) {
			t.Fatal("the filter is wrong")
		}
	})
}

func FuzzFlow(f *testing.F) {
	type flow struct {
		kind  wire.Flow
		value byte
	}
	fuzzCodec(f, func(payload []byte) (flow, error) {
		kind, value, err := wire.ParseFlow(payload)
		return flow{kind, value}, err
	}, func(v flow) []byte { return []byte{byte(v.kind), v.value} }, flow{wire.FlowRate, wire.EncodeRate(2.5e6)}, flow{wire.FlowBack, 4}, flow{kind: wire.FlowAck})
}

func FuzzTime(f *testing.F) {
	fuzzCodec(f, wire.ParseTime, func(unixSeconds int64) []byte { return wire.AppendTime(nil, unixSeconds) }, 1_800_000_000)
}
