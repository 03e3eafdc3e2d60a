// Command list writes docs/known-issues.md from the files in journal/bugs/open. Run it at the repository's root.
package main

import (
	"fmt"
	"os"
)

func main() {
	bugs, err := readBugs(os.DirFS("."))
	if err == nil {
		err = os.WriteFile(listFile, []byte(render(bugs)), 0o644)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
