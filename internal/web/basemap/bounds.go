package basemap

import (
	"bytes"
	"encoding/binary"
	"math"
)

// boundsOf is the box around the most detailed tiles that a directory names, or the whole world if it names none.
func boundsOf(directory []byte) [4]float64 {
	in, deepest := bytes.NewReader(directory), 0
	left, top, right, bottom := 0.0, 0.0, 1.0, 1.0 // in widths of the world
	var id uint64
	for count, _ := binary.ReadUvarint(in); count > 0; count-- {
		step, err := binary.ReadUvarint(in)
		if err != nil {
			break
		}
		id += step
		zoom, column, row := tileOf(id)
		width := math.Ldexp(1, -zoom)
		x, y := float64(column)*width, float64(row)*width
		if zoom > deepest {
			deepest, left, top, right, bottom = zoom, x, y, x, y
		}
		left, top, right, bottom = min(left, x), min(top, y), max(right, x+width), max(bottom, y+width)
	}
	latitude := func(y float64) float64 { return math.Atan(math.Sinh(math.Pi*(1-2*y))) * 180 / math.Pi }
	return [4]float64{left*360 - 180, latitude(bottom), right*360 - 180, latitude(top)}
}

// tileOf places a tile. Their ids run through one zoom level after another, along a Hilbert curve.
func tileOf(id uint64) (zoom int, column, row uint64) {
	const lastZoom = 31
	for ; zoom < lastZoom && id >= 1<<(2*zoom); zoom++ {
		id -= 1 << (2 * zoom)
	}
	for side := uint64(1); side < 1<<zoom; side, id = 2*side, id/4 {
		switch id % 4 {
		case 0:
			column, row = row, column
		case 1:
			row += side
		case 2:
			column, row = column+side, row+side
		default:
			column, row = 2*side-1-row, side-1-column
		}
	}
	return zoom, column, row
}
