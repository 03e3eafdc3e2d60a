package roll

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Kind is what a station is.
type Kind string

// The kinds. Only a Desk that trusts its own key tells callers that it has their calls.
const (
	Desk    Kind = "desk"
	Shelter Kind = "shelter"
	Boat    Kind = "boat"
	Other   Kind = "other"
)

// Kinds has them all.
var Kinds = []Kind{Desk, Shelter, Boat, Other}

// Setting is what a station says of itself. The zero Setting is that of a node which is none.
type Setting struct {
	Name  string         `json:"name"`
	Kind  Kind           `json:"kind"`
	Place string         `json:"place,omitzero"`
	At    *call.Position `json:"at,omitzero"`
}

func (s Setting) body() call.Body {
	return call.Body{
		Act: call.Here, Call: call.NoCall, Name: s.Name, Place: s.Place, At: s.At,
		DeskKeys: call.DeskKeys{Kind: string(s.Kind), Off: s == Setting{}},
	}
}

// Check says what is wrong with the setting of a station.
func (s Setting) Check() error {
	err := s.body().CheckDetails()
	switch {
	case strings.TrimSpace(s.Name) == "" || !slices.Contains(Kinds, s.Kind):
		err = fmt.Errorf("a station has a name, and one of the kinds %v", Kinds)
	case strings.ContainsFunc(s.Name+s.Place, unicode.IsControl):
		err = errors.New("a station's name and place are one line each")
	case err == nil:
		return nil
	}
	return fmt.Errorf("%w: %w", call.ErrMalformed, err)
}

const folderName, fileName = "station", "setting.json"

func load(dataDir string) (s Setting, err error) {
	text, err := os.ReadFile(filepath.Join(dataDir, folderName, fileName))
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err == nil && s != (Setting{}) {
		err = s.Check()
	}
	if err != nil {
		return Setting{}, err
	}
	return s, nil
}

func saveAs(dataDir, name string, doc any) error {
	folder, err := vfs.Lock(filepath.Join(dataDir, folderName))
	if err != nil {
		return err
	}
	defer folder.Close()
	return vfs.Replace(folder, name, func(w io.Writer) error { return json.MarshalWrite(w, doc) })
}
