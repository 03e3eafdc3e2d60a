package seal

import (
	"bytes"
	"encoding/hex"
	"testing"

	"pgregory.net/rapid"
)

func TestABoxOpensOnlyWithItsKeyForItsPurposeAndUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		secret, plain := Secret(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "secret")), rapid.SliceOf(rapid.Byte()).Draw(t, "plain")
		box, err := secret.Key().Public.Seal("words", plain)
		if got, ok := secret.Key().Open("words", box); err != nil || !ok || !bytes.Equal(got, plain) || len(box) != len(plain)+Overhead {
			t.Fatalf("a box of %d bytes opens as %x (%v, %v)", len(box), got, ok, err)
		}
		_, otherKey := secret.For("other").Key().Open("words", box)
		_, otherPurpose := secret.Key().Open("keys", box)
		box[rapid.IntRange(0, len(box)-1).Draw(t, "at")] ^= rapid.ByteMin(1).Draw(t, "flip")
		if _, changed := secret.Key().Open("words", box); otherKey || otherPurpose || changed {
			t.Fatalf("it opens with another key: %v, for another purpose: %v, once changed: %v", otherKey, otherPurpose, changed)
		}
	})
}

// Every stored call depends on these staying the same.
func TestKeysAreDerivedAsTheyWere(t *testing.T) {
	public := Secret{1}.For("node").Key().Public
	if got := hex.EncodeToString(public[:]); got != "1972808239049ea6465aa1fb4735312f0d5904d7b07e6124e772559ebad17473" {
		t.Errorf("the key is %s", got)
	}
}

func TestNothingIsSealedToAKeyThatAnyoneCouldOpen(t *testing.T) {
	if _, err := (Public{}).Seal("words", []byte("insulin")); err == nil {
		t.Error("a key of low order is taken")
	}
}

func FuzzOpen(f *testing.F) {
	key := Secret{1}.Key()
	f.Add(make([]byte, Overhead))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, box []byte) {
		if _, ok := key.Open("words", box); ok {
			t.Error("a box that nobody sealed opens")
		}
	})
}
