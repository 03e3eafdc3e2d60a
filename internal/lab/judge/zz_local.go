package judge

import "time"

// Slowest: the greatest (handed - first owed + 30 s).
func (r *Result) Slowest() (worst time.Duration, phone, send int, owedAt time.Duration) {
	c := r.court
	g := newGraph(c.World)
	seen := make([]bitset, len(c.phones))
	for i := range seen { seen[i] = newBitset(len(c.messages)) }
	for now := Steady; now <= c.end; now += time.Second {
		h := &hearing{window: c.steadyOver(g, now-Steady, now), due: len(c.savedBy(now - Deadline))}
		c.findOwed(h)
		for i := range c.phones {
			p := &c.phones[i]
			comp := h.component[p.number]
			if comp == absent || h.owed[comp] == nil { continue }
			app := p.lifeAt(now)
			for w, word := range h.owed[comp] {
				fresh := word &^ seen[i][w]
				seen[i][w] |= word
				for b := 0; fresh != 0; b, fresh = b+1, fresh>>1 {
					if fresh&1 == 0 { continue }
					m := &c.messages[w*64+b]
					if p.excused(app, m, now) { continue }
					got := app.handed(m.column)
					if got > c.end { got = max(c.end, now+5*time.Second) }
					if l := got - now + Deadline; l > worst { worst, phone, send, owedAt = l, p.number, m.row, now }
				}
			}
		}
	}
	return
}
