package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEachMarkHasARowAndEachRowAMark(t *testing.T) {
	if err := match(filepath.Join("..", "..", protocol), mechanisms); err != nil {
		t.Error(err)
	}
}

const (
	toySource = `package toy

import "floodlight.example/floodlight/internal/support/mark"

func Twice(n int) int {
	if mark.On("statement") {
		n += mark.Or("expression", n*1, 0) * mark.Or("idle", 1, 1)
	}
	return n
}
`
	toyTest = "package toy\n\nimport \"testing\"\n\nfunc TestTwice(t *testing.T) {\n\tif Twice(2) != 4 {\n\t\tt.Fail()\n\t}\n}\n"
)

func TestCheckPassesOnlyIfEachTestNoticesItsMechanism(t *testing.T) {
	module, folder := t.TempDir(), filepath.Join(protocol, "toy")
	if err := os.CopyFS(filepath.Join(module, markPackage), os.DirFS(filepath.Join("..", "..", markPackage))); err != nil {
		t.Fatal(err)
	}
	t.Chdir(module)
	if err := os.MkdirAll(folder, 0o750); err != nil {
		t.Fatal(err)
	}
	for path, text := range map[string]string{"go.mod": "module floodlight.example/floodlight\n\ngo 1.24\n", folder + "/toy.go": toySource, folder + "/toy_test.go": toyTest} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct{ row, test, check, fault string }{
		{"expression", "toy TestTwice", "expression", ""},
		{"expression", "toy TestTwice", "statement", ""},
		{"expression", "toy TestTwice", "idle", "does not fail without it"},
		{"expression", "toy TestMissing", "expression", "does not pass with it"},
		{"renamed", "toy TestTwice", "statement", "renamed has no mark"},
		{"renamed", "toy TestTwice", "statement", "expression in " + filepath.Join(folder, "toy.go") + " has no row"},
	} {
		table := []mechanism{{"statement", "", "toy TestTwice"}, {"idle", "", "toy TestTwice"}, {c.row, "", c.test}}
		err := run(t.Context(), table, "", []string{c.check})
		if (err == nil) != (c.fault == "") || err != nil && !strings.Contains(err.Error(), c.fault) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
