package sendqueue

// Trace is the longest queues of old and fresh messages on trunk links and on the others.
func (q *Queue) Trace() (v [5]float64) {
	for _, s := range q.order {
		o := &q.outlets[s]
		v[4] = max(v[4], float64(o.beyond))
		if o.backlog == nil {
			continue
		}
		i := 0
		if o.beyond >= 40 {
			i = 2
		}
		v[i], v[i+1] = max(v[i], float64(o.backlog.spreading())/500), max(v[i+1], float64(o.backlog.fresh())/500)
	}
	return v
}
