package store

import (
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// cp, tar and rsync list a folder first, and fail if a name has gone when they come to it. So in a folder
// with room, names that the store has done with stay for a while.

// lingerRounds of upkeep are longer than a copy takes.
const lingerRounds = 3600

// lingering is those files, the oldest first.
type lingering struct {
	retired      []retiredFile
	retiredBytes int64
}

type retiredFile struct {
	litter
	until int // the round
}

func (s *room) hasAmpleRoom() bool {
	return s.next != 0 && !s.closing && s.awaited == 0 && !s.syncsFull && s.takenBytes()+s.slackBytes() < s.target()/8*7
}

// retire has a file deleted, though not at once.
func (s *room) retire(name string, bytes int64) {
	s.retired = append(s.retired, retiredFile{litter{name: name, bytes: bytes}, s.round + lingerRounds})
	s.retiredBytes += bytes
	s.dropRetired()
}

func (s *room) dropRetired() {
	for len(s.retired) > 0 && (s.retired[0].until <= s.round || !s.hasAmpleRoom()) {
		s.litter, s.retiredBytes = append(s.litter, s.retired[0].litter), s.retiredBytes-s.retired[0].bytes
		s.retired = s.retired[1:]
	}
}

// draftKeeper is a folder that leaves an empty file where a draft was.
type draftKeeper struct{ vfs.Folder }

func (k draftKeeper) Rename(from, to string) error {
	err := k.Folder.Rename(from, to)
	if err == nil {
		_ = vfs.Touch(k, from) // only a copy would miss it
	}
	return err
}

// drafts is the folder in which a chore is to write files.
func (s *room) drafts() vfs.Folder {
	if s.hasAmpleRoom() {
		return draftKeeper{s.folder}
	}
	return s.folder
}

// retireDrafts takes the files that it has written there.
func (s *room) retireDrafts(in vfs.Folder, made ...segment.File) {
	if _, kept := in.(draftKeeper); kept {
		for _, f := range made {
			s.retire(f.String()+vfs.DraftSuffix, 0)
		}
	}
}
