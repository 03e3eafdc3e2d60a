package store

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/store/format"
)

func TestDeadKeysWhoseLogsAreThereHoldAFullFoldersStartOnlyForSeconds(t *testing.T) {
	const limit = 1 << 20
	all := flood(3000, 200, 300)
	folder := goOn(t, flooded(), limit, all)
	before := openLimited(t, folder.Copy(), limit)
	keys := filesOn(folder, format.Keys)
	failReads(folder, keys[len(keys)-1], 0, math.MaxInt64, always)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		s := openLimited(t, folder, limit)
		if took := time.Since(began); took > 10*time.Second || s.Mark() != before.Mark() || s.Stats().Since != before.Stats().Since {
			t.Errorf("a start took %v, and has %+v, with %+v", took, s.Mark(), s.Stats())
		}
		checkKnown(t, s, keysOf(all))
	})
}
