package store

import (
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Deleting a file that a snapshot or a clone has too frees nothing. A limit that followed the disk would fall with
// each such deletion, until history was gone. So it falls at most once for each snapshot. Old files go on making way
// for new ones, which frees their room when the snapshot is removed, until the new ones have all that the disk allows.

// sharing is what the store knows of snapshots.
type sharing struct {
	short     bool            // the disk sets the limit. Otherwise none of this matters
	beside    retention.Limit // the most that it has allowed since the latest snapshot was found
	sparing   bool            // only files that free room are deleted
	surveyDue bool
}

// limitOnDisk is what the disk allows a folder that has some limit of its own.
func (s *room) limitOnDisk(files, free int64, own retention.Limit) retention.Limit {
	disk, sparing := retention.LimitOnDisk(files, free), false
	if s.short = disk < own; s.short && s.next == 0 { // a start finds no snapshot new
		s.noteShared(survey(s.folder, s.sealedFiles()))
		s.beside = retention.Unlimited
	} else if !s.short && s.sharedBytes > 0 {
		s.noteShared(nil)
	}
	if s.sharedBytes > 0 {
		free = max(free-s.reserve, 0) // which a clone has too
		apart := retention.LimitOnDisk(files-s.sharedBytes, free) + retention.Limit(s.sharedBytes)
		if s.beside = max(s.beside, disk); apart < s.beside {
			s.beside = retention.Unlimited
		}
		disk, sparing = min(apart, s.beside), apart < min(own, s.beside)
	}
	if sparing != s.sparing {
		s.sparing = sparing
		s.reshaped()
	}
	return disk
}

// spares reports whether a file stays because deleting it would free nothing.
func (s *room) spares(p *part) bool { return s.sparing && p.shared }

// stopSparing is for an SOS that the given limit keeps out. Any deletion helps with that, whatever it frees on the disk.
func (s *room) stopSparing() {
	if s.sparing {
		s.sparing = false
		s.reshaped()
	}
}

func (s *room) sealedFiles() (names []format.Name) {
	for _, g := range s.segments {
		for _, p := range g.parts {
			if g.sealed && p.Shelf != format.Order && p.Shelf != format.Sent {
				names = append(names, p.Name)
			}
		}
	}
	return names
}

func (s *room) pinnedFiles() (names []format.Name) {
	for _, g := range s.segments {
		for _, p := range g.parts {
			if s.spares(p) {
				names = append(names, p.Name)
			}
		}
	}
	return names
}

// unpin takes a survey of those, and reports whether any has been let go.
func (s *room) unpin(shared map[format.Name]bool) (some bool) {
	for _, g := range s.segments {
		for _, p := range g.parts {
			if still, asked := shared[p.Name]; asked && !still {
				p.shared, some = false, true
			}
		}
	}
	if some {
		s.reshaped()
	}
	return some
}

// survey finds out which of some files a snapshot has too, or a backup that is under way.
func survey(folder vfs.Folder, names []format.Name) map[format.Name]bool {
	shared := map[format.Name]bool{}
	for _, name := range names {
		if shared[name] = folder.Shared(name.String()) || vfs.Held(folder.Read(name.String())); !shared[name] {
			shared[name], _ = vfs.Cloned(folder, name.String())
		}
	}
	return shared
}

func (s *room) noteShared(shared map[format.Name]bool) {
	for _, g := range s.segments {
		for _, p := range g.parts {
			if shared[p.Name] && !p.shared {
				s.beside = 0
			}
			p.shared = shared[p.Name]
		}
	}
	s.reshaped()
}
