package store

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestBadInodeOfOneHeadKeepsNoSOSOut(t *testing.T) {
	for _, bad := range []string{format.HeadName, format.SpareHeadName} {
		synctest.Test(t, func(t *testing.T) {
			folder, own := goOn(t, flooded(), 0, someMessages(10)), ownSOS(0, 2)
			folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
				if name == bad || op == memfs.Rename && strings.HasPrefix(name, bad) {
					return syscall.EUCLEAN
				}
				return nil
			}
			for i := range own {
				p := newPhone(t, mustOpen(t, folder))
				p.savesAll(own[i : i+1])
				if checkHolds(t, p.store, own[:i+1]); p.store.Mark().Forgotten() {
					t.Error("the inbox is shut")
				}
				must(t, p.store.Close())
			}
		})
	}
}
