package membership

// CallAgain has the node take its turn at the phones that it was level with, though no message is new to either.
// It reports whether there were any.
func (v *Views) CallAgain() (some bool) {
	for i := range v.passive {
		p := &v.passive[i]
		some, p.level = some || p.level != level{}, level{}
	}
	if some {
		v.Wake()
	}
	return some
}
