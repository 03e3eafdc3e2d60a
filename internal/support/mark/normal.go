//go:build !marks

package mark

// Shift is added to the seeds of simulations and test rigs.
const Shift int64 = 0

// On reports whether a mechanism is on. The name must be a literal, and have a row in bench/ablate.
func On(string) bool { return true }

// Off is the opposite of On.
func Off(string) bool { return false }

// Or returns with, or without if the mechanism is off. Both are evaluated.
func Or[T any](_ string, with, _ T) T { return with }
