package export

import (
	"encoding/xml"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/capxml"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/support/draft"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// CAP writes each call as a file in a folder, since a CAP document has one alert, and lists the paths on out.
// A file gets its name only when it is whole, for the programs that watch the folder.
func CAP(out io.Writer, dir string) *Writer { return folder{dir: dir}.writer(out) }

// CAPChanges is CAP for a reader that is given each change, and may take the files away. In the folder notes it keeps
// what it needs of the alerts that a change of trusted keys could bring back.
func CAPChanges(out io.Writer, dir, notes string) *Writer {
	entries, _ := os.ReadDir(notes) // there may be none yet
	for _, e := range entries {
		if info, err := e.Info(); err == nil && time.Since(info.ModTime()) > noteTime {
			_ = os.Remove(filepath.Join(notes, e.Name())) // or the next export does
		}
	}
	return folder{dir, notes, true}.writer(out)
}

// noteTime is how long notes are kept.
const noteTime = 30 * 24 * time.Hour

// folder has the alerts that a reader has been given.
type folder struct {
	dir, notes string
	changes    bool // every path is listed, and not only one for each call
}

func (f folder) writer(out io.Writer) *Writer {
	return newWriter(out, "", func(c *schema.Call) (paths []byte, err error) {
		alert := f.next(c)
		f.note(c, alert)
		if actual, due := capxml.ActualEnd(*c, alert); due {
			if paths, err = f.write(actual); err != nil {
				return nil, err
			} else if alert.References += " " + actual.Reference(); !f.changes {
				paths = nil
			}
		}
		path, err := f.write(alert)
		return append(paths, path...), err
	})
}

func (f folder) write(alert capxml.Alert) (line []byte, _ error) {
	path := filepath.Join(f.dir, alert.Identifier+".xml")
	return []byte(path + "\n"), draft.Write(path, 0o666, vfs.Bytes(alert.Encode()))
}

// note keeps no caller's words. If it fails, there are still the files that the reader has left.
func (f folder) note(c *schema.Call, alert capxml.Alert) {
	if f.notes != "" && capxml.UnderOtherTrust(*c) != nil && os.MkdirAll(f.notes, 0o700) == nil {
		_ = os.WriteFile(filepath.Join(f.notes, alert.Identifier+".xml"), alert.Outline().Encode(), 0o600)
	}
}

func (f folder) read(identifier string) (alert capxml.Alert, held bool) {
	doc, err := os.ReadFile(filepath.Join(f.dir, identifier+".xml"))
	if err != nil && f.notes != "" {
		doc, err = os.ReadFile(filepath.Join(f.notes, identifier+".xml"))
	}
	held = err == nil && xml.Unmarshal(doc, &alert) == nil
	return alert, held
}

func again(alert capxml.Alert, n int) string { return fmt.Sprint(alert.Incidents, "-again-", n) }

// next is the alert for a call. A change of trusted keys or of grants can bring back a version that an alert in the folder has ended.
// That gets a new identifier, with the next number, and refers to the old one too.
func (f folder) next(c *schema.Call) capxml.Alert {
	alert := capxml.FromCall(*c)
	var returns []capxml.Alert
	for old, held := f.read(again(alert, 1)); held; old, held = f.read(again(alert, len(returns)+1)) {
		returns = append(returns, old)
	}
	ends := func(old capxml.Alert) bool { return slices.Contains(strings.Fields(old.References), alert.Reference()) }
	last := len(returns) - 1
	ended := last >= 0 && ends(returns[last])
	if ended && alert.Agrees(returns[last]) { // it is this one
		returns = returns[:last]
	}
	if ended || slices.ContainsFunc(capxml.UnderOtherTrust(*c), func(identifier string) bool {
		old, held := f.read(identifier)
		return held && ends(old)
	}) {
		alert.References += " " + alert.Reference()
		alert.Identifier = again(alert, len(returns)+1)
	}
	for _, old := range returns {
		alert.References += " " + old.Reference()
	}
	alert.References = strings.TrimSpace(alert.References)
	return alert
}
