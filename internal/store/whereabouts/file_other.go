//go:build !unix && !windows

package whereabouts

func fileID(string) string { return "" }
