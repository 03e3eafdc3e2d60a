// Package seeded gives the property tests of a package that imports it the same cases on every run.
// The flag -rapid.seed picks others, and with 0 they are new each time.
package seeded

import (
	"flag"

	_ "pgregory.net/rapid" // defines the flag
)

func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}
