//go:build !unix

package vfs

func (osFolder) Times(string) Times { return Times{} }
