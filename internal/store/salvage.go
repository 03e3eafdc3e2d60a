package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
)

// salvageSalt finds the salt of a folder that has no sound header: in its records, or else in the file of senders.
// If neither has it, there is nothing left to check with it, and a new one will do.
func (s *Store) salvageSalt() (salt, error) {
	sizes, err := s.folder.List()
	if err != nil {
		return 0, err
	}
	var logBytes int64
	var unread error
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(sizes))) { // the latest whole segment first
		if g, ok := segmentNamed(name, sizes[name]); ok {
			reader, err := s.log.apart(g)
			if err != nil {
				return 0, err
			}
			found, ok := reader.findSalt()
			if unread = errors.Join(unread, reader.readErr, reader.close()); ok {
				s.logger.Warn("both headers of the log were damaged, and are mended from its records")
				return found, nil
			}
			logBytes += sizes[name]
		}
	}
	if found, _, _, ok := readSenders(s.folder, sizes[sendersName]); ok {
		return found, nil
	}
	if unread != nil { // records may be there, and must not be written over
		return 0, fmt.Errorf("%w: the log cannot be read: %w", ErrDamaged, unread)
	}
	if logBytes > 0 {
		if !s.hasKey() { // nor must another program's file
			return 0, fmt.Errorf("%w: the file %q has no header and no records, and there is no key beside it", ErrDamaged, logName)
		}
		s.logger.Error("the log is damaged from end to end, so the node starts with no messages")
	}
	return salt(le.Uint64(randomBytes(8))), s.checkUnused(sizes)
}

func (s *Store) hasKey() bool {
	key, _ := s.readKey(identityName)
	spare, _ := s.readKey(spareIdentityName)
	return key != nil || spare != nil
}

// findSalt tries each place in a reader's one segment for a record whose salt fits those after it.
func (l *logFile) findSalt() (found salt, ok bool) {
	g, run := l.last(), make([]byte, 3*maxRecordBytes)
	if !g.whole() { // the last entry is in a place where no body can be
		b := run[:min(g.bytes, gapEntryBytes)]
		if l.readSegment(g, b, g.bytes-int64(len(b))); len(b) <= entryHeadBytes || b[entryHeadBytes] != byte(kindGap) {
			return 0, false
		}
		found, ok = saltOfEntry(b)
		l.readSegment(g, run, 0)
		_, size := found.parseEntry(run)
		return found, ok && size > 0 && int64(size) < g.bytes // any one entry fits some salt
	}
	read := func(b []byte, at int64) { l.readSegment(g, b, at-g.base()) }
	scan(read, g.span, windowBytes, func(b []byte, at int64) (int, bool) {
		if found, ok = saltOfRecord(b, at); ok {
			read(run, at)
			ok = found.provedBy(run, at)
		}
		return 0, !ok
	})
	return found, ok
}

// provedBy reports whether b starts with two records or more that cannot be inside a message's body, whose sender
// may write records under any salt but the true one. They are longer than a record, with any zeros that follow them.
func (s salt) provedBy(b []byte, at int64) bool {
	for count, used := 0, 0; ; count++ {
		r, ok := s.parseRecord(b[used:], at+int64(used))
		if !ok {
			return count >= 2 && (used > maxRecordBytes || bytes.HasPrefix(b[used:], zeros[:maxRecordBytes]))
		}
		used = int(r.To - at)
	}
}

// saltOfRecord undoes salt.checks for the record that b may start with. Any bytes of the right shape give some salt.
func saltOfRecord(b []byte, at int64) (salt, bool) {
	kind, length, ok := parseHead(b)
	if !ok {
		return 0, false
	}
	x := uint64(crcSeed(le.Uint32(b[7:]), b[headBytes:headBytes+length]))<<32 | uint64(le.Uint32(b[3:]))
	return salt(unmix(unmix(x)^uint64(kind)<<16^uint64(length)) - uint64(at)), true
}

// saltOfEntry is saltOfRecord for an entry of a thinned segment.
func saltOfEntry(b []byte) (salt, bool) {
	found, ok := saltOfRecord(b[entryHeadBytes:], int64(le.Uint64(b)))
	return found - salt(mix(uint64(le.Uint32(b[8:])))), ok
}

// crcSeed is the value from which crc32.Update reaches a check over a payload.
func crcSeed(check uint32, payload []byte) uint32 {
	crc := ^check
	for _, b := range slices.Backward(payload) {
		for range 8 {
			out := crc >> 31
			crc = (crc^out*crc32.Castagnoli)<<1 | out
		}
		crc ^= uint32(b)
	}
	return ^crc
}

// unmix undoes mix.
func unmix(x uint64) uint64 {
	x = (x ^ x>>31 ^ x>>62) * 0x319642b2d24d8ec3
	x = (x ^ x>>27 ^ x>>54) * 0x96de1b173f119089
	return x ^ x>>30 ^ x>>60
}
