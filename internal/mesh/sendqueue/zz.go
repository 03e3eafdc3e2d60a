package sendqueue

// Trace is the longest queues of old and fresh messages on trunk links and on the others.
func (q *Queue) Trace() (v [5]float64) {
	for _, s := range q.order {
		o := &q.outlets[s]
		v[4] = max(v[4], float64(o.beyond))
		if o.backlog == nil {
			continue
		}
if o.backlog.spreading()+2*o.backlog.fresh() > 300000 && o.beyond >= 25 {
println("JAM bey", o.beyond, "old", o.backlog.spreading()/500, "fresh", o.backlog.fresh()/500, "oldRate", int(o.oldRate/1000), "credit", int(o.credit/1000), "rate", int(q.rate/1000), "win", o.window.size/1000, "unacked", o.window.unacked/1000, "inRadio", o.inRadio/1000, "outOld", int(o.old.rate/1000), "outFresh", int(o.fresh.rate/1000), "price", q.medium.Spacing().Milliseconds(), "hur", o.hurried)
}
		i := 0
		if o.beyond >= 40 {
			i = 2
		}
		v[i], v[i+1] = max(v[i], float64(o.backlog.spreading())/500), max(v[i+1], float64(o.backlog.fresh())/500)
	}
	return v
}
