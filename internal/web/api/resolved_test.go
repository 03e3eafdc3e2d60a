package api

import "testing"

func TestHerWordThatTheDangerHasPassedLeavesACrewsResolved(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	hers := r.callAs(Resident, `{"text":"On the roof","device":"ann","danger":"life"}`)
	r.actAs(Crew, hers, `{"act":"resolved","device":"boat"}`).acted()
	r.actAs(Resident, hers, `{"act":"update","device":"ann","danger":"normal"}`).acted()
	if c := r.now(hers); c.SaidResolved != 1 {
		t.Errorf("once the danger has passed, %d say that it is resolved", c.SaidResolved)
	}
	r.actAs(Resident, hers, `{"act":"update","device":"ann","text":"We are still here"}`).acted()
	if c := r.now(hers); c.SaidResolved != 0 {
		t.Errorf("after her plea, %d say that it is resolved", c.SaidResolved)
	}
}
