package admission

// Debug tells the gate's state.
func (a *Admission) Debug(f func(string, float64)) {
	g := &a.gate
	f("+ok", a.dbg[0]/2e3)
	f("+spare", a.dbg[1]/2e3)
	f("+alone", a.dbg[2]/2e3)
	a.dbg = [3]float64{}
	f("^own", a.meter.delay.Seconds())
	f("^late", a.meter.late.Seconds())
	f("^back", a.backlogMeter.delay.Seconds())
	f("press", a.Tree.MeshPressure().Seconds())
	f("^D", g.mesh.Delay.Seconds())
	f("lag", g.mesh.Lag.Seconds())
	f("heard", g.mesh.Heard)
	f("unh", g.mesh.Unheard)
	f("sure", g.mesh.Sure/1e3)
	f("most", g.mesh.Most/1e3)
	f("st", g.status/1e3)
	f("sos", g.sos/1e3)
	f("shown", g.shown/1e3)
	f("allow", g.allowed/1e3)
	f("^rate", g.rate/1e3)
	f("cnt", g.origins.count())
	f("wait", g.waiting)
	f("^line", float64(a.waiting.Len()))
}
