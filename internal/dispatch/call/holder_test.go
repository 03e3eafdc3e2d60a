package call

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestACodeIsReadAsItWasWrittenAndNoSlipIsAnothers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := HolderOf(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "key"))
		for _, text := range []string{h.String(), HolderScheme + h.String() + "\n", strings.NewReplacer("-", " ", "0", "o", "1", "l").Replace(strings.ToLower(h.String()))} {
			if got, err := ParseHolder(text); got != h || err != nil {
				t.Fatalf("%q is read as %v: %v", text, got, err)
			}
		}
		slip := []byte(h.letters())
		slip[rapid.IntRange(0, len(slip)-1).Draw(t, "at")] = rapid.SampledFrom([]byte(codeLetters+"U=é")).Draw(t, "letter")
		if got, err := ParseHolder(string(slip)); string(slip) != h.letters() && !errors.Is(err, ErrMalformed) {
			t.Fatalf("%s is read as %v", slip, got)
		}
	})
}

func TestARevocationOfAnySizeFitsInItsParts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tags := func(name string) []uint64 {
			return slices.Repeat([]uint64{rapid.Uint64().Draw(t, "tag")}, rapid.IntRange(0, 400).Draw(t, name))
		}
		whole := Grant{Holder: Holder{1}, Role: RoleRevoked, Round: 1<<32 - 1, Stands: tags("stands"), Crews: tags("crews")}
		got := Grant{Holder: whole.Holder, Round: whole.Round, Stands: []uint64{}, Crews: []uint64{}}
		for _, part := range whole.Parts() {
			body := Body{Act: Enrol, Call: NoCall, Seq: MaxSeq, Name: strings.Repeat("🆘", MaxNameRunes), Grant: &part}
			if err := body.Fit(); err != nil || got.Role != "" {
				t.Fatalf("a part follows %q: %v", got.Role, err)
			}
			read := Parse(body.Encode()).Grant
			got.Role, got.Stands, got.Crews = read.Role, append(got.Stands, read.Stands...), append(got.Crews, read.Crews...)
		}
		if !reflect.DeepEqual(got, whole) {
			t.Fatalf("the parts make %+v", got)
		}
	})
}
