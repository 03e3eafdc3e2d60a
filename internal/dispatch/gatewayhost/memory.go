package gatewayhost

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	folderName  = "gateway"
	stateFile   = "state.json"
	carriedFile = "carried" // the keys of the messages that are carried and would not be found again, such as check-ins
	keyBytes    = 16
)

// memory is what a gateway keeps in the data folder. To lose it costs only airtime, so the gateway goes on without.
type memory struct {
	dir    string
	logger *slog.Logger
	warn   sync.Once

	mu    sync.Mutex
	state state
	keys  map[message.Key]bool
}

type state struct {
	Spells []spell           `json:"spells,omitempty"` // under a limited duty
	Looked floodlight.Cursor `json:"looked,string"`    // for check-ins
	Calls  map[string]*told  `json:"calls,omitempty"`  // of handhelds, by id
}

type spell struct {
	Ends    time.Time `json:"ends"`
	LastsMS int64     `json:"lasts_ms"`
}

func (s spell) lasts() time.Duration { return time.Duration(s.LastsMS) * time.Millisecond }

func recall(dataDir string, logger *slog.Logger) *memory {
	m := &memory{dir: filepath.Join(dataDir, folderName), logger: logger, keys: map[message.Key]bool{}}
	text, err := os.ReadFile(filepath.Join(m.dir, stateFile))
	if err == nil {
		err = json.Unmarshal(text, &m.state)
	}
	m.check(err)
	m.state.Calls = maps.Collect(maps.All(m.state.Calls))
	maps.DeleteFunc(m.state.Calls, func(_ string, t *told) bool { return t == nil })
	keys, err := os.ReadFile(filepath.Join(m.dir, carriedFile))
	for m.check(err); len(keys) >= keyBytes; keys = keys[keyBytes:] {
		m.keys[message.Key{Stamp: binary.BigEndian.Uint64(keys), Tag: binary.BigEndian.Uint64(keys[8:])}] = true
	}
	return m
}

func (m *memory) check(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.warn.Do(func() {
			m.logger.Warn("the gateway cannot use its notes, so after a restart it may repeat itself", "cause", err)
		})
	}
}

// edit saves a change.
func (m *memory) edit(change func(*state)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.state)
	m.replace(stateFile, func(w io.Writer) error { return json.MarshalWrite(w, &m.state) })
}

func (m *memory) replace(name string, write func(io.Writer) error) {
	folder, err := vfs.Lock(m.dir)
	if err == nil {
		defer folder.Close()
		err = vfs.Replace(folder, name, write)
	}
	m.check(err)
}

func (m *memory) view(look func(*state)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	look(&m.state)
}

func (m *memory) spells() (all []spell) {
	m.view(func(s *state) { all = slices.Clone(s.Spells) })
	return all
}

func (m *memory) spend(lasts time.Duration) {
	m.edit(func(s *state) {
		s.Spells = slices.DeleteFunc(s.Spells, func(old spell) bool { return time.Since(old.Ends).Abs() > gateway.DutyPeriod })
		s.Spells = append(s.Spells, spell{time.Now().Add(lasts), lasts.Milliseconds() + 1})
	})
}

func (m *memory) looked() (at floodlight.Cursor) {
	m.view(func(s *state) { at = s.Looked })
	return at
}

func (m *memory) look(at floodlight.Cursor) { m.edit(func(s *state) { s.Looked = at }) }

func (m *memory) carried() (keys []message.Key) {
	m.view(func(*state) { keys = slices.SortedFunc(maps.Keys(m.keys), message.Key.Compare) })
	return keys
}

func (m *memory) carries(key message.Key) (does bool) {
	m.view(func(*state) { does = m.keys[key] })
	return does
}

func (m *memory) carry(key message.Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.keys[key] {
		return
	}
	at := int64(len(m.keys)) * keyBytes // over any torn end
	m.keys[key] = true
	m.check(os.MkdirAll(m.dir, 0o700))
	file, err := os.OpenFile(filepath.Join(m.dir, carriedFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.WriteAt(appendKey(nil, key), at)
		err = errors.Join(err, file.Close())
	}
	m.check(err)
}

func appendKey(to []byte, key message.Key) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(to, key.Stamp), key.Tag)
}

// keepOnly shortens the list of what is carried.
func (m *memory) keepOnly(kept func(message.Key) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.keys, func(key message.Key, _ bool) bool { return !kept(key) })
	var keys []byte
	for key := range m.keys {
		keys = appendKey(keys, key)
	}
	m.replace(carriedFile, func(w io.Writer) error {
		_, err := w.Write(keys)
		return err
	})
}
