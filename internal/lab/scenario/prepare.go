package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Limits of a scenario. Anything past them is refused.
const (
	MaxPhones        = 1_000_000
	MaxCap           = 1000
	MaxDuration      = 7 * 24 * time.Hour
	MaxMetres        = 1e8
	MaxRows          = 5_000_000 // in one file, blank ones included
	MaxFileBytes     = 256 << 20 // of one table, once unzipped
	MaxLineBytes     = 64 << 10
	MaxSettingsBytes = 16 << 10
	// The TOML library's memory grows with the square of a key's depth, and each level takes a dot or a brace.
	MaxSettingsDots = 500

	minMbitS, maxMbitS   = 0.001, 1e6
	minDiskMB, maxDiskMB = 0.001, 1e9
	minCPU, maxCPU       = 0.0001, 100

	maxLineLatencyMS = 60_000

	maxTimeS  = 1e9
	maxClockS = 9e9 // what fits a time.Duration: 285 years
)

// rowError blames one row of a table, so that Read can turn it into a line number.
type rowError struct {
	table string
	row   int
	cause error
}

func (e *rowError) Error() string { return fmt.Sprintf("%s[%d]: %v", e.table, e.row, e.cause) }

// Prepare checks a scenario that was filled in by hand, sorts its rows and builds its indexes.
func (s *Scenario) Prepare() error {
	if len(s.Phones) == 0 {
		return errors.New("there are no phones")
	}
	err := cmp.Or(
		s.check(),
		s.checkAirHasPlaces(),
		Between("the number of phones", len(s.Phones), 1, MaxPhones),
		checkRows("phones", s.Phones, checkPhone),
		checkRows("moves", s.Moves, s.checkMove),
		checkRows("contacts", s.Contacts, s.checkContact),
		checkRows("long_links", s.LongLinks, s.checkLongLink),
		checkRows("packet_links", s.PacketLinks, s.checkPacketLink),
		s.checkPacketPairs(),
		checkRows("sends", s.Sends, s.checkSend),
		checkRows("faults", s.Faults, s.checkFault),
	)
	if err == nil {
		err = cmp.Or(s.checkLines(), s.checkDiskFaults())
	}
	if err != nil {
		return err
	}
	slices.SortStableFunc(s.Moves, func(a, b Move) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(s.Sends, func(a, b Send) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	s.paths, s.touches, s.places = s.buildPaths(), s.buildTouches(s.Contacts), nil
	s.indexLongLinks()
	if s.Contacts == nil {
		s.places = s.buildPlaces()
	}
	return nil
}

func checkRows[Row any](table string, rows []Row, check func(Row) error) error {
	if len(rows) >= MaxRows {
		return fmt.Errorf("%s: more than the limit of %d rows", table, MaxRows)
	}
	for i, row := range rows {
		if err := check(row); err != nil {
			return &rowError{table, i, err}
		}
	}
	return nil
}

func checkPlace(x, y float64) error {
	return cmp.Or(Between("x_m", x, -MaxMetres, MaxMetres), Between("y_m", y, -MaxMetres, MaxMetres))
}

func checkTime(name string, t time.Duration) error { return Between(name, t.Seconds(), 0, maxTimeS) }

func checkPhone(p Phone) error {
	return cmp.Or(checkPlace(p.X, p.Y), Between("cap", p.Cap, 1, MaxCap), Between("cpu", cmp.Or(p.CPU, maxCPU), minCPU, maxCPU),
		Between("mbit_s", cmp.Or(p.MbitS, maxMbitS), minMbitS, maxMbitS), Between("disk_mb", cmp.Or(p.DiskMB, maxDiskMB), minDiskMB, maxDiskMB))
}

func (s *Scenario) checkNumber(name string, phone int) error {
	return Between(name, phone, 0, len(s.Phones)-1)
}

func (s *Scenario) checkMove(m Move) error {
	return cmp.Or(checkTime("t_s", m.At), s.checkNumber("phone", m.Phone), checkPlace(m.X, m.Y))
}

func (s *Scenario) checkContact(c Contact) error {
	switch {
	case c.A == c.B:
		return fmt.Errorf("a and b are the same phone, %d", s.Number(c.A))
	case c.To < c.From:
		return errors.New("to_s is before from_s")
	}
	return cmp.Or(checkTime("from_s", c.From), checkTime("to_s", c.To), s.checkNumber("a", c.A), s.checkNumber("b", c.B))
}

func (s *Scenario) checkLongLink(l LongLink) error {
	if s.Contacts != nil {
		return errors.New("contacts.csv alone says who is in range, so this row belongs there")
	}
	return cmp.Or(s.checkContact(l.Contact),
		Between("mbit_s", cmp.Or(l.MbitS, maxMbitS), minMbitS, maxMbitS), Between("latency_ms", l.LatencyMS, 0, maxLineLatencyMS))
}

func (s *Scenario) checkSend(send Send) error {
	return cmp.Or(checkTime("t_s", send.At), s.checkNumber("phone", send.Phone),
		Between("bytes", send.Bytes, 1, message.MaxBodyBytes))
}

func (s *Scenario) checkFault(f Fault) error {
	if !slices.Contains(FaultKinds(), f.Kind) {
		return fmt.Errorf("%.40q is not one of the faults, which are %v", f.Kind, FaultKinds())
	}
	return cmp.Or(checkTime("t_s", f.At), s.checkNumber("phone", f.Phone), Between("value", f.Value, -maxClockS, maxClockS))
}

// checkDiskFaults refuses a disk that is swapped under a running program, or for a copy never made.
func (s *Scenario) checkDiskFaults() error {
	order := make([]int, len(s.Faults))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(s.Faults[a].At, s.Faults[b].At) })
	crashed, copied := map[int]bool{}, map[int]bool{}
	for _, row := range order {
		switch f := s.Faults[row]; {
		case f.Kind == Crash || f.Kind == Start:
			crashed[f.Phone] = f.Kind == Crash
		case f.Kind == Backup:
			copied[f.Phone] = true
		case (f.Kind == Wipe || f.Kind == Restore) && !crashed[f.Phone]:
			return &rowError{"faults", row, fmt.Errorf("phone %d must be crashed before a %s", s.Number(f.Phone), f.Kind)}
		case f.Kind == Restore && !copied[f.Phone]:
			return &rowError{"faults", row, fmt.Errorf("phone %d has no backup to restore", s.Number(f.Phone))}
		}
	}
	return nil
}
