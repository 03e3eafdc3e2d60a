package main

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	bugFolder = "journal/bugs/open"
	listFile  = "docs/known-issues.md"
)

const preface = `<!-- Made from journal/bugs/open by "go run ./internal/support/knownbug/list". Edit those files. -->

# Known issues

These are all the open bugs. [The README](../README.md#known-issues) has the ten that matter most, and [limits that no fix can lift](limits.md) are listed apart.
A *full* node is one that has reached its limit on disk space. [The glossary](glossary.md) has the other terms.
`

// A section of the list holds the bugs whose status is "Open: " and its kind.
type section struct{ kind, heading string }

var sections = []section{
	{"lost", "Lost or repeated data, and an SOS kept out"},
	{"wrong", "Wrong answers"},
	{"missing", "Messages that may never arrive"},
	{"late", "Late or refused messages"},
	{"abuse", "Abuse and crowds"},
	{"pages", "The pages and the app"},
	{"disk", "Rare faults of disks and copies"},
	{"speed", "Missed aims for speed and room"},
}

type bug struct {
	file     string
	kind     string
	forUsers string
	tests    string
}

func readBugs(repo fs.FS) ([]bug, error) {
	files, err := fs.ReadDir(repo, bugFolder)
	if err != nil {
		return nil, err
	}
	var bugs []bug
	for _, f := range files {
		file := path.Join(bugFolder, f.Name())
		text, err := fs.ReadFile(repo, file)
		if err != nil {
			return nil, err
		}
		b := bug{file: file, forUsers: field(text, "For users"), tests: field(text, "Tests")}
		if b.forUsers == "" || b.tests == "" {
			return nil, fmt.Errorf("%s needs a paragraph that starts with **For users.**, and one with **Tests.**", file)
		}
		status := field(text, "Status")
		at := slices.IndexFunc(sections, func(s section) bool { return status == "Open: "+s.kind })
		if at < 0 {
			return nil, fmt.Errorf(`%s: **Status.** is %q, and must be "Open: " and a kind from %v`, file, status, sections)
		}
		b.kind = sections[at].kind
		bugs = append(bugs, b)
	}
	return bugs, nil
}

// field returns, as one line, the paragraph that starts with a name in bold.
func field(text []byte, name string) string {
	for paragraph := range strings.SplitSeq(string(text), "\n\n") {
		if value, ok := strings.CutPrefix(paragraph, "**"+name+".**"); ok {
			return strings.Join(strings.Fields(value), " ")
		}
	}
	return ""
}

func render(bugs []bug) string {
	var list strings.Builder
	list.WriteString(preface)
	for _, s := range sections {
		fmt.Fprintf(&list, "\n## %s\n\n", s.heading)
		for _, b := range bugs {
			if b.kind == s.kind {
				fmt.Fprintf(&list, "- %s ([more](../%s))\n", relink(b.forUsers), b.file)
			}
		}
	}
	return list.String()
}

var relativeLink = regexp.MustCompile(`\]\([^):]+\)`)

// relink makes the links of a bug's file work from the list.
func relink(line string) string {
	return relativeLink.ReplaceAllStringFunc(line, func(link string) string {
		target := path.Join("..", bugFolder, link[len("]("):len(link)-len(")")])
		return "](" + strings.TrimPrefix(target, "../docs/") + ")"
	})
}
