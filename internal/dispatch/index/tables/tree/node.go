package tree

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"sort"
)

// A node is a count of entries, the size of their keys, the keys, where each value ends, and the values.
// It takes one page, unless its only value is larger. A branch has the first key and the ref of each child.
const (
	pageBytes     = 4 << 10
	nodeHeadBytes = 3
	endBytes      = 4
	refBytes      = 13
	nodeRoom      = pageBytes - nodeHeadBytes
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func sum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Table names a table.
type Table byte

// Key orders the entries of a table.
type Key struct{ A, B uint64 }

// Compare is as cmp.Compare.
func (k Key) Compare(other Key) int {
	if k.A != other.A {
		return cmp.Compare(k.A, other.A)
	}
	return cmp.Compare(k.B, other.B)
}

// bytes leaves out a B of zero, as a node does that has no other.
func (k Key) bytes() int {
	if k.B == 0 {
		return 8
	}
	return 16
}

// ref leads to a node. The zero ref is an empty leaf.
type ref struct {
	page, bytes, sum uint32
	height           uint8 // above the leaves
}

func pagesFor(bytes int) int { return (bytes + pageBytes - 1) / pageBytes }

// end is the page after the node.
func (r ref) end() uint32 { return r.page + uint32(pagesFor(int(r.bytes))) }

func (r ref) appendTo(b []byte) []byte {
	return append(le.AppendUint32(le.AppendUint32(le.AppendUint32(b, r.page), r.bytes), r.sum), r.height)
}

func parseRef(b []byte) ref { return ref{le.Uint32(b), le.Uint32(b[4:]), le.Uint32(b[8:]), b[12]} }

type node struct {
	ref                ref
	count, keyBytes    int
	keys, ends, values []byte
}

// parseNode keeps data, which may go on past the node.
func parseNode(at ref, data []byte) node {
	if data = data[:at.bytes]; sum(data) != at.sum {
		Damaged("a checksum is wrong")
	}
	count, keyBytes := int(le.Uint16(data)), int(data[2])
	ends := data[nodeHeadBytes+count*keyBytes:]
	return node{at, count, keyBytes, data[nodeHeadBytes:], ends, ends[count*endBytes:]}
}

func (n *node) key(i int) Key {
	b := n.keys[i*n.keyBytes:]
	if n.keyBytes == 8 {
		return Key{A: le.Uint64(b)}
	}
	return Key{le.Uint64(b), le.Uint64(b[8:])}
}

func (n *node) value(i int) []byte {
	from, to := uint32(0), le.Uint32(n.ends[i*endBytes:])
	if i > 0 {
		from = le.Uint32(n.ends[(i-1)*endBytes:])
	}
	return n.values[from:to:to]
}

func (n *node) child(i int) ref { return parseRef(n.value(i)) }

// before counts the entries under a key.
func (n *node) before(key Key) int {
	return sort.Search(n.count, func(i int) bool { return n.key(i).Compare(key) >= 0 })
}

// childFor says which child would have a key.
func (n *node) childFor(key Key) int {
	return sort.Search(n.count-1, func(i int) bool { return n.key(i+1).Compare(key) > 0 })
}

// draft is entries that have yet to be put into nodes.
type draft struct {
	keyBytes int
	keys     []Key
	sizes    []int
	values   []byte
}

func (d *draft) add(key Key, value []byte) {
	d.keyBytes = max(d.keyBytes, key.bytes())
	d.keys, d.sizes, d.values = append(d.keys, key), append(d.sizes, len(value)), append(d.values, value...)
}

func (d *draft) bytes() int { return len(d.keys)*(d.keyBytes+endBytes) + len(d.values) }

// cut appends a node to b that has the first entries, until they reach some size or fill it.
func (d *draft) cut(b []byte, wanted int) []byte {
	count, each := 1, d.keyBytes+endBytes
	for size := each + d.sizes[0]; count < len(d.keys) && size < wanted; count++ {
		if size += each + d.sizes[count]; size > nodeRoom {
			break
		}
	}
	b = append(le.AppendUint16(b, uint16(count)), byte(d.keyBytes))
	for _, key := range d.keys[:count] {
		if b = le.AppendUint64(b, key.A); d.keyBytes > 8 {
			b = le.AppendUint64(b, key.B)
		}
	}
	end := 0
	for _, size := range d.sizes[:count] {
		end += size
		b = le.AppendUint32(b, uint32(end))
	}
	b = append(b, d.values[:end]...)
	d.keys, d.sizes, d.values = shift(d.keys, count), shift(d.sizes, count), shift(d.values, end)
	return b
}

// shift drops the first few, and keeps their room.
func shift[T any](all []T, few int) []T { return all[:copy(all, all[few:])] }
