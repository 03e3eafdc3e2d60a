//go:build !unix

package vfs

import "math"

func mostFiles() int { return math.MaxInt32 }
