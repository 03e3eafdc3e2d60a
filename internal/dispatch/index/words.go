package index

import (
	"math"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// stationWord is what the tables keep of one.
type stationWord struct {
	dated
	afresh bool
	late   bool
	gone   bool // history has given it up
	everyS int
	holds  call.Marks
}

func (w stationWord) encode() []byte {
	flags := byte(0)
	if w.afresh {
		flags |= 1
	}
	if w.gone {
		flags |= 2
	}
	if w.late {
		flags |= 4
	}
	return append(le.AppendUint16(append(w.dated.encode(), flags), uint16(min(max(w.everyS, 0), math.MaxUint16))), w.holds...)
}

func decodeWord(value []byte) stationWord {
	rest := value[datedBytes:]
	return stationWord{decodeDated(value), rest[0]&1 != 0, rest[0]&4 != 0, rest[0]&2 != 0, int(le.Uint16(rest[1:])), call.Marks(rest[3:])}
}

// forgetWords keeps those that still say what a station holds, while history has any word to name it by.
// To go by an older one would raise a false alarm.
func forgetWords(tx *tables.Tx, lost func(floodlight.Cursor) bool) {
	kept, named := map[tables.Key]stationWord{}, map[uint64]bool{}
	var station uint64
	left := StationWords
	tx.DeleteFunc(stationTable, func(key tables.Key, value []byte) bool {
		if key.A != station {
			station, left = key.A, StationWords
		}
		w, counts := decodeWord(value), left > 0
		if left--; w.afresh {
			left = 0
		}
		if w.gone = w.gone || lost(w.At); !w.gone {
			named[station] = true
		} else if counts && w.When > 0 { // or only its message could date it
			kept[key] = w
		}
		return w.gone
	})
	for key, w := range kept {
		if named[key.A] {
			tx.Put(stationTable, key, w.encode())
		}
	}
}
