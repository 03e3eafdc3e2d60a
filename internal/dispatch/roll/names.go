package roll

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"
)

const namesFile, mostNames = "names.json", 100

// Names notes that the node's guests now call under a name, and returns the latest under which they have.
// The first try of a retry may have any of them.
func (h *Herald) Names(now string) []string {
	if h == nil {
		return []string{now}
	}
	h.saving.Lock()
	defer h.saving.Unlock()
	if h.names == nil {
		h.names = []string{}
		if text, err := os.ReadFile(filepath.Join(h.dir, folderName, namesFile)); err == nil {
			_ = json.Unmarshal(text, &h.names) // or it is written afresh
		}
	}
	if now != "" && slices.Index(h.names, now) != 0 {
		others := slices.DeleteFunc(slices.Clone(h.names), func(name string) bool { return name == now })
		h.names = append([]string{now}, others[:min(len(others), mostNames-1)]...)
		if err := saveAs(h.dir, namesFile, h.names); err != nil {
			slog.Warn("cannot note the station's name", "cause", err)
		}
	}
	return h.names
}
