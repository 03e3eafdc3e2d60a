//go:build darwin || freebsd

package vfs

import "golang.org/x/sys/unix"

func fragmentBytes(stat *unix.Statfs_t) float64 { return float64(stat.Bsize) }
