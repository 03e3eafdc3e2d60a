package segment

import (
	"encoding/binary"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
)

// Calls says which messages are words on a call. Its methods may be called from any goroutine.
type Calls interface {
	About(body []byte) message.ID
	Pleads(body []byte) bool
}

// Role is what a message is to its call.
type Role uint8

// The roles. The first two ask for help, and a reader shows a call while it has either.
const (
	First Role = iota
	Plea
	Reply
)

// Word is a message of a call, in as few bytes as will tell what it needs beside it.
type Word struct {
	Call   uint32 // the start of its id. Two calls that share that are only kept together needlessly
	By     uint32 // see Voice
	Sent   uint32
	Number uint32 // the end of it, which is enough within a segment
	Bytes  uint16
	Copies uint8
	Role   Role
}

// Voice is the start of a key. One that shares it with a caller's only has its words kept like hers.
func Voice(key []byte) uint32 { return binary.BigEndian.Uint32(key) }

// WordOf reports false for a message of no call. Any of the node's own may begin one, as a check-in can be withdrawn.
func WordOf(m Stored, calls Calls) (Word, bool) {
	w := Word{Sent: m.Message.Key.UnixSeconds(), Number: uint32(m.Number), Bytes: uint16(m.Bytes()), Copies: uint8(m.Flags.Copies())}
	tag, about := m.Message.Key.Tag, calls.About(m.Message.Body())
	if about != (message.ID{}) {
		if tag, w.Role = about.Tag(), Reply; calls.Pleads(m.Message.Body()) {
			w.Role = Plea
		}
	}
	w.Call, w.By = uint32(tag>>32), Voice(m.Message.Origin())
	return w, m.InHistory() && (w.Role != First || m.Message.Kind() == message.SOS || m.Flags&format.Mine != 0)
}

// Amends reports whether a plea of the same call would mislead without the word. A reply may be from any clock, so
// it counts as later than all.
func (w Word) Amends(plea Word) bool {
	return plea.Role != Reply && (w.Role == Reply || w.Role == Plea && (plea.Role == First || plea.Sent < w.Sent))
}

// Words lists those of a file, as far as it can be read. It shows each that is not a First to visit.
func (r *Reader) Words(f File, to uint64, calls Calls, visit func(*message.Message)) []Word {
	words := []Word{}
	for record := range r.Records(f, 0) {
		if m, ok := Parse(record); ok && m.After() <= to {
			if w, is := WordOf(m, calls); is {
				if words = append(words, w); w.Role != First {
					visit(m.Message)
				}
			}
		}
	}
	return slices.Clone(words)
}

// Carry writes some of a file's words as a piece, which has no bytes if none could be kept.
func (r *Reader) Carry(from File, name format.Name, words []Word) (File, Contents) {
	wanted := map[uint32]bool{}
	for _, w := range words {
		wanted[w.Number] = true
	}
	var kept []Stored
	for record := range r.Records(from, 0) {
		if record.InHistory() && wanted[uint32(record.Number)] {
			if m, ok := Parse(record); ok {
				kept = append(kept, m)
			}
		}
	}
	if len(kept) == 0 {
		return File{}, Contents{}
	}
	file, err := r.WritePiece(name, kept)
	if err != nil {
		return File{}, Contents{}
	}
	_ = r.Folder.Sync() // or a power cut may take it, which is no worse than not to have it
	return file, ContentsOf(kept)
}
