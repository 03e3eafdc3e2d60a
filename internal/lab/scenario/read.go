package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/BurntSushi/toml"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Read loads and prepares the scenario in dir. An error names the file, the line and the cause.
func Read(dir string) (*Scenario, error) {
	if info, err := os.Stat(dir); err != nil {
		return nil, err
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%s is a file; a scenario is the folder that holds %s", dir, settingsFile)
	}
	return readFolder(&folder{files: os.DirFS(dir), dir: dir})
}

// folder remembers where each row came from, for errors that show only when all has been read.
type folder struct {
	files   fs.FS
	dir     string
	world   *Scenario         // as far as it has been read
	origins map[string]origin // by table
	hasAir  bool              // scenario.toml has an [air] table
}

type origin struct {
	file  string
	lines []int32 // by row
}

func (f *folder) blame(file string, line int, cause error) error {
	if line == 0 {
		return fmt.Errorf("%s: %w", filepath.Join(f.dir, file), cause)
	}
	return fmt.Errorf("%s, line %d: %w", filepath.Join(f.dir, file), line, cause)
}

func (f *folder) note(format string, args ...any) {
	f.world.Notes = append(f.world.Notes, fmt.Sprintf(format, args...))
}

func readFolder(f *folder) (*Scenario, error) {
	s := New()
	f.world, f.origins = s, map[string]origin{}
	err := f.readSettings(s)
	if err != nil {
		return nil, f.blame(settingsFile, 0, err)
	}
	if err := f.checkNames(); err != nil {
		return nil, err
	}
	if s.Phones, err = f.readPhones(); err != nil {
		return nil, err
	}
	if s.Moves, err = readTable(f, movesTable, parseMove); err != nil {
		return nil, err
	}
	if s.Contacts, err = readTable(f, contactsTable, parseContact); err != nil {
		return nil, err
	}
	if s.Contacts != nil && f.hasAir {
		return nil, f.blame(settingsFile, 0, errAirNeedsPlaces)
	}
	if s.LongLinks, err = readTable(f, longLinksTable, s.parseLongLink); err != nil {
		return nil, err
	}
	if s.PacketLinks, err = readTable(f, packetLinksTable, parsePacketLink); err != nil {
		return nil, err
	}
	if s.Sends, err = readTable(f, sendsTable, parseSend); err != nil {
		return nil, err
	}
	if s.Faults, err = readTable(f, faultsTable, parseFault); err != nil {
		return nil, err
	}
	err = s.Prepare()
	if bad, ok := errors.AsType[*rowError](err); ok {
		from := f.origins[bad.table]
		err = f.blame(from.file, int(from.lines[bad.row]), bad.cause)
	}
	if err == nil {
		err = f.findSlips()
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// readSettings ignores keys that it does not know, because other tools may add their own.
func (f *folder) readSettings(s *Scenario) error {
	file, err := f.files.Open(settingsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("missing; a scenario is a folder with scenario.toml and phones.csv")
	} else if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(asText(file, MaxSettingsBytes))
	if err != nil {
		return err
	}
	if bytes.Count(text, []byte("."))+bytes.Count(text, []byte("{")) > MaxSettingsDots {
		return fmt.Errorf("more than the limit of %d dots and braces", MaxSettingsDots)
	}
	found, err := toml.Decode(string(text), &s.Settings)
	if err != nil {
		return err
	}
	f.hasAir = found.IsDefined("air")
	for _, key := range found.Undecoded() {
		if found.Type(key...) != "Hash" {
			f.note("%s has %.80q, which is no setting, and was ignored.%s", settingsFile, key.String(), misplaced(key))
		}
	}
	return s.check()
}

func (f *folder) readPhones() ([]Phone, error) {
	type numbered struct {
		number int
		Phone
	}
	rows, err := readTable(f, phonesTable, func(r *row) numbered {
		number := r.whole(0)
		x, y := r.place(1)
		p := numbered{number, Phone{
			X: x, Y: y, Cap: r.whole(3), Role: cmp.Or(r.word(4), Resident), Behaviour: r.word(5),
			MbitS: r.optional(6), DiskMB: r.optional(7), CPU: r.optional(8),
		}}
		r.fail(Between("phone", p.number, 0, MaxPhones))
		return p
	})
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, f.blame("phones.csv", 0, errors.New("missing, or it lists no phones"))
	}
	from := f.origins[phonesTable.name]
	phones, lines := make([]Phone, len(rows)), make([]int32, len(rows))
	f.world.FromOne = !slices.ContainsFunc(rows, func(p numbered) bool { return p.number == 0 })
	for i, p := range rows {
		place := p.number % len(rows)
		switch {
		case p.number > len(rows) || p.number == len(rows) && !f.world.FromOne:
			err = fmt.Errorf("phones are numbered from 0 or from 1 with no gaps, and there are %d, so none can be %d", len(rows), p.number)
		case lines[place] != 0:
			err = fmt.Errorf("phone %d is also on line %d", p.number, lines[place])
		}
		if err != nil {
			return nil, f.blame(from.file, int(from.lines[i]), err)
		}
		phones[place], lines[place] = p.Phone, from.lines[i]
	}
	f.origins[phonesTable.name] = origin{from.file, lines}
	return phones, nil
}

func parseMove(r *row) Move {
	m := Move{At: r.time(0), Phone: r.phone(1)}
	m.X, m.Y = r.place(2)
	return m
}

func parseContact(r *row) Contact { return Contact{Span{r.time(0), r.time(1)}, r.phone(2), r.phone(3)} }

// parseLongLink takes a link with no times to be there from the start, and for good.
func (s *Scenario) parseLongLink(r *row) LongLink {
	c := LongLink{Contact{r.period(2), r.phone(0), r.phone(1)}, r.optional(4), s.Radio.LatencyMS}
	if r.text(5) != "" {
		c.LatencyMS = r.number(5)
	}
	return c
}

// period reads from_s and then to_s, either of which may be empty.
func (r *row) period(column int) Span {
	period := Span{To: Seconds(maxTimeS)}
	if r.text(column) != "" {
		period.From = r.time(column)
	}
	if r.text(column+1) != "" {
		period.To = r.time(column + 1)
	}
	return period
}

func parseSend(r *row) Send {
	at, phone := r.time(0), r.phone(1)
	kind, err := message.ParseKind(r.word(2))
	r.fail(err)
	return Send{at, phone, kind, r.whole(3)}
}

func parseFault(r *row) Fault {
	f := Fault{At: r.time(0), Phone: r.phone(1), Kind: FaultKind(r.word(2))}
	if f.Kind == Clock {
		f.Value = r.number(3)
	}
	return f
}
