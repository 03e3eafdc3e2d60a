//go:build unix

package vfs

import (
	"io/fs"
	"syscall"
)

func links(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Nlink) }

// Device tells apart the disks that files are on. Where the system does not say, all have the same.
func Device(info fs.FileInfo) uint64 { return uint64(info.Sys().(*syscall.Stat_t).Dev) } //nolint:unconvert // its type differs by system
