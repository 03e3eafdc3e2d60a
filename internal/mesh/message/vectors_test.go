package message_test

import (
	"encoding/csv"
	"encoding/hex"
	"os"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
)

// The vectors were made with plain integer arithmetic from the rules in docs/engineer/wire.md, and not with this package's library.
func TestSignatureVectors(t *testing.T) {
	file, err := os.Open("testdata/signatures.csv")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var vectors, ordinary [][]byte
	for i := range message.MinTogether {
		ordinary = append(ordinary, numbered(t, i))
	}
	refused := map[string]string{}
	for _, row := range rows[1:] {
		raw, err := hex.DecodeString(row[2])
		if err != nil {
			t.Fatal(err)
		}
		if vectors = append(vectors, raw); row[0] == "refuse" {
			refused[string(raw)] = row[1]
		}
	}
	check := func(how string, raws ...[]byte) {
		var batch message.Batch
		for i, raw := range slices.Repeat(raws, 2) { // the second time, their keys are known
			if i%len(raws) == 0 {
				batch.Expect(each(raws), nothingHeld)
			}
			m, err := batch.Parse(raw)
			if name, bad := refused[string(raw)]; err != nil || batch.Verify(m) == bad || m.Verify() == bad {
				t.Errorf("%s: the wrong verdict on %x (%s): %v", how, raw, name, err)
			}
		}
	}
	for i, raw := range vectors {
		check("alone", raw)
		for at := range len(ordinary) + 1 {
			check("among ordinary ones", slices.Insert(slices.Clone(ordinary), at, raw)...)
		}
		check("in a pair", slices.Concat(ordinary, [][]byte{raw, vectors[(i+1)%len(vectors)]})...)
	}
	check("all together", vectors...)
}
