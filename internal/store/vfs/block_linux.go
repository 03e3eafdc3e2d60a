package vfs

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// fragmentBytes is the unit of the counts. Bsize is only the best size for a transfer, which on virtiofs is 1 MiB.
func fragmentBytes(stat *unix.Statfs_t) float64 { return float64(cmp.Or(stat.Frsize, stat.Bsize)) }
