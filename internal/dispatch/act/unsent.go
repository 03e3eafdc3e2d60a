package act

import (
	"crypto/rand"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight/internal/store/vfs"
)

const unsentExtension = ".json"

// unsent is a folder with all the messages of each notice that is being saved, since the store takes them one by one.
// The empty one keeps nothing.
type unsent string

func unsentIn(cacheDir string) unsent {
	if cacheDir == "" {
		return ""
	}
	return unsent(filepath.Join(cacheDir, "unsent"))
}

// note keeps some bodies until forget is called. A disk with no room for that must not keep an order back.
func (u unsent) note(bodies [][]byte) (forget func()) {
	if u == "" || len(bodies) < 2 {
		return func() {}
	}
	name := rand.Text() + unsentExtension
	folder, err := vfs.Lock(string(u))
	if err == nil {
		defer folder.Close()
		err = vfs.Replace(folder, name, func(w io.Writer) error { return json.MarshalWrite(w, bodies) })
	}
	if err != nil {
		slog.Warn("if the node stops while it saves this notice, send it again", "cause", err)
	}
	return func() { u.forget(name) }
}

func (u unsent) names() (names []string) {
	if u == "" {
		return nil
	}
	files, _ := os.ReadDir(string(u)) // or the next start finds them
	for _, f := range files {
		if filepath.Ext(f.Name()) == unsentExtension {
			names = append(names, f.Name())
		}
	}
	return names
}

// read gives nothing for a file that is damaged, or cannot be read now.
func (u unsent) read(name string) (bodies [][]byte) {
	text, err := os.ReadFile(filepath.Join(string(u), name))
	if err != nil || json.Unmarshal(text, &bodies) != nil {
		return nil
	}
	return bodies
}

// forget may fail, since to send the same again adds nothing.
func (u unsent) forget(name string) { _ = os.Remove(filepath.Join(string(u), name)) }
