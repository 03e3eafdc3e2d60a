package node

func (n *Node) Trace() []float64 {
	b := &n.base
	q := b.Queue.Trace()
	v := append(append(n.broadcast.ZZ[:5:5], q[:]...), n.admission.Trace()...)
	par, ln := -1.0, 0.0
	if s := b.Tree.Parent(); b.Up().Has(s) {
		ln = b.Tree.Length(s)
		par = b.Medium.Jam(s).Seconds()
	}
	return append(v, b.Medium.Wait().Seconds()*1000, b.Medium.Spacing().Seconds(), b.Medium.Crowding(), float64(b.Counters.Duplicates), float64(b.Counters.Pulled), float64(b.Tree.Depth()), float64(b.Tree.Phones()), par, ln, float64(b.Views.Dials()))
}
