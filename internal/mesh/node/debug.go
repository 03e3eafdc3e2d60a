package node

func b2f(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// Debug tells the node's state.
func (n *Node) Debug(f func(string, float64)) {
	n.admission.Debug(f)
	b := &n.base
	f("^use", b.Medium.Use())
	f("R", b.Queue.Rate()/1e3)
	f("^crowd", b.Medium.Crowding())
	f("~thr", b2f(n.broadcast.Thrifty()))
	f("~pull", b2f(n.flow.Pulling()))
	f("~per", float64(n.period))
	f("^miss", float64(b.Puller.Missing()))
	f("~up", float64(b.Up().Len()))
	f("~eag", float64(n.broadcast.Eager().Len()))
	f("~got", float64(b.Counters.Received))
	f("~dup", float64(b.Counters.Duplicates))
}
