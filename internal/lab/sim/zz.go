package sim
import ("time";"floodlight.example/floodlight/internal/mesh/node")
func dbgHook(n Node, p *phone) { if x,ok:=n.(*node.Node);ok { x.Dbg.Phone=int(p.number); x.Dbg.Clock=func() time.Duration{return p.now} } }
