//go:build !linux

package vfs

func (osFolder) Grants(int64) bool { return false }
