package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// apiFile lists every class and member of Android 10, Java's own included. Debian has no android.jar of that
// age, so the list is turned into sources that do nothing. The compiler reads those, and never compiles them.
const apiFile = "api/current.txt"

// runtimeRetention is the one annotation that the stubs keep. Without it, Android would not see the app's @JavascriptInterface.
const runtimeRetention = "@java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME) "

var (
	annotation = regexp.MustCompile(`@[\w.]*[A-Z][\w.]*(\((?:[^()"]|"[^"]*"|\([^()]*\))*\))? ?`)
	classHead  = regexp.MustCompile(`^(.*?(?:class|interface|enum) )(?:([\w.]+)\.)?(\w+)(.*) \{$`)
	withBody   = regexp.MustCompile(` (default|static) `)
	outerName  = regexp.MustCompile(`[\w.]+\.(\w+)$`)
)

// class is one declaration.
type class struct {
	head               string
	constants, members []string
	nested             []*class
}

// newClass adds a constructor that nothing real could call, so that the others have a way to their superclass's.
func newClass(kind, name, afterName string) *class {
	c := &class{head: kind + name + withCommas(afterName)}
	if name == "Object" {
		c.members = []string{"protected Object(Void[][] none) { }"}
	} else if strings.HasSuffix(kind, "class ") {
		c.members = []string{"protected " + name + "(Void[][] none) { super(none); }"}
	}
	return c
}

func (c *class) String() string {
	var out strings.Builder
	fmt.Fprintf(&out, "%s {\n%s;\n%s\n", c.head, strings.Join(c.constants, ", "), strings.Join(c.members, "\n"))
	for _, inner := range c.nested {
		out.WriteString(inner.String())
	}
	return out.String() + "}\n"
}

// splitOutside cuts at each separator that is not between angle brackets.
func splitOutside(text string, separator rune) []string {
	var parts []string
	depth, from := 0, 0
	for i, r := range text {
		switch {
		case r == '<':
			depth++
		case r == '>':
			depth--
		case r == separator && depth == 0:
			parts, from = append(parts, text[from:i]), i+1
		}
	}
	return append(parts, text[from:])
}

// withCommas puts them between a class's supertypes.
func withCommas(afterName string) string {
	words := splitOutside(afterName, ' ')
	keyword := func(word string) bool { return word == "extends" || word == "implements" }
	for i := 1; i+1 < len(words); i++ {
		if !keyword(words[i]) && !keyword(words[i+1]) {
			words[i] += ","
		}
	}
	return strings.Join(words, " ")
}

// method names the parameters, and drops the outer class from a constructor's name and the default from an annotation's.
func (c *class) method(kind, signature string) string {
	head, rest, _ := strings.Cut(signature, "(")
	list, tail, _ := strings.Cut(rest, ")")
	switch tail = strings.TrimSuffix(tail, ";"); {
	case head == "protected Enum": // the compiler would add arguments to a call of this
		tail += " { }"
	case kind == "ctor":
		head, tail = outerName.ReplaceAllString(head, "$1"), tail+" { this((Void[][]) null); }"
	case strings.HasPrefix(tail, " default"):
		tail = ";"
	case strings.Contains(head, " abstract "), strings.Contains(c.head, "interface ") && !withBody.MatchString(head):
		tail += ";"
	default:
		tail += " { throw null; }"
	}
	parameters := splitOutside(list, ',')
	for i := 0; list != "" && i < len(parameters); i++ {
		parameters[i] += fmt.Sprint(" p", i)
	}
	return head + "(" + strings.Join(parameters, ",") + ")" + tail
}

// stubs returns the text of each source file by its path.
func stubs(api string) map[string]string {
	type name struct{ pkg, class string }
	classes, pkg := map[name]*class{}, ""
	var c *class
	for line := range strings.Lines(api) {
		line, value, constant := strings.Cut(strings.TrimSpace(line), " = ")
		retained := strings.Contains(line, runtimeRetention)
		if line = annotation.ReplaceAllString(line, ""); constant {
			value, _, _ = strings.Cut(value, " // ")
			line += " = " + value
		}
		switch kind, rest, _ := strings.Cut(line, " "); kind {
		case "package":
			pkg = strings.TrimSuffix(rest, " {")
		case "field":
			if !constant && strings.Contains(c.head, "interface ") {
				rest = strings.TrimSuffix(rest, ";") + " = null;"
			} else if !constant {
				rest = strings.Replace(rest, " final ", " ", 1)
			}
			c.members = append(c.members, rest)
		case "ctor", "method":
			c.members = append(c.members, c.method(kind, rest))
		case "enum_constant":
			c.constants = append(c.constants, rest[strings.LastIndex(rest, " ")+1:len(rest)-1])
		case "public", "protected":
			m := classHead.FindStringSubmatch(line)
			if c = newClass(m[1], m[3], m[4]); retained {
				c.head = runtimeRetention + c.head
			}
			classes[name{pkg, strings.TrimPrefix(m[2]+"."+m[3], ".")}] = c
			if outer := classes[name{pkg, m[2]}]; outer != nil {
				outer.nested = append(outer.nested, c)
			}
		}
	}
	files := map[string]string{}
	for n, c := range classes {
		if !strings.Contains(n.class, ".") {
			files[strings.ReplaceAll(n.pkg, ".", "/")+"/"+n.class+".java"] = fmt.Sprintf("package %s;\n@SuppressWarnings({\"serial\", \"rawtypes\"}) %s", n.pkg, c)
		}
	}
	return files
}

func writeStubs(tools, dir string) error {
	api, err := os.ReadFile(filepath.Join(tools, apiFile))
	if err != nil {
		return err
	}
	for name, text := range stubs(string(api)) {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o644)); err != nil {
			return err
		}
	}
	return nil
}
