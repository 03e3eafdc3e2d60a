package format

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Version is the version of the folder's format.
const Version = 3

// NewestVersion is that of a head whose folder has logs of own messages, and the highest that this program reads.
const NewestVersion = 7

// Reasons why a folder cannot be opened.
var (
	ErrNewer   = errors.New("the data folder was written by a newer Floodlight")
	ErrDamaged = errors.New("the data folder is damaged")
)

// The small files, which are replaced whole. Each is
//
//	magic 16 | version 4 | check 4 | value | check 4
//
// The version has a check of its own, so that every later layout can be told from damage.
const (
	HeadName = "head"
	// SpareHeadName is a copy of the head, where every earlier release looks for the version.
	SpareHeadName = "format"
	SendersName   = "senders"

	MagicPrefix  = "floodlight "
	HeadMagic    = "floodlight log\n\x00"
	sendersMagic = "floodlight sent\n"

	valueAt = 16 + 4 + 4
)

func appendCheck(b []byte) []byte { return le.AppendUint32(b, crc32.Checksum(b, castagnoli)) }

func checked(b []byte) bool {
	return crc32.Checksum(b[:len(b)-4], castagnoli) == le.Uint32(b[len(b)-4:])
}

// Small is the bytes of a small file.
func Small(magic string, version uint32, value []byte) []byte {
	return appendCheck(append(appendCheck(le.AppendUint32([]byte(magic), version)), value...))
}

// ParseSmall undoes Small. It fails with ErrNewer or ErrDamaged, and gives the version if it can.
func ParseSmall(b []byte, magic string) (value []byte, version uint32, err error) {
	if len(b) < valueAt || !bytes.HasPrefix(b, []byte(magic)) || !checked(b[:valueAt]) {
		return nil, 0, ErrDamaged
	}
	switch version = le.Uint32(b[len(magic):]); {
	case version > NewestVersion:
		const text = "%w: it has version %d, and this program reads up to %d"
		return nil, version, fmt.Errorf(text, ErrNewer, version, NewestVersion)
	case len(b) < valueAt+4 || !checked(b):
		return nil, version, ErrDamaged
	}
	return b[valueAt : len(b)-4], version, nil
}

// ReadSmall is ParseSmall for a file.
func ReadSmall(folder vfs.Folder, name, magic string) (value []byte, version uint32, err error) {
	const mostBytes = 4 << 20
	f, err := folder.Read(name)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	b, err := io.ReadAll(io.NewSectionReader(f, 0, mostBytes))
	if err == nil {
		value, version, err = ParseSmall(b, magic)
	}
	if err != nil {
		err = fmt.Errorf("%w: the file %q", err, name)
	}
	return value, version, err
}

// WriteSmall durably replaces a small file.
func WriteSmall(folder vfs.Folder, name, magic string, value []byte) error {
	return vfs.Replace(folder, name, vfs.Bytes(Small(magic, Version, value)))
}

// Head says which files are the folder's history. Any other is foreign.
type Head struct {
	// Secret names the folder and its copies, and draws its lot. It was the salt of earlier formats.
	Secret uint64
	// Limit is the folder's size when it is given none, or zero if that has not been chosen.
	Limit int64
	// First is the number of the first message of history, and at least 1. From Base on, a number is
	// its message's cursor. Messages before that are Placed, and their numbers are under Last.
	First, Last, Base uint64
	// Places ties some cursors under Base to numbers, in order.
	Places []Place
	// Line is the starts that have led here, the oldest first.
	Line []Start
	// Whole is the segments that an upgrade made of files from which nothing had been given up.
	Whole []Bounds
	// Cuts is the logs that a start has found cut short, as by an earlier copy that was put back.
	Cuts     []Cut
	Upgraded Upgraded
}

// Upgraded is all that an upgrade's files of keys had beside what the messages give. It is zero if they had more.
type Upgraded struct {
	State                     State
	ListedTags, ListedNumbers Words
}

// Known reports whether it is not zero.
func (u Upgraded) Known() bool { return u.State != State{} }

// MostStarts stay in a head though they have no files left, so that their cursors stay good.
const MostStarts = 250

// Bounds is the numbers of a segment's messages.
type Bounds struct{ Segment, From, To uint64 }

// Cut is a segment's first number, and the bytes that its log had left.
type Cut struct{ From, Bytes uint64 }

// Place is a cursor of an earlier format, and the number of the first message after it.
type Place struct {
	Cursor inbox.Cursor
	Number uint64
}

// Start is one start of the node.
type Start struct {
	ID      uint64       // random, and never zero
	Segment uint64       // the first that it could write. Earlier starts' files end before it
	From    inbox.Cursor // the end of the history that it found
}

// NewID makes up an ID for a start, or a Secret.
func NewID() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // it never fails
	return le.Uint64(b[:]) | 1<<63
}

func (h *Head) code(c *codec) {
	code(c, &h.Secret, &h.First, &h.Last, &h.Base)
	code(c, &h.Limit)
	codeList(c, &h.Places, func(p *Place, c *codec) {
		code(c, &p.Cursor)
		code(c, &p.Number)
	})
	codeList(c, &h.Line, func(s *Start, c *codec) {
		code(c, &s.ID, &s.Segment)
		code(c, &s.From)
	})
	codeList(c, &h.Whole, func(b *Bounds, c *codec) { code(c, &b.Segment, &b.From, &b.To) })
	codeList(c, &h.Cuts, func(cut *Cut, c *codec) { code(c, &cut.From, &cut.Bytes) })
	if c.reading || h.Upgraded.Known() {
		h.Upgraded.ListedTags.code(c)
		h.Upgraded.ListedNumbers.code(c)
		h.Upgraded.State.code(c)
	}
}

// Rank is the place in the line of the start that wrote a file, or -1 if the file is foreign.
func (h Head) Rank(n Name) int {
	last := n.Segment
	if n.Shelf == Keys {
		last = n.Extra - 1
	}
	for i, start := range h.Line {
		if start.ID == n.Start && (i+1 == len(h.Line) || last < h.Line[i+1].Segment) {
			return i
		}
	}
	return -1
}

// Bytes is the contents of either copy.
func (h Head) Bytes() []byte {
	return Small(HeadMagic, NewestVersion, Encode(h))
}

// Write durably replaces both copies, or one if the other has a bad inode. The one that makes earlier releases refuse the folder is first.
func (h Head) Write(folder vfs.Folder) error {
	write := vfs.Bytes(h.Bytes())
	spareErr := vfs.Replace(folder, SpareHeadName, write)
	if spareErr != nil && !vfs.IsBadInode(spareErr) {
		return spareErr
	}
	err := vfs.Replace(folder, HeadName, write)
	if spareErr == nil && vfs.IsBadInode(err) {
		return nil
	}
	return err
}

// Senders is the value of the file of senders, and of a segment's Sent:
//
//	secret 8 | covered 8 | unknown 8 | unlisted 8 | for each: sender 4, time 4
type Senders struct {
	retention.Senders
	Secret uint64 // the Head's
	// Covered counts the times that it has taken segments in, which shows if it is stale.
	Covered uint64
}

// Bytes is the whole file.
func (s Senders) Bytes() []byte {
	value, _ := binary.Append(nil, le, []uint64{s.Secret, s.Covered, uint64(s.Unknown), uint64(s.Unlisted)})
	for _, sent := range s.Latest {
		value = le.AppendUint32(le.AppendUint32(value, sent.Sender), sent.UnixSeconds)
	}
	return Small(sendersMagic, Version, value)
}

// ReadSenders reads such a file.
func ReadSenders(folder vfs.Folder, name string) (s Senders, err error) {
	value, _, err := ReadSmall(folder, name, sendersMagic)
	if err != nil {
		return s, err
	}
	var head [4]uint64
	used, err := binary.Decode(value, le, &head)
	s.Secret, s.Covered, s.Unknown, s.Unlisted = head[0], head[1], int64(head[2]), int64(head[3])
	for b := value[used:]; len(b) >= 8; b = b[8:] {
		s.Latest = append(s.Latest, retention.Sent{Sender: le.Uint32(b), UnixSeconds: le.Uint32(b[4:])})
	}
	return s, err
}
