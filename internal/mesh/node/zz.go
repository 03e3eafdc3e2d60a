package node
import ("fmt";"os";"time";"sync";"floodlight.example/floodlight/internal/mesh/reason";"floodlight.example/floodlight/internal/mesh/tree")
var dbgF *os.File
var dbgMu sync.Mutex
func init(){ if p:=os.Getenv("TRACE");p!="" {dbgF,_=os.Create(p); fmt.Fprintln(dbgF,"t,phone,delay,meter,late,press,status,sos,shown,allowed,rate,count,starting,waiting,sure,heard,unheard,lag,line,spacing,wait,crowding,told,wide,depth,hops,eager,links,queued,missing,recv,dups,pulled,dials,root,orphan,jam,plen,price,psos,punfed,peager,pnew,psearch,dsc,dfill,djoin,dstarved,droot,radio")} }
type Dbg struct{ Phone int; Clock func() time.Duration; at time.Duration }
func b2(b bool) int { if b {return 1};return 0}
func (n *Node) dbg() { if dbgF==nil||n.Dbg.Clock==nil {return}
 t:=n.Dbg.Clock(); if t/(2*time.Second)==n.Dbg.at {return}; n.Dbg.at=t/(2*time.Second)
 b:=&n.base; q:=0; var jam time.Duration; for s:=range b.Up().All(){q=max(q,b.Queue.Queued(s)); jam=max(jam,b.Medium.Jam(s))}
 pl:=b.Tree.Place(b.Now); plen:=0.0; if b.Up().Has(b.Tree.Parent()) {plen=b.Tree.Length(b.Tree.Parent())}
 s:=fmt.Sprintf("%d,%d,%s,%.3f,%.4f,%.2f,%.2f,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%.3f,%.2f,%.2f,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%.0f\n",int(n.Dbg.at)*2,n.Dbg.Phone,n.admission.Dbg(),b.Medium.Spacing().Seconds(),b.Medium.Wait().Seconds(),b.Medium.Crowding(),b.Tree.MeshCrowding(),b2(b.Tree.Wide()),b.Tree.Depth(),pl.Beacon.Distance/tree.Hop,n.broadcast.Eager().Len(),b.Up().Len(),q,b.Puller.Missing(),b.Counters.Received,b.Counters.Duplicates,b.Counters.Pulled,b.Views.Dials(),pl.Beacon.Root%1000,b2(pl.Orphan),jam.Seconds(),plen,b.Tree.MeshPrice().Seconds(),b.Counters.D[0],b.Counters.D[1],b.Counters.D[2],b.Counters.D[3],b.Counters.D[4],b.Counters.Reasons[reason.DialShortCut],b.Counters.Reasons[reason.DialFill],b.Counters.Reasons[reason.DialJoin],b.Counters.Reasons[reason.DialStarved],b.Counters.Reasons[reason.DialRoot],b.Queue.Rate())
 dbgMu.Lock(); dbgF.WriteString(s); dbgMu.Unlock() }
