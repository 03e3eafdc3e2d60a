package store

import (
	"testing"
	"testing/synctest"
)

func TestClaimKeepsNoSOSOutAndIsAskedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		p, asked := newPhone(t, openLimited(t, flooded(), limit)), make(chan bool, 1)
		if p.store.OnRoomWanted(func() { asked <- true }); !p.store.ClaimRoom(limit / 2) {
			t.Fatal("the claim was refused")
		}
		p.savesAll(ownSOS(0, 2000))
		if synctest.Wait(); len(asked) == 0 {
			t.Error("the room was not asked back")
		}
	})
}
