// Package report draws a mesh for people: report.html, which replays a finished run and needs no other
// file, and the demo's live map. Both draw with assets/map.js.
package report

import (
	"bufio"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"floodlight.example/floodlight/internal/lab/judge"
)

// FileName is the report's name in a run's record.
const FileName = "report.html"

//go:embed assets
var assets embed.FS

// Run is a finished run.
type Run struct {
	Harness, Protocol string
	Notes             []string
	*judge.Result
}

// Findings is what a report works out from a run's links.
type Findings struct {
	Main    *Arrivals `json:"main_cluster,omitempty"`
	CutOffs *CutOffs  `json:"cut_off,omitempty"`
	Islands *Islands  `json:"islands,omitempty"`
}

// AnyStranded reports whether some SOS never reached the main cluster, which a report then says first.
func (f Findings) AnyStranded() bool { return f.Main != nil && f.Main.Never > 0 }

// Write saves a run's report in dir.
func Write(dir string, run Run) (found Findings, err error) {
	file, err := os.Create(filepath.Join(dir, FileName))
	if err != nil {
		return found, err
	}
	mesh, events := newSurvey(newMesh(run.Run)), Events(run.Run.World)
	found.Main = mesh.arrivals(run.Result)
	found.CutOffs = mesh.cutOffs(run.Result, found.Main.each)
	found.Islands = mesh.islands(found.Main.each)
	m := newMovie(run.Result, mesh, found)
	out := bufio.NewWriter(file)
	err = render(out, "replay", struct {
		Run
		Findings
		Verdict    string
		Headline   string
		AboutCalls []string
		Events     []Event
		Hostile    bool
		Measures   []Figure
		Movie      *movie
		Plots      []plot
	}{
		run, found, Verdict(run.Result), Headline(run.Result, found.Main), AboutCalls(run.Result, found.Main),
		events, len(strangers(mesh.world)) > 0, Figures(run.Result, 2), m,
		append(plots(run.Result, m, events), airPlots(run.Result, events)...),
	})
	return found, errors.Join(err, out.Flush(), file.Close())
}

// templates are parsed on first use, so that a node, which shares the binary, never pays for them.
var templates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(template.FuncMap{"count": count, "many": many, "sends": Sends}).ParseFS(assets, "assets/*.html"))
})

// render writes the page of that name with its style and script inside it, under a policy that allows
// those two and nothing else.
func render(w io.Writer, name string, data any) error {
	style := asset("style.css")
	script := regexp.MustCompile(`(?m)^import .*$`).ReplaceAllString(asset("draw.js")+asset("map.js")+asset(name+".js"), "")
	return templates().ExecuteTemplate(w, name+".html", map[string]any{
		"Policy": fmt.Sprintf("default-src 'none'; img-src data:; connect-src 'self'; base-uri 'none'; style-src %s; script-src %s", hash(style), hash(script)),
		"Style":  template.CSS(style),
		"Script": template.JS(script),
		"Data":   data,
	})
}

// asset drops carriage returns, as a browser does before it checks a hash.
func asset(name string) string {
	content, err := assets.ReadFile("assets/" + name)
	if err != nil {
		panic(err) // the names are constants, and the files are embedded
	}
	return strings.ReplaceAll(string(content), "\r", "")
}

func hash(inline string) string {
	sum := sha256.Sum256([]byte(inline))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}
