//go:build full

package upgrade_test

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/released"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// firstStamp is a little before the time at which synctest begins.
const firstStamp = 946_000_000

// longLog is a folder of format 1, which had all of history in one file. One message in five is an SOS.
func longLog(t *testing.T, count int) (folder *memfs.Folder, all []*message.Message) {
	const headerBytes, kindMessage = 36, 1
	folder = unpacked("e548390/stopped")
	old, err := released.Read(folder, released.Keys{})
	if err != nil {
		t.Fatal(err)
	}
	le, log := binary.LittleEndian, folder.Bytes("log")[:headerBytes]
	for i := range count {
		m := storetest.Unsigned(uint64(i), message.Kind(i%5/4), firstStamp+uint32(i), 300)
		x := format.Mix(format.Mix(old.Salt()+uint64(len(log))) ^ kindMessage<<16 ^ uint64(len(m.Raw)))
		log = le.AppendUint32(le.AppendUint16(append(log, kindMessage), uint16(len(m.Raw))), uint32(x))
		log = append(le.AppendUint32(log, crc32.Update(uint32(x>>32), crc32.MakeTable(crc32.Castagnoli), m.Raw)), m.Raw...)
		all = append(all, m)
	}
	folder.Delete("index")
	folder.Delete("checkpoint")
	folder.Put("log", log)
	folder.Put("lock", nil)
	return folder, all
}

// outOfTurn upgrades such a folder on a disk that it all but fills, and goes on for a while. It fails the test if a send
// or an SOS is lost, and says so if a status was given up before an older one.
func outOfTurn(t *testing.T, wrap func(*memfs.Folder) vfs.Folder) (symptom error) {
	synctest.Test(t, func(t *testing.T) {
		folder, all := longLog(t, 10_000)
		folder.Capacity = folder.Used() + 120_000
		with(t, wrap(folder), store.Options{}, func(s *store.Store) {
			if held := s.Stats().Messages; held != len(all) {
				t.Fatalf("the upgrade itself has left %d messages of %d", held, len(all))
			}
			for i := range 200 {
				if _, err := save(t, s, fmt.Sprint("help ", i)); err != nil {
					t.Fatal(err)
				}
				_ = s.Append(storetest.Unsigned(uint64(len(all)+i), message.Status, firstStamp+uint32(len(all)+i), 300)) // or it is relayed from memory
				time.Sleep(time.Second)
				synctest.Wait()
				s.Maintain()
			}
			older := 0
			for i, m := range all {
				switch held := s.Holds(m.Key); {
				case !held && (m.Kind() == message.SOS || i >= len(all)-500):
					t.Fatalf("message %d is given up", i)
				case m.Kind() == message.SOS:
				case held:
					older++
				case older > 0:
					symptom = fmt.Errorf("status %d is given up, and %d older ones are kept", i, older)
				}
			}
		})
	})
	return symptom
}

func TestLongLogThatFillsItsDiskGivesUpItsOldest(t *testing.T) {
	if err := outOfTurn(t, func(folder *memfs.Folder) vfs.Folder { return punching{folder} }); err != nil {
		t.Error(err)
	}
}

func TestKnownBugLongLogThatCanOnlyBeCutGivesUpStatusOutOfTurn(t *testing.T) {
	knownbug.Shows(t, outOfTurn(t, func(folder *memfs.Folder) vfs.Folder { return folder }))
}
