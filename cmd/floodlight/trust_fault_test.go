package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/trust"
)

func TestStatusTellsOfADamagedTrustList(t *testing.T) {
	u := newUser(t)
	u.startNode("--data", "phone")
	u.run("trust", "add", countyKey, "County", "--data", "phone")
	for _, more := range []string{"oops\n", ""} {
		check(t, os.WriteFile(trust.Path(filepath.Join(u.home, "phone")), []byte(countyKey+" County\n"+more), 0o600))
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) { // the node answers without a list that is slow to read
			if said := u.run("status"); strings.Contains(said, "keys.txt: line 2") == (more != "") {
				break
			} else if time.Since(began) > patience {
				t.Fatalf("with %q in the list, status says %s", more, said)
			}
		}
	}
}
