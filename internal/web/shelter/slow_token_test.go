package shelter

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
	"floodlight.example/floodlight/internal/web/api"
)

func TestKnownBugATokenThatIsTypedSlowlyIntoItsFileIsLost(t *testing.T) {
	const chosen = "chosen-by-the-county"
	dir := t.TempDir()
	s, _ := open(dir)
	file := must(os.Create(filepath.Join(dir, "https", "desk.token")))
	s.readTokens()
	s.readTokens()
	must(file.WriteString(chosen))
	must(0, file.Close())
	var symptom error
	if s.readTokens(); s.Tokens()[api.Desk] != chosen {
		symptom = errors.New("a random token has taken the place of the file that was still open")
	}
	knownbug.Shows(t, symptom)
}
