package verdict

import "floodlight.example/floodlight/test/record"

// folder is what a node must say of its data folder, whichever process runs on it.
type folder struct {
	identity, addr string // empty until a status has shown them
	mayBeDamaged   bool
	kinship
}

func (n *node) changeFolder(op record.Op) {
	switch op {
	case record.Backup:
		n.copied = n.folder
		n.copied.mayBeDamaged = n.folder.mayBeDamaged || n.running // a copy of a file that is being written may have holes
	case record.Restore:
		n.folder = n.copied
	case record.Wipe:
		n.folder = folder{}
	default:
		n.folder.mayBeDamaged = true
	}
}

func (j *judge) checkFolder(s record.State, n *node) {
	f := &n.folder
	if f.identity == "" {
		j.hold(Identity, !j.identities[s.Identity], "a new folder has the identity %s, which is not new", s.Identity)
		f.identity, f.addr, j.identities[s.Identity] = s.Identity, s.Addr, true
	}
	j.checkCopy(s, n)
	j.hold(Identity, s.Identity == f.identity && s.Addr == f.addr, "it was %s at %s, and is %s at %s", f.identity, f.addr, s.Identity, s.Addr)
	j.hold(Candid, s.Damaged == 0 || f.mayBeDamaged, "it reports damage to a folder that was left alone")
	j.hold(Candid, !s.DiskFull && !s.DiskRefusing || n.quota > 0, "it reports a full disk, and has no quota")
	j.hold(Candid, s.GivenUp == 0 || n.bounded, "it has given up messages, and has had no quota")
	j.checkSize(s.DiskBytes, n)
	if n.fullAt != 0 && j.event.Began > n.fullAt {
		j.hold(Candid, s.DiskFull && s.DiskRefusing, "it has refused a send for want of room, and does not say so")
	}
}

func (j *judge) checkSize(bytes int, n *node) {
	if bytes > 0 && n.quota > 0 {
		j.hold(Bounded, bytes <= n.quota, "the folder holds %d bytes, with a limit of %d", bytes, n.quota)
	}
}
