package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

// This file looks for slips: input that can be read, but hardly means what it says.

var tableLike = regexp.MustCompile(`(?i)^(.*?)((\.(csv|txt|tsv|xlsx?|ods|numbers))+(\.gz)?)$`)

// checkNames refuses a table that was saved under nearly its name, since most are optional and would
// not be missed. Other tables in the folder are noted.
func (f *folder) checkNames() error {
	entries, err := fs.ReadDir(f.files, ".")
	if err != nil {
		return err
	}
	tables := []layout{phonesTable, movesTable, contactsTable, longLinksTable, packetLinksTable, sendsTable, faultsTable}
	stem := func(name string) string {
		return strings.TrimSuffix(strings.NewReplacer("_", "", "-", "", " ", "").Replace(strings.ToLower(name)), "s")
	}
	for _, entry := range entries {
		name := entry.Name()
		parts := tableLike.FindStringSubmatch(name)
		if parts == nil || strings.HasPrefix(name, ".") || slices.ContainsFunc(tables, func(t layout) bool { return t.isNamed(name) }) {
			continue
		}
		i := slices.IndexFunc(tables, func(t layout) bool { return stem(t.name) == stem(parts[1]) })
		if i >= 0 && !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return tables[i].isNamed(e.Name()) }) {
			return f.blame(fmt.Sprintf("%.80s", name), 0, fmt.Errorf("save this as CSV, under exactly the name %s.csv", tables[i].name))
		}
		f.note("%.80q is none of a scenario's files, and was ignored.", name)
	}
	return nil
}

func (t layout) isNamed(file string) bool { return file == t.name+".csv" || file == t.name+".csv.gz" }

var errDegrees = errors.New("x_m and y_m look like degrees, and as metres would all be in one spot; if they are degrees, name the columns lat and lon")

// likeDegrees reports whether places that differ all lie within a step of each other, away from zero
// and within the range of degrees.
func likeDegrees[Row any](rows []Row, place func(Row) (x, y float64)) bool {
	const stepM, mostDegrees = 1.5, 180
	differ, fraction := false, false
	for _, row := range rows {
		firstX, firstY := place(rows[0])
		x, y := place(row)
		if far := max(math.Abs(x), math.Abs(y)); far < 2*stepM || far > mostDegrees || max(math.Abs(x-firstX), math.Abs(y-firstY)) > stepM {
			return false
		}
		differ, fraction = differ || x != firstX || y != firstY, fraction || x != math.Trunc(x) || y != math.Trunc(y)
	}
	return differ && fraction
}

// misplaced says where in scenario.toml a setting of this key's name belongs, if there is one.
func misplaced(key toml.Key) (hint string) {
	all := DefaultSettings()
	all.Air.ShareM = all.ShareM()
	text, _ := toml.Marshal(all) // plain fields cannot fail
	known, _ := toml.Decode(string(text), &Settings{})
	switch i := slices.IndexFunc(known.Keys(), func(k toml.Key) bool { return k[len(k)-1] == key[len(key)-1] }); {
	case i < 0:
		return ""
	case len(known.Keys()[i]) == 1:
		return " It belongs at the top, above any line in square brackets."
	default:
		return fmt.Sprintf(" It belongs under the line [%s].", known.Keys()[i][0])
	}
}

// findSlips takes a scenario that has been read and prepared.
func (f *folder) findSlips() error {
	s := f.world
	if s.Contacts == nil && s.Origin == nil {
		phonePlace := func(p Phone) (float64, float64) { return p.X, p.Y }
		if likeDegrees(s.Phones, phonePlace) {
			return f.blame(f.origins[phonesTable.name].file, 0, errDegrees)
		}
		// A spreadsheet gives 0, 0 to an address that it could not place.
		placed := slices.DeleteFunc(slices.Clone(s.Phones), func(p Phone) bool { return p.X == 0 && p.Y == 0 })
		if likeDegrees(placed, phonePlace) {
			f.note("In phones.csv, x_m and y_m look like degrees, but for the rows at 0, 0. They were taken as metres; if they are degrees, name the columns lat and lon.")
		}
		if likeDegrees(s.Moves, func(m Move) (float64, float64) { return m.X, m.Y }) {
			f.note("In moves.csv, x_m and y_m look like degrees. They were taken as metres.")
		}
	}
	alone := 0
	for _, touches := range s.touches {
		if len(touches) == 0 {
			alone++
		}
	}
	switch {
	case s.Contacts != nil && len(s.Contacts) == 0:
		f.note("contacts.csv has no rows, so nobody is ever in range. Remove it to go by positions.")
	case alone > 0 && s.Placed():
		f.note("contacts.csv alone says who is in range, and leaves out %d of the %d phones. To add links to a map of positions, call it long_links.csv.", alone, len(s.Phones))
	}
	if late := afterEnd(s, s.Sends, func(send Send) time.Duration { return send.At }); late > 0 {
		f.note("%d of the %d sends fall after the end of the run, at duration_s = %g, and are never made.", late, len(s.Sends), s.DurationS)
	}
	if late := afterEnd(s, s.Faults, func(f Fault) time.Duration { return f.At }); late > 0 && late == len(s.Faults) {
		f.note("Every fault falls after the end of the run, at duration_s = %g.", s.DurationS)
	}
	return nil
}

func afterEnd[Row any](s *Scenario, rows []Row, at func(Row) time.Duration) (count int) {
	for _, row := range rows {
		if at(row) >= s.Duration() {
			count++
		}
	}
	return count
}
