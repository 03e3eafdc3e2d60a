package scenario

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/BurntSushi/toml"
)

// layout names a table's file and its columns.
type layout struct {
	name     string
	columns  []string
	required int // this many of the first columns must be there
}

var (
	phonesTable      = layout{"phones", []string{"phone", "x_m", "y_m", "cap", "role", "behaviour", "mbit_s", "disk_mb", "cpu"}, 4}
	movesTable       = layout{"moves", []string{"t_s", "phone", "x_m", "y_m"}, 4}
	contactsTable    = layout{"contacts", []string{"from_s", "to_s", "a", "b"}, 4}
	longLinksTable   = layout{"long_links", []string{"a", "b", "from_s", "to_s", "mbit_s", "latency_ms"}, 2}
	packetLinksTable = layout{"packet_links", []string{"a", "b", "loss", "from_s", "to_s"}, 3}
	sendsTable       = layout{"sends", []string{"t_s", "phone", "kind", "bytes"}, 4}
	faultsTable      = layout{"faults", []string{"t_s", "phone", "fault", "value"}, 3}
)

const settingsFile = "scenario.toml"

// Write saves the scenario in dir, which it makes if need be. It replaces any scenario that is there.
// Places are written in metres.
func (s *Scenario) Write(dir string) error {
	var settings bytes.Buffer
	encoder := toml.NewEncoder(&settings)
	encoder.Indent = ""
	written := s.Settings
	if written.Air == defaultAir() {
		written.Air = Air{} // which leaves the table out
	}
	if written.Packet == DefaultPacket() {
		written.Packet = Packet{}
	}
	if err := errors.Join(encoder.Encode(written), os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	itoa, number := strconv.Itoa, s.spell
	return errors.Join(
		os.WriteFile(filepath.Join(dir, settingsFile), settings.Bytes(), 0o644),
		writeTable(dir, phonesTable, s.Phones, func(i int, p Phone) []string {
			return []string{number(i), decimal(p.X), decimal(p.Y), itoa(p.Cap), p.Role, p.Behaviour, optional(p.MbitS), optional(p.DiskMB), optional(p.CPU)}
		}),
		writeTable(dir, movesTable, s.Moves, func(_ int, m Move) []string {
			return []string{FormatSeconds(m.At), number(m.Phone), decimal(m.X), decimal(m.Y)}
		}),
		writeTable(dir, contactsTable, s.Contacts, func(_ int, c Contact) []string {
			return []string{FormatSeconds(c.From), FormatSeconds(c.To), number(c.A), number(c.B)}
		}),
		writeTable(dir, longLinksTable, s.LongLinks, func(_ int, c LongLink) []string {
			return []string{number(c.A), number(c.B), FormatSeconds(c.From), FormatSeconds(c.To), optional(c.MbitS), decimal(c.LatencyMS)}
		}),
		writeTable(dir, packetLinksTable, s.PacketLinks, func(_ int, l PacketLink) []string {
			return []string{number(l.A), number(l.B), decimal(l.Loss), FormatSeconds(l.From), FormatSeconds(l.To)}
		}),
		writeTable(dir, sendsTable, s.Sends, func(_ int, send Send) []string {
			return []string{FormatSeconds(send.At), number(send.Phone), send.Kind.String(), itoa(send.Bytes)}
		}),
		s.WriteFaults(dir),
	)
}

func (s *Scenario) spell(phone int) string { return strconv.Itoa(s.Number(phone)) }

// WriteFaults replaces dir's faults.csv, or removes it if Faults is nil.
func (s *Scenario) WriteFaults(dir string) error {
	return writeTable(dir, faultsTable, s.Faults, func(_ int, f Fault) []string {
		value := ""
		if f.Kind == Clock {
			value = decimal(f.Value)
		}
		return []string{FormatSeconds(f.At), s.spell(f.Phone), string(f.Kind), value}
	})
}

// RemoveTable removes a .csv file and its gzipped form, so that a reader cannot take an old one for the new.
func RemoveTable(path string) error {
	for _, stale := range []string{path, path + ".gz"} {
		if err := os.Remove(stale); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func writeTable[Row any](dir string, table layout, rows []Row, fields func(int, Row) []string) error {
	path := filepath.Join(dir, table.name+".csv")
	if err := RemoveTable(path); err != nil || rows == nil {
		return err
	}
	var text bytes.Buffer
	out := csv.NewWriter(&text)
	_ = out.Write(table.columns) // a bytes.Buffer cannot fail
	for i, row := range rows {
		_ = out.Write(fields(i, row))
	}
	out.Flush()
	return os.WriteFile(path, text.Bytes(), 0o644)
}

func decimal(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }

func optional(v float64) string {
	if v == 0 {
		return ""
	}
	return decimal(v)
}

// FormatSeconds spells a time as the files give it.
func FormatSeconds(t time.Duration) string { return decimal(float64(t) / 1e9) }
