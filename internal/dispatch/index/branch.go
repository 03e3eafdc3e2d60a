package index

import (
	"slices"

	"floodlight.example/floodlight"
)

// Branch is where a call stands among the joins, whichever of the calls have ended.
type Branch struct {
	Above []floodlight.ID // the call that it is joined into, and so on to the head
	Below []floodlight.ID // the calls that are joined into it, directly or not
	// Ring says that the head is joined into the call, or into one Below. Only desks that were cut off do that.
	Ring bool
}

// Branch is empty for a call that the node lacks.
func (v *View) Branch(id floodlight.ID) (b Branch) {
	r := rowOf(v.tx, id)
	if r == nil {
		return b
	}
	path := []*row{r}
	for next := v.target(r); next != nil; next = v.target(next) {
		if i := slices.IndexFunc(path, func(met *row) bool { return met.id == next.id }); i >= 0 {
			main := v.mainOf(r)
			if head := slices.IndexFunc(path, func(met *row) bool { return met.id == main.id }); head > 0 || r.open() {
				path = path[:head+1]
			}
			b.Ring = i == 0 && len(path) > 1
			break
		}
		path = append(path, next)
	}
	for _, above := range path[1:] {
		b.Above = append(b.Above, above.id)
	}
	for next := []*row{r}; len(next) > 0; next = next[1:] {
		for _, below := range v.joinedInto(next[0]) {
			if below.id != path[len(path)-1].id {
				next, b.Below = append(next, below), append(b.Below, below.id)
			}
		}
	}
	return b
}
