package store

import "floodlight.example/floodlight/internal/store/vfs"

// A start may have to rename, make or cut files before they are one log. A disk that refuses that must not keep the node from
// showing and relaying, so those changes wait in memory, and every sync begins with them.
type postponing struct {
	backlog *vfs.Backlog // nil unless the disk has refused one
	inOrder bool         // the files are one log and its memory, so any other change can be done without
}

// change makes a change to the folder, now or once the disk allows.
func (s *Store) change(c vfs.Change) error {
	err := c.Make(s.folder)
	if s.inOrder || !vfs.IsRefusal(err) {
		return err
	}
	if s.backlog == nil {
		s.logger.Error("the disk does not let the folder be put in order, so nothing is stored until it does", "cause", err)
		s.backlog = &vfs.Backlog{Folder: s.folder.Folder}
		s.folder.Folder, s.log.folder.Folder = s.backlog, s.backlog
	}
	s.backlog.Add(c, err)
	return nil
}

// catchUp is safe beside any other method.
func (s *Store) catchUp() error {
	if s.backlog == nil {
		return nil
	}
	return s.backlog.CatchUp()
}
