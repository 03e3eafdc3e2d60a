// Package prefetch asks the processor to fetch memory into its cache before it is needed.
//
// The simulator visits a different phone every few microseconds, and finds all of its state cold.
// Fetching that while the phone before it runs turns dozens of misses in a row into none. A prefetch
// is only a hint: it never faults and changes no result, so an address may be stale.
package prefetch

import (
	"reflect"
	"slices"
	"unsafe"
)

// Value prefetches *p.
func Value[T any](p *T) { lines(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Slice prefetches the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(uintptr(unsafe.Pointer(&s[0])), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Tail prefetches the last element of s, and the place where the next would be appended.
func Tail[T any](s []T) { Slice(s[max(len(s)-1, 0):min(len(s)+1, cap(s))]) }

// mostPieceBytes leaves out tables, of which one visit touches little. The object itself may be twice as large.
const mostPieceBytes = 4096

// Footprint is where the small parts of an object lie. The zero Footprint is empty.
type Footprint struct {
	starts [12]uintptr
	sizes  [12]uint16
}

// FootprintOf finds what a pointer leads to through pointers and slices, nearest first.
// It does not follow interfaces, which lead out of the object, or maps.
func FootprintOf(object any) Footprint {
	var f Footprint
	found := 0
	for queue := []reflect.Value{reflect.ValueOf(object)}; len(queue) > 0 && found < len(f.starts); queue = queue[1:] {
		size, most := uintptr(0), uintptr(mostPieceBytes)
		if found == 0 {
			most *= 2
		}
		switch v := queue[0]; {
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				queue = append(queue, v.Field(i))
			}
		case v.Kind() == reflect.Slice:
			size = uintptr(v.Cap()) * v.Type().Elem().Size()
		case v.Kind() == reflect.Pointer && !v.IsNil() && !slices.Contains(f.starts[:], v.Pointer()):
			if size = v.Type().Elem().Size(); size > 0 && size <= most {
				queue = append(queue, v.Elem())
			}
		}
		if size > 0 && size <= most {
			f.starts[found], f.sizes[found] = queue[0].Pointer(), uint16(size)
			found++
		}
	}
	return f
}

// Fetch prefetches every part.
func (f *Footprint) Fetch() {
	for i, size := range &f.sizes {
		if size == 0 {
			return
		}
		lines(f.starts[i], uintptr(size))
	}
}
