// Command build makes the Android app's APK. Run it at the top of the repository, on Debian 12 for amd64:
//
//	go run ./android/build -keystore county.p12 -trust county.txt -id org.example.floodlight
//
// docs/county/android.md lists what it needs.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

const passwordVariable = "FLOODLIGHT_KEYSTORE_PASSWORD"

type options struct{ out, keystore, trust, id string }

func main() {
	var o options
	flag.StringVar(&o.out, "out", "dist/floodlight.apk", "the `file` to write")
	flag.StringVar(&o.keystore, "keystore", "", "the `file` of the signing key, whose password is in $"+passwordVariable+" (default a key that is thrown away)")
	flag.StringVar(&o.trust, "trust", "", "a `file` of the keys whose notices are official, as 'floodlight trust add --file' takes")
	flag.StringVar(&o.id, "id", "", "the app's package `name` (default example.floodlight)")
	if flag.Parse(); flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := build(o); err != nil {
		fmt.Fprintln(os.Stderr, "android/build:", err)
		os.Exit(1)
	}
	fmt.Println("wrote", o.out)
	if o.keystore == "" {
		fmt.Println("Its key has been thrown away, so it can never be upgraded. Give it only to testers.")
	}
	if o.trust == "" {
		fmt.Println("It trusts no keys, so it shows no notice as official.")
	}
}

// script runs programs in turn, and none after the first that fails.
type script struct {
	dir string
	env []string
	err error
}

func (s *script) run(program string, args ...string) (output string) {
	if s.err != nil {
		return ""
	}
	var complaints bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stderr = s.dir, &complaints
	cmd.Env = append(cmd.Environ(), s.env...)
	out, err := cmd.Output()
	if err != nil {
		s.err = fmt.Errorf("%s: %w\n%s%s", program, err, out, &complaints)
	}
	return strings.TrimSpace(string(out))
}

func (s *script) do(step func() error) {
	if s.err == nil {
		s.err = step()
	}
}
