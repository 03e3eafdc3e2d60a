//go:build !windows

package power

func askSystem() supply { return supply{} }
