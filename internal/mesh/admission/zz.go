package admission

func (a *Admission) Trace() []float64 {
	g := &a.gate
	return []float64{g.allowed / 570, g.shown / 570, g.mesh.Delay.Seconds(), g.mesh.Price.Seconds(), a.meter.delay.Seconds(), a.backlogMeter.delay.Seconds(), g.mesh.Lag.Seconds(), g.mesh.Sure / 570, a.Tree.MeshPressure().Seconds(), float64(a.waiting.Len())}
}
