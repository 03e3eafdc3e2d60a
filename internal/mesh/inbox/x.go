package inbox
import "sync/atomic"
var XSyncs atomic.Int64
