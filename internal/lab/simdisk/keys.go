package simdisk

import "bytes"

// SignsAs implements inbox.Store. A simulated phone never changes its key.
func (d *Disk) SignsAs(origin []byte) bool { return bytes.HasPrefix(d.origin, origin) }
