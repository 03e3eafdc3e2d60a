package backup

import (
	"errors"
	"fmt"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/segment"
)

// MayReplace fails if an earlier backup has what no other node need give back, and this one lacks it: a key, or
// messages that the node has sent.
func (a *Archive) MayReplace(earlier *Archive) error {
	switch key := earlier.Key(); {
	case key != nil && a.Key() == nil:
		return fmt.Errorf("it has the node's key, and in the folder %w", ErrNoKey)
	case key != nil && !key.Equal(a.Key()):
		return errors.New("it has another key than this folder's")
	}
	lacking := map[message.ID]bool{}
	earlier.visitOwn(func(id message.ID) { lacking[id] = true })
	if a.visitOwn(func(id message.ID) { delete(lacking, id) }); len(lacking) > 0 {
		return fmt.Errorf("it has messages that the node has sent, and the folder lacks %d of them", len(lacking))
	} else if err := earlier.file.failure; err != nil {
		return fmt.Errorf("it cannot be read: %w", err)
	}
	return nil
}

func (a *Archive) visitOwn(visit func(message.ID)) {
	if headOf(a.small) == nil {
		a.visitEarlierOwn(visit)
	}
	scan := func(name format.Name, data []byte) {
		for r := range name.Scan(func(b []byte, at int64) int { return copy(b, data[at:]) }, 0, int64(len(data))) {
			if m, ok := segment.Parse(r); ok && m.Flags&format.Mine != 0 {
				visit(m.Message.ID)
			}
		}
	}
	for _, f := range a.files.File {
		if name, ok := format.ParseName(f.Name); ok && (name.Shelf == format.Own || name.Shelf == format.Spare) {
			scan(name, a.small(f.Name))
		} else if ownlog.IsName(f.Name) {
			for name, data := range ownlog.Files(f.Name, a.small(f.Name)) {
				scan(name, data)
			}
		}
	}
}
