package export

import (
	"encoding/xml"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/dispatch/capxml"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// CAP writes each call as a file in a folder, since a CAP document has one alert, and lists the paths on out.
// A file gets its name only when it is whole, for the programs that watch the folder.
func CAP(out io.Writer, dir string) *Writer {
	return newWriter(out, "", func(c *schema.Call) ([]byte, error) {
		alert := folder(dir).next(c)
		path, draft := folder(dir).path(alert.Identifier), filepath.Join(dir, "."+alert.Identifier+".part")
		if err := os.WriteFile(draft, alert.Encode(), 0o666); err != nil {
			return nil, err
		}
		return []byte(path + "\n"), os.Rename(draft, path)
	})
}

// folder has the alerts that a reader has been given, unless it has taken them away.
type folder string

func (f folder) path(identifier string) string { return filepath.Join(string(f), identifier+".xml") }

func (f folder) read(identifier string) (alert capxml.Alert, held bool) {
	doc, err := os.ReadFile(f.path(identifier))
	held = err == nil && xml.Unmarshal(doc, &alert) == nil
	return alert, held
}

func again(alert capxml.Alert, n int) string { return fmt.Sprint(alert.Incidents, "-again-", n) }

// next is the alert for a call. A change of trusted keys can bring back a version that an alert in the folder has ended.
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
	if ended && returns[last].MsgType == alert.MsgType && returns[last].Sent == alert.Sent { // it is this one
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
