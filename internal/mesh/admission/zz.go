package admission
import "fmt"
func (a *Admission) Dbg() string { g:=&a.gate
return fmt.Sprintf("%.2f,%.2f,%.2f,%.2f,%.0f,%.0f,%.0f,%.0f,%.1f,%.0f,%.0f,%.0f,%.0f,%.0f,%.0f,%.2f,%d", g.mesh.Delay.Seconds(), a.meter.delay.Seconds(), a.meter.late.Seconds(), a.Tree.MeshPressure().Seconds(), g.status,g.sos,g.shown,g.allowed,g.rate,g.origins.count(),g.starting,g.waiting,g.mesh.Sure,g.mesh.Heard,g.mesh.Unheard,g.mesh.Lag.Seconds(),a.waiting.Len()) }
