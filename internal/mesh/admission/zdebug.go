package admission

import "fmt"

func (a *Admission) Debug() string {
	if a.waiting.Len() == 0 {
		return ""
	}
	g := &a.gate
	return fmt.Sprintf(" WAIT %.0f n=%d rate=%.0f allowed=%.0f status=%.0f sos=%.0f sure=%.0f most=%.0f heard=%.0f un=%.0f delay=%.1f cnt=%.0f", (a.Now-a.oldest().At).Seconds(), a.waiting.Len(), g.rate, g.allowed, g.status, g.sos, g.mesh.Sure, g.mesh.Most, g.mesh.Heard, g.mesh.Unheard, g.mesh.Delay.Seconds(), g.origins.count())
}
