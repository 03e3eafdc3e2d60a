//go:build marks

package mark

import (
	"cmp"
	"os"
	"slices"
	"strconv"
	"strings"
)

// known lists all marks, with commas between them. bench/ablate sets it, so that a misspelt name is refused.
var known string

var off = func() []string {
	names := strings.FieldsFunc(os.Getenv("ABLATE"), func(r rune) bool { return r == ',' })
	for _, name := range names {
		if known != "" && !slices.Contains(strings.Split(known, ","), name) {
			panic("no mechanism is named " + name)
		}
	}
	return names
}()

// Shift is added to the seeds of simulations and test rigs. Its step keeps it clear of the seeds that tests count through.
var Shift = func() int64 {
	n, err := strconv.ParseInt(cmp.Or(os.Getenv("SHIFT"), "0"), 10, 32)
	if err != nil {
		panic("SHIFT: " + err.Error())
	}
	return n << 32
}()

// On reports whether a mechanism is on.
func On(name string) bool { return !Off(name) }

// Off is the opposite of On.
func Off(name string) bool { return slices.Contains(off, name) }

// Or returns with, or without if the mechanism is off.
func Or[T any](name string, with, without T) T {
	if Off(name) {
		return without
	}
	return with
}
