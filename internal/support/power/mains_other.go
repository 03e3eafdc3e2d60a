//go:build !windows

package power

func askSystem() Supply { return Supply{} }
