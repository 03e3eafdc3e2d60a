package act_test

import (
	"context"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// dying is a node that is killed once it has saved so many messages.
type dying struct {
	disk
	saves int
}

func (d dying) Send(ctx context.Context, kind floodlight.Kind, body []byte, key string) (floodlight.ID, error) {
	if len(d.Entries) == d.saves {
		runtime.Goexit()
	}
	return d.disk.Send(ctx, kind, body, key)
}

// run gives the node a folder, and stops it a minute after f.
func (n *node) run(dir string, store act.Node, f func()) {
	n.index = index.New(n.History, index.Options{Dir: dir, Trust: county, Now: func() time.Time { return noon }})
	n.Writer = act.NewWriter(store, n.index)
	synctest.Wait()
	go f()
	synctest.Wait()
	n.index.Close()
	time.Sleep(time.Minute)
}

func TestADeskThatStopsBetweenTwoPartsSendsTheRestOnceItStarts(t *testing.T) {
	for _, c := range []struct {
		name             string
		saves            int
		fails, withdrawn bool
	}{
		{name: "killed before the first"},
		{name: "killed after the first", saves: 1},
		{name: "stopped after a failure", saves: -1, fails: true},
		{name: "withdrawn meanwhile", saves: 1, withdrawn: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				desk, dir := newNode(t, 1), t.TempDir()
				store := disk{desk.History, desk}
				if c.fails {
					desk.failsIn = 2
				}
				desk.run(dir, dying{store, c.saves}, func() { _, _ = desk.SendNotice(t.Context(), longOrder) })
				if c.withdrawn {
					desk.run(dir, store, func() { _, _ = desk.WithdrawNotice(t.Context(), act.Order{Topic: "mill"}) })
				}
				had := len(desk.Entries)
				desk.start(desk.History)
				x := index.New(desk.History, index.Options{Dir: dir, Trust: county})
				defer x.Close()
				act.NewWriter(store, x)
				time.Sleep(time.Minute)
				synctest.Wait()
				if c.saves == 0 || c.withdrawn {
					if len(desk.Entries) != had {
						t.Errorf("%d more messages were sent", len(desk.Entries)-had)
					}
				} else if got := inForce(t, desk.index, noon)[0]; got.Text != longOrder.Text {
					t.Errorf("it lacks %d parts", got.Missing)
				}
				if left, _ := filepath.Glob(filepath.Join(x.CacheDir(), "*", "*.json")); len(left) > 0 {
					t.Errorf("it still has %v", left)
				}
			})
		})
	}
}
