package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"floodlight.example/floodlight/internal/store/vfs"
)

// Version is the version of the disk format.
const Version = 2

// The files of a data folder.
const (
	logName        = "log"
	formatName     = "format" // a copy of the log's header
	identityName   = "identity"
	indexName      = "index"
	checkpointName = "checkpoint"
)

var tableNames = [...]string{"filters0", "filters1"}

// A header is
//
//	magic 16 | version 4 | check 4 | value | check 4
//
// The version has a check of its own, so that every later layout can be told from damage.
const (
	logMagic      = "floodlight log\n\x00"
	identityMagic = "floodlight key\n\x00"
	valueAt       = 16 + 4 + 4
	logStart      = valueAt + 8 + 4
)

func appendCheck(b []byte) []byte { return le.AppendUint32(b, crc32.Checksum(b, castagnoli)) }

func checked(b []byte) bool {
	return crc32.Checksum(b[:len(b)-4], castagnoli) == le.Uint32(b[len(b)-4:])
}

func encodeHeader(magic string, version uint32, value []byte) []byte {
	return appendCheck(append(appendCheck(le.AppendUint32([]byte(magic), version)), value...))
}

func readHeader(folder vfs.Folder, name, magic string, valueBytes int) ([]byte, error) {
	f, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	b, err := io.ReadAll(io.NewSectionReader(f, 0, int64(valueAt+valueBytes+4)))
	if err = errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	return parseHeader(b, name, magic, valueBytes)
}

func parseHeader(b []byte, name, magic string, valueBytes int) ([]byte, error) {
	switch {
	case len(b) < valueAt || !bytes.HasPrefix(b, []byte(magic)) || !checked(b[:valueAt]):
	case le.Uint32(b[len(magic):]) > Version:
		return nil, fmt.Errorf("%w: it has version %d, and this program reads up to %d", ErrNewerFormat, le.Uint32(b[len(magic):]), Version)
	case len(b) == valueAt+valueBytes+4 && checked(b):
		return b[valueAt : valueAt+valueBytes], nil
	}
	return nil, fmt.Errorf("%w: the file %q", ErrDamaged, name)
}

func writeHeader(folder vfs.Folder, name, magic string, value []byte) error {
	return vfs.Replace(folder, name, header(magic, value))
}

func header(magic string, value []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(encodeHeader(magic, Version, value))
		return err
	}
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b) // it never fails
	return b
}

// readSalt takes the salt from either copy of the header, or else from the records.
func (s *Store) readSalt() (salt, error) {
	value, logErr := readHeader(s.folder, logName, logMagic, 8)
	spare, spareErr := readHeader(s.folder, formatName, logMagic, 8)
	switch {
	case errors.Is(logErr, ErrNewerFormat):
		return 0, logErr
	case errors.Is(spareErr, ErrNewerFormat):
		return 0, spareErr
	case logErr == nil:
		return salt(le.Uint64(value)), nil
	case spareErr == nil:
		return salt(le.Uint64(spare)), nil
	}
	return s.salvageSalt()
}

func (s salt) header(version uint32) []byte {
	return encodeHeader(logMagic, version, appendWords(nil, uint64(s)))
}

// writeHeaders mends both copies of the header, and brings them up to this version before anything is written
// that an older program would misread. One copy is enough for that.
func (s *Store) writeHeaders() error {
	header := s.log.salt.header(Version)
	names := []string{formatName, logName}
	if s.folder.Shared(logName) && beginsWith(s.folder, logName, s.log.salt.header(1)) { // it is a snapshot's too
		names = names[:1]
	}
	stale := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return beginsWith(s.folder, name, header) })
	if len(stale) > 0 { // an old header may be all that shows a restore, until the strays have their names
		if err := s.folder.Sync(); err != nil {
			return err
		}
	}
	left := len(names)
	for _, name := range stale {
		err := s.mendHeader(name, header)
		if err == nil {
			continue
		}
		// A dead sector takes no write either, and misleads no program.
		if _, unread := readHeader(s.folder, name, logMagic, 8); unread == nil || errors.Is(unread, ErrDamaged) {
			return err
		}
		if name == formatName && s.replaceHeader(name) == nil {
			continue
		}
		if left--; left == 0 {
			return err
		}
		s.logger.Warn("a copy of the log's header can be neither read nor mended", "file", name, "cause", err)
	}
	return s.folder.Sync()
}

// replaceHeader makes a new file that has only the log's header.
func (s *Store) replaceHeader(name string) error {
	return writeHeader(s.folder, name, logMagic, appendWords(nil, uint64(s.log.salt)))
}

func (s *Store) mendHeader(name string, header []byte) error {
	if name != logName || !s.headersDue { // or else that file is open
		if err := vfs.Unshare(s.folder, name); err != nil && beginsWith(s.folder, name, s.log.salt.header(1)) {
			return err // the release that a snapshot is for would refuse it
		}
	}
	f, err := s.folder.Open(name)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(header, 0); err == nil { // in place, which needs no room, while the other copy is sound
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

func beginsWith(folder vfs.Folder, name string, header []byte) bool {
	f, err := folder.Open(name)
	if err != nil {
		return false
	}
	defer func() { _ = f.Close() }()
	b := make([]byte, len(header))
	_, err = f.ReadAt(b, 0)
	return err == nil && bytes.Equal(b, header)
}

// IsIn reports whether a store has been opened in a real folder.
func IsIn(dir string) bool {
	for _, name := range []string{formatName, identityName} {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil && info.Size() > 0 { // a refused start leaves empty ones
			return true
		}
	}
	return false
}
