package shelter

import (
	"io"
	"os"
	"path/filepath"
	"runtime"

	"floodlight.example/floodlight/internal/support/textfile"
	"floodlight.example/floodlight/internal/web/api"
)

// holdEmptied opens a token's empty file before another takes its name, since someone may have yet to type into it.
// Windows replaces no file that is open, so there it is safe already.
func (s *Shelter) holdEmptied(role api.Role) {
	if runtime.GOOS == "windows" {
		return
	}
	if file, err := os.Open(filepath.Join(s.Dir, "https", tokenFile(role))); err == nil {
		s.emptied[role] = file
	}
}

func (s *Shelter) dropEmptied(role api.Role) {
	if file := s.emptied[role]; file != nil {
		_ = file.Close() // it was only read
		delete(s.emptied, role)
	}
}

// takeTyped saves and returns the token that has since been written to such a file, if any.
func (s *Shelter) takeTyped(role api.Role) string {
	file := s.emptied[role]
	if file == nil {
		return ""
	}
	text, _ := textfile.Read(io.NewSectionReader(file, 0, maxFileBytes), maxFileBytes)
	token, err := parseToken(text)
	if err != nil || writeText(file.Name(), token) != nil {
		return "" // until the next look
	}
	s.dropEmptied(role)
	return token
}
