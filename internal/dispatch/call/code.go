package call

import (
	"encoding/base32"
	"encoding/binary"
	"strings"

	"floodlight.example/floodlight"
)

const (
	// codeLetters is Crockford's base 32, which has no two characters that look alike.
	codeLetters             = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	groupLetters            = 3
	leastGroups, mostGroups = 2, 9 // which is the whole id
)

// Code is the start of a call's id, in a form to say over a radio, such as K7M-2QX.
type Code struct{ letters string }

// CodeOf is a call's shortest.
func CodeOf(id floodlight.ID) Code { return codeIn(id, leastGroups) }

func codeIn(id floodlight.ID, groups int) Code {
	return Code{codeEncoding.EncodeToString(append(id[:], 0))[:groups*groupLetters]}
}

// Begins reports whether an id begins with the code.
func (c Code) Begins(id floodlight.ID) bool { return c == codeIn(id, len(c.letters)/groupLetters) }

// Unlike lengthens a call's code until another's id does not begin with it.
func (c Code) Unlike(id, other floodlight.ID) Code {
	for id != other && c.Begins(other) {
		c = codeIn(id, len(c.letters)/groupLetters+1)
	}
	return c
}

// Tags gives the least and the greatest Tag of the ids that begin with the code.
func (c Code) Tags() (least, most uint64) { return c.tagWith("0"), c.tagWith("Z") }

func (c Code) tagWith(filling string) uint64 {
	const letters = 16 // which make whole bytes
	start, _ := codeEncoding.DecodeString((c.letters + strings.Repeat(filling, letters))[:letters])
	return binary.BigEndian.Uint64(start)
}

func (c Code) String() string {
	var groups []string
	for rest := c.letters; rest != ""; rest = rest[groupLetters:] {
		groups = append(groups, rest[:groupLetters])
	}
	return strings.Join(groups, "-")
}

var (
	codeEncoding = base32.NewEncoding(codeLetters)
	heardAs      = strings.NewReplacer("-", "", " ", "", "O", "0", "I", "1", "L", "1")
)

// ParseCode reads one as somebody may have written it down.
func ParseCode(text string) (c Code, ok bool) {
	letters := heardAs.Replace(strings.ToUpper(text))
	if groups := len(letters) / groupLetters; strings.Trim(letters, codeLetters) != "" ||
		len(letters)%groupLetters != 0 || groups < leastGroups || groups > mostGroups {
		return Code{}, false
	}
	return Code{letters}, true
}
