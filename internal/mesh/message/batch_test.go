package message_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"pgregory.net/rapid"

	"floodlight.example/floodlight/internal/mesh/message"
)

const originAt, nonceAt = 5, 37

func numbered(t rapid.TB, number int) []byte {
	return sign(t, message.Draft{Body: fmt.Appendf(nil, "%300d", number)}).Raw
}

func each(raws [][]byte) func(func([]byte)) {
	return func(visit func([]byte)) {
		for _, raw := range raws {
			visit(raw)
		}
	}
}

func nothingHeld(message.Key) bool { return false }

// crooked signs with the secret a and the nonce r, and adds points of small order to the key and to R.
// It is on such signatures that ways of checking Ed25519 disagree.
func crooked(t rapid.TB, number int, a, r uint64, keyTorsion, nonceTorsion int) []byte {
	point := func(secret uint64, torsion int) []byte {
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(secret))
		return curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[torsion]))[:]
	}
	raw := numbered(t, number)
	signature := raw[len(raw)-ed25519.SignatureSize:]
	copy(raw[originAt:], point(a, keyTorsion))
	copy(signature, point(r, nonceTorsion))
	digest := sha256.Sum256(slices.Concat(raw[:1], raw[originAt:len(raw)-len(signature)]))
	hash := sha512.Sum512(slices.Concat(signature[:32], raw[originAt:nonceAt], []byte("floodlight message"), digest[:], raw[1:originAt]))
	s, err := scalar.NewFromBytesModOrderWide(hash[:])
	if err == nil {
		err = s.Add(s.Mul(s, scalar.NewFromUint64(a)), scalar.NewFromUint64(r)).ToBytes(signature[32:])
	}
	if err != nil {
		t.Fatal(err)
	}
	return raw
}

func TestCrookedSignaturesGoByTheFormat(t *testing.T) {
	for torsion := range curve.EIGHT_TORSION {
		for secret, want := range []bool{false, true} { // with no secret, the key is of small order
			m, err := message.Parse(crooked(t, 0, uint64(secret), 9, torsion, 7-torsion))
			if err != nil || m.Verify() != want {
				t.Errorf("secret %d and torsion %d: %v, or not %v", secret, torsion, err, want)
			}
		}
	}
}

func TestABatchAcceptsJustWhatVerifyDoes(t *testing.T) {
	acceptsWhatVerifyDoes(t, new(message.Batch), 0, 70)
}

func TestABatchWithHelpersAcceptsJustWhatVerifyDoes(t *testing.T) {
	asked := 0
	if acceptsWhatVerifyDoes(t, &message.Batch{Helpers: func() int { asked++; return 3 }}, 68, 70); asked == 0 {
		t.Error("no helper was asked for")
	}
}

func TestALargeBatchAcceptsJustWhatVerifyDoes(t *testing.T) {
	acceptsWhatVerifyDoes(t, new(message.Batch), 130, 140)
}

func acceptsWhatVerifyDoes(t *testing.T, batch *message.Batch, least, most int) {
	rapid.Check(t, func(t *rapid.T) {
		raws := make([][]byte, rapid.IntRange(least, most).Draw(t, "count"))
		for i := range raws {
			raws[i] = numbered(t, i%50)
		}
		for _, i := range rapid.SliceOfN(rapid.IntRange(0, most), 0, 3).Draw(t, "odd ones") {
			secret, torsion := rapid.Uint64Range(0, 3), rapid.IntRange(0, 7)
			switch {
			case i >= len(raws):
			case rapid.Bool().Draw(t, "crooked"):
				raws[i] = crooked(t, i, secret.Draw(t, "a"), secret.Draw(t, "r"), torsion.Draw(t, "key"), torsion.Draw(t, "nonce"))
			default:
				raws[i][len(raws[i])-1-rapid.IntRange(0, len(raws[i])-1).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
			}
		}
		batch.Expect(each(raws), func(key message.Key) bool { return key.Tag%5 == 0 })
		if rapid.Bool().Draw(t, "not as expected") {
			raws = rapid.Permutation(slices.Concat(raws, [][]byte{numbered(t, -1)})).Draw(t, "order")
		}
		for i, raw := range raws {
			want, wantErr := message.Parse(raw)
			got, err := batch.Parse(raw)
			if (err == nil) != (wantErr == nil) || err == nil && (!slices.Equal(got.Raw, raw) || batch.Verify(got) != want.Verify()) {
				t.Fatalf("message %d was taken otherwise in a batch: %v, %v", i, err, wantErr)
			}
		}
	})
}

func fromOrigins(t testing.TB, origins, count int) [][]byte {
	raws := make([][]byte, count)
	for i := range raws {
		m, err := message.Sign(ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i%origins)), message.Draft{Body: fmt.Appendf(nil, "%300d", i)})
		if err != nil {
			t.Fatal(err)
		}
		raws[i] = m.Raw
	}
	return raws
}

func TestABatchStaysRightAndSmallAmongManyOrigins(t *testing.T) {
	const size = 4
	raws := fromOrigins(t, 3000, 3600)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var batch message.Batch
	before := heap()
	for at := 0; at < len(raws); at += size {
		forged := at/size%5 == 0
		if forged {
			raws[at][len(raws[at])-ed25519.SignatureSize-1] ^= 1
		}
		batch.Expect(each(raws[at:at+size]), nothingHeld)
		for i, raw := range raws[at : at+size] {
			if m, err := batch.Parse(raw); err != nil || batch.Verify(m) == (forged && i == 0) {
				t.Fatalf("message %d was misjudged: %v", at+i, err)
			}
		}
	}
	if grown := heap() - before; grown > 2<<20 {
		t.Errorf("the keys of 3,000 origins take %d bytes", grown)
	}
	runtime.KeepAlive(raws)
	runtime.KeepAlive(&batch)
}

// BenchmarkBatch takes messages from one origin, from a village, and from far more than a Batch remembers.
func BenchmarkBatch(b *testing.B) {
	for _, origins := range []int{1, 360, 4096} {
		raws := fromOrigins(b, origins, 4096)
		for _, size := range []int{1, 2, 4, 8, 32, 64, 128, 256} {
			b.Run(fmt.Sprintf("origins=%d/size=%d", origins, size), func(b *testing.B) {
				var batch message.Batch
				for at := 0; b.Loop(); at = (at + size) % len(raws) {
					batch.Expect(each(raws[at:at+size]), nothingHeld)
					for _, raw := range raws[at : at+size] {
						if m, err := batch.Parse(raw); err != nil || !batch.Verify(m) {
							b.Fatal("refused", err)
						}
					}
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "µs/message")
			})
		}
	}
}
