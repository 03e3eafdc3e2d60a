//go:build !unix

package backup

import "os"

type owner struct{}

func ownerOf(string) *owner         { return nil }
func (*owner) take(*os.File) error  { return nil }
func (*owner) takeAll(string) error { return nil }
