// Package internal_test holds the layers that docs/engineer/architecture.md describes.
package internal_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "floodlight.example/floodlight"

// groups lists what each folder here may import of the module, beside itself. "." is the library.
var groups = map[string][]string{
	"support":  {},
	"mesh":     {"support/fifo", "support/mark", "/radio"},
	"gateway":  {"mesh/message"},
	"modem":    {"gateway"},
	"store":    {"support", "mesh"},
	"dispatch": {"support", "mesh", "gateway", "modem", "store", ".", "web/api/schema"},
	"web":      {"support", "mesh", "store", ".", "dispatch"},
	"lab":      {"support", "mesh", "gateway", "store", ".", "dispatch", "web", "/radio", "/client"},
}

// parts own the node's state. They know each other only through interfaces.
var parts = []string{"broadcast", "flow", "admission", "custody", "catchup"}

// meshLayers has the lowest first. A package may import only those of the layers before its own.
var meshLayers = [][]string{
	{"message", "link", "reason", "scale"},
	{"keyset", "idset", "compact", "credit"},
	{"retention"},
	{"wire", "inbox"},
	{"medium"},
	{"tree", "sendqueue", "gossip", "reconcile"},
	{"membership"},
	{"part"},
	{"link/liveness", "presence", "holdings"},
	{"pipe"},
	parts,
	{"node"},
}

// outside is the standard packages that reach files, sockets or other processes.
var outside = []string{"os", "net", "syscall", "log", "io/fs", "io/ioutil", "path/filepath", "golang.org/x/sys"}

func under(name string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(f string) bool { return name == f || strings.HasPrefix(name, f+"/") })
}

// eachImport visits those of all but test files, for any system. One from this folder is relative to
// it, the library is ".", and the rest of the module starts with a slash.
func eachImport(t *testing.T, visit func(file, imported string, ours bool)) {
	err := fs.WalkDir(os.DirFS("."), ".", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") || strings.Contains(file, "testdata/") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range parsed.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			visit(file, path.Clean(strings.TrimPrefix(imported, "/internal/")), ours)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachGroupImportsOnlyThoseBelowIt(t *testing.T) {
	eachImport(t, func(file, imported string, ours bool) {
		group, _, _ := strings.Cut(file, "/")
		if ours && !under(imported, group) && !under(imported, groups[group]...) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}

func TestMeshDoesNoInputOrOutput(t *testing.T) {
	eachImport(t, func(file, imported string, _ bool) {
		if under(file, "mesh", "gateway") && (under(imported, outside...) || strings.HasPrefix(imported, "/radio/")) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}

func TestMeshPackagesImportOnlyLowerLayers(t *testing.T) {
	layer := func(folder string) int {
		at := slices.IndexFunc(meshLayers, func(names []string) bool {
			return slices.Contains(names, strings.TrimPrefix(folder, "mesh/"))
		})
		if at < 0 {
			t.Fatalf("%s is in no layer", folder)
		}
		return at
	}
	eachImport(t, func(file, imported string, ours bool) {
		if ours && under(file, "mesh") && under(imported, "mesh") && layer(imported) >= layer(path.Dir(file)) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}
