package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// marksIn returns the name in each call of package mark under a folder, with its file.
func marksIn(folder string) (map[string]string, error) {
	marks := map[string]string{}
	return marks, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if call, ok := node.(*ast.CallExpr); ok && slices.Contains([]string{"mark.On", "mark.Off", "mark.Or"}, types.ExprString(call.Fun)) {
				marks[strings.Trim(types.ExprString(call.Args[0]), `"`)] = path
			}
		}
		return nil
	})
}

// match wants a mark for each row, and a row for each mark.
func match(folder string, table []mechanism) error {
	marks, err := marksIn(folder)
	faults := []error{err}
	for _, m := range table {
		if marks[m.name] == "" {
			faults = append(faults, fmt.Errorf("%s has no mark in %s, or has two rows", m.name, folder))
		}
		delete(marks, m.name)
	}
	for _, name := range slices.Sorted(maps.Keys(marks)) {
		faults = append(faults, fmt.Errorf("the mark %s in %s has no row in bench/ablate", name, marks[name]))
	}
	return errors.Join(faults...)
}
