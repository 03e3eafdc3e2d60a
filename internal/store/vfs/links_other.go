//go:build !unix

package vfs

import "io/fs"

func links(fs.FileInfo) int { return 1 }

// Device tells apart the disks that files are on. Where the system does not say, all have the same.
func Device(fs.FileInfo) uint64 { return 0 }
