package vfs

import "time"

// Times is when a file was last written, which a backup keeps, and when it last changed in any way, which none can.
// They are zero where the system does not say.
type Times struct{ Written, Changed time.Time }

// copied allows for an archive that keeps whole seconds, and for a rename after a sync.
func (t Times) copied() bool { return t.Changed.Sub(t.Written) > 2*time.Second }

// UnpackedBeside reports whether a file was put back from a backup after another was written where it is.
// That is true of no two files once the whole folder has been copied, or given to another owner.
func (t Times) UnpackedBeside(other Times) bool {
	return t.copied() && !other.copied() && !other.Changed.IsZero() && t.Changed.After(other.Changed)
}
