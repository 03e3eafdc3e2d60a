package index

import "time"

// justHeard is how long a call that was heard live is too new for any news of it to have been missed.
const justHeard = 30 * time.Second

// checking reports whether a call seems free only because the node, or the index, has yet to take in what it missed.
func (v *View) checking(r *row) bool {
	fresh := !r.is(late) && r.arrived != 0 && v.now.time().Sub(r.arrived.time()).Abs() < justHeard
	return v.progress.To < v.status.CheckedAt && r.untaken(v.now) && !fresh
}
