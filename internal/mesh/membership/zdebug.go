package membership

import (
	"fmt"
	"floodlight.example/floodlight/radio"
)

func (v *Views) Debug(who func(radio.Addr) int) string {
	s := fmt.Sprintf("cap=%d spent=%.0f kin=%d for=%d seen=%d", len(v.slots), v.spent, v.kin, v.foreign, v.lastSeen)
	if v.filtering {
		s += " FILT"
	}
	for l := range v.dialling().All() {
		s += fmt.Sprintf(" ?%d:%.0f", who(v.slots[l].addr), v.slots[l].value)
	}
	if v.lastSeen <= 10 {
		s += " see"
		for _, p := range v.passive {
			if p.missed == 0 {
				s += fmt.Sprintf(" %d/%d", who(p.addr), p.Room)
			}
		}
	}
	return s
}
