//go:build unix

package drill

import "testing"

func TestOnlyTheCoresThatTheDrillMayUseCount(t *testing.T) {
	const stat = `cpu  1270 0 100 2530 100 0 0 0 0 0
cpu0 100 0 0 900 0 0 0 0 0 0
cpu1 800 50 100 30 0 5 5 10 70 0
cpu2 200 0 0 800 0 0 0 0 0 0
cpu10 100 0 0 800 100 0 0 0 0 0
intr 1 2 3 4 5 6 7 8 9
`
	if got := sumCPU(stat, func(core int) bool { return core == 1 }); got != (MachineCPU{BusyS: 9.7, IdleS: 0.3, StolenS: 0.1, KernelS: 1.1}) {
		t.Errorf("one busy core has %+v", got)
	}
	if got := sumCPU(stat, func(int) bool { return true }); got != (MachineCPU{BusyS: 13.7, IdleS: 26.3, StolenS: 0.1, KernelS: 1.1}) {
		t.Errorf("all cores have %+v", got)
	}
}
