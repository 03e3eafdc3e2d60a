package main

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
)

// limitsFile names the tests of what no fix can mend.
const limitsFile = "journal/limits.md"

var (
	repo        = os.DirFS("../../../..")
	testName    = regexp.MustCompile(`\bTest[A-Z]\w+`)
	declaration = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

func read(t *testing.T, file string) string {
	t.Helper()
	text, err := fs.ReadFile(repo, file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func openBugs(t *testing.T) []bug {
	t.Helper()
	bugs, err := readBugs(repo)
	if err != nil {
		t.Fatal(err)
	}
	return bugs
}

// declaredTests gives the file of each test, whatever its build tags.
func declaredTests(t *testing.T) map[string]string {
	t.Helper()
	tests := map[string]string{}
	err := fs.WalkDir(repo, ".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && file != "." && (entry.Name() == "node_modules" || entry.Name()[0] == '.'):
			return fs.SkipDir
		case strings.HasSuffix(file, "_test.go"):
			for _, match := range declaration.FindAllStringSubmatch(read(t, file), -1) {
				tests[match[1]] = file
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return tests
}

func TestTheListIsUpToDate(t *testing.T) {
	if read(t, listFile) != render(openBugs(t)) {
		t.Errorf("%s is stale: go run ./internal/support/knownbug/list", listFile)
	}
}

func TestBugsAndTheirTestsMatch(t *testing.T) {
	declared, named := declaredTests(t), map[string]bool{}
	for _, b := range append(openBugs(t), bug{file: limitsFile, tests: read(t, limitsFile)}) {
		for _, name := range testName.FindAllString(b.tests, -1) {
			named[name] = true
			if declared[name] == "" {
				t.Errorf("%s names %s, which does not exist", b.file, name)
			}
		}
	}
	for name, file := range declared {
		if strings.HasPrefix(name, "TestKnownBug") && !named[name] {
			t.Errorf("%s in %s is under **Tests.** in no file of %s", name, file, bugFolder)
		}
	}
}

func TestTheReadmeNamesOnlyOpenBugs(t *testing.T) {
	for _, file := range regexp.MustCompile(bugFolder+`/[\w-]+\.md`).FindAllString(read(t, "README.md"), -1) {
		if _, err := fs.Stat(repo, file); err != nil {
			t.Errorf("README.md names a bug that is not open: %v", err)
		}
	}
}

func withBug(text string) fs.FS {
	return fstest.MapFS{bugFolder + "/slow.md": {Data: []byte(text)}}
}

func TestABugIsListedUnderItsKindWithLinksThatWork(t *testing.T) {
	bugs, err := readBugs(withBug("# Slow\n\n**Status.** Open: late\n\n" +
		"**For users.** It is [slow](../../design/a.md#b).\n[Open ports](../../../docs/lan.md).\n\n**Tests.** None.\n"))
	if err != nil {
		t.Fatal(err)
	}
	const want = "messages\n\n- It is [slow](../journal/design/a.md#b). [Open ports](lan.md). ([more](../journal/bugs/open/slow.md))\n\n## Abuse"
	if list := render(bugs); !strings.Contains(list, want) {
		t.Errorf("the list lacks %q:\n%s", want, list)
	}
}

func TestABugThatCannotBeListedIsRefused(t *testing.T) {
	for _, text := range []string{
		"**For users.** Slow.\n\n**Tests.** None.",
		"**Status.** Open: odd\n\n**For users.** Slow.\n\n**Tests.** None.",
		"**Status.** Open: late\n\n**Tests.** None.",
		"**Status.** Open: late\n\n**For users.** Slow.",
	} {
		if _, err := readBugs(withBug(text)); err == nil {
			t.Errorf("%q passed", text)
		}
	}
}
