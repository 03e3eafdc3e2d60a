package index

import (
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

const leastIDDigits = 8

// tagged returns the rows whose ids' tags are in a range, but for the one that last changed at a place.
func (v *View) tagged(least, most uint64, but floodlight.Cursor) (rows []*row) {
	for key := range v.tx.From(idTable, tables.Key{A: least}) {
		if key.A > most {
			break
		}
		if at := floodlight.Cursor(key.B); at != but {
			rows = append(rows, rowAt(v.tx, at))
		}
	}
	return rows
}

// imitates reports whether a call's id is made up from another's. No first message vouches for it, and chance would not make them so alike.
func (r *row) imitates(other *row) bool {
	const alikeBits = 60
	return r.is(standIn) && !other.is(standIn) && bits.LeadingZeros64(r.id.Tag()^other.id.Tag()) >= alikeBits
}

// coded returns the calls that a code may mean.
func (v *View) coded(code call.Code, isShown bool) []*row {
	least, most := code.Tags()
	all := slices.DeleteFunc(v.tagged(least, most, floodlight.End), func(r *row) bool { return r.is(shown) != isShown || !code.Begins(r.id) })
	return slices.DeleteFunc(slices.Clone(all), func(r *row) bool { return slices.ContainsFunc(all, r.imitates) })
}

// codeOf is the shortest code by which Find gives the call.
func (v *View) codeOf(r *row) call.Code {
	code := call.CodeOf(r.id)
	least, most := code.Tags()
	for _, other := range v.tagged(least, most, r.changed) {
		if other.is(shown) && (other.open() || !r.open() || r.imitates(other)) && !other.imitates(r) {
			code = code.Unlike(r.id, other.id)
		}
	}
	return code
}

// Find returns the call with a code, or whose id begins with 8 or more hex digits. Of several, it takes the
// only one that is open.
func (v *View) Find(name string) (floodlight.ID, error) { return v.find(name, true) }

// FindAnswered is Find for the calls of which the node has only replies.
func (v *View) FindAnswered(name string) (floodlight.ID, error) { return v.find(name, false) }

// Named returns every call that a name may once have meant, with those of which the node has only replies.
func (v *View) Named(name string) (ids []floodlight.ID) {
	for _, isShown := range []bool{true, false} {
		found, _ := v.beginning(strings.ToLower(name), isShown)
		if code, isCode := call.ParseCode(name); isCode {
			found = append(found, v.coded(code, isShown)...)
		}
		for _, r := range found {
			ids = append(ids, r.id)
		}
	}
	return ids
}

func (v *View) find(name string, isShown bool) (floodlight.ID, error) {
	found, isDigits := v.beginning(strings.ToLower(name), isShown)
	code, isCode := call.ParseCode(name)
	if isCode && found == nil {
		if found = v.coded(code, isShown); slices.ContainsFunc(found, (*row).open) {
			found = slices.DeleteFunc(found, func(r *row) bool { return !r.open() })
		}
	}
	switch {
	case !isDigits && !isCode:
		return floodlight.ID{}, fmt.Errorf("%w: a call is named by its code, or by the first %d to 32 hex digits of its id, not %.40q", call.ErrMalformed, leastIDDigits, name)
	case len(found) == 0:
		return floodlight.ID{}, fmt.Errorf("%w: its list has no %s", call.ErrNotFound, name)
	case len(found) > 1 && isDigits:
		return floodlight.ID{}, fmt.Errorf("%w: %d calls begin with %s; give more of the id", call.ErrMalformed, len(found), name)
	case len(found) > 1:
		return floodlight.ID{}, fmt.Errorf("%w: %d calls begin with %s, such as %v and %v", call.ErrAmbiguous, len(found), name, v.codeOf(found[0]), v.codeOf(found[1]))
	}
	return found[0].id, nil
}

func (v *View) beginning(digits string, isShown bool) (found []*row, ok bool) {
	var least, most floodlight.ID
	spare := 2*len(least) - len(digits)
	if len(digits) < leastIDDigits || spare < 0 || strings.Trim(digits, "0123456789abcdef") != "" {
		return nil, false
	}
	_, _ = hex.Decode(least[:], []byte(digits+strings.Repeat("0", spare)))
	_, _ = hex.Decode(most[:], []byte(digits+strings.Repeat("f", spare)))
	for _, r := range v.tagged(least.Tag(), most.Tag(), floodlight.End) {
		if r.is(shown) == isShown && strings.HasPrefix(r.id.String(), digits) {
			found = append(found, r)
		}
	}
	return found, true
}
