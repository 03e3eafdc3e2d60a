package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// pair writes a scenario of two phones in range, one of which sends an SOS.
func (u *user) pair(name, settings string) {
	u.t.Helper()
	check(u.t, os.Mkdir(filepath.Join(u.home, name), 0o700))
	for file, text := range map[string]string{
		"scenario.toml": "duration_s = 70\n" + settings,
		"phones.csv":    "phone,x_m,y_m,cap,role\n0,0,0,4,resident\n1,50,0,4,crew\n",
		"sends.csv":     "t_s,phone,kind,bytes\n5,0,sos,100\n",
	} {
		check(u.t, os.WriteFile(filepath.Join(u.home, name, file), []byte(text), 0o600))
	}
}

func TestSimWritesARecordAndExitsByTheVerdict(t *testing.T) {
	u := newUser(t)
	u.pair("easy", "")
	u.run("sim", "easy", "--out", "run", "--seed", "7", "--watch", "2", "--cpuprofile", "cpu")
	report, err := os.ReadFile(filepath.Join(u.home, "run", "report.json"))
	check(t, err)
	for _, want := range []string{`"seed":7`, `"watch":2`, `"hand_overs":2`, `"diagnostics"`} {
		if !strings.Contains(strings.Join(strings.Fields(string(report)), ""), want) {
			t.Errorf("report.json lacks %s:\n%s", want, report)
		}
	}
	u.pair("slow", "[radio]\ndial_s = [100.0, 100.0]\n")
	if stdout, _ := u.exits(exitFailed, "sim", "slow", "--out", "run"); !strings.Contains(stdout, "BROKEN") {
		t.Errorf("a message that never arrived gave the verdict:\n%s", stdout)
	}
	u.fails(exitUsage, "pigeon", "sim", "easy", "--out", "run", "--protocol", "pigeon")
	u.fails(exitUsage, "--watch must", "sim", "easy", "--out", "run", "--watch", "0")
	u.fails(exitFailed, "nowhere", "sim", "nowhere", "--out", "run")
}
