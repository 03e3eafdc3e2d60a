// Package qrcode draws codes for a phone's camera.
package qrcode

import (
	"bytes"
	"encoding/base64"
	"html/template"
	"image/png"
	"strings"

	"github.com/boombuler/barcode"
	"github.com/boombuler/barcode/qr"
)

// dotsPerModule keeps a code sharp in print.
const dotsPerModule = 16

// Image returns a picture for an img element. It has no margin.
func Image(text string) (template.URL, error) {
	code, err := qr.Encode(text, qr.M, qr.Unicode)
	if err != nil {
		return "", err
	}
	side := code.Bounds().Dx() * dotsPerModule
	var picture bytes.Buffer
	if code, err = barcode.Scale(code, side, side); err == nil {
		err = png.Encode(&picture, code)
	}
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(picture.Bytes())), err
}

// Squares returns a code's rows, in which # is dark. They have no margin.
func Squares(text string) (rows []string, _ error) {
	code, err := qr.Encode(text, qr.M, qr.Auto)
	if err != nil {
		return nil, err
	}
	for y := range code.Bounds().Dy() {
		row := bytes.Repeat([]byte(" "), code.Bounds().Dx())
		for x := range row {
			if red, _, _, _ := code.At(x, y).RGBA(); red == 0 {
				row[x] = '#'
			}
		}
		rows = append(rows, string(row))
	}
	return rows, nil
}

// Terminal draws a code in black on white, whatever the terminal's own colours.
func Terminal(text string) (string, error) {
	const margin = 4
	rows, err := Squares(text)
	dark := func(x, y int) int {
		if min(x, y) >= 0 && max(x, y) < len(rows) && rows[y][x] == '#' {
			return 1
		}
		return 0
	}
	var out strings.Builder
	for y := -margin; y < len(rows)+margin; y += 2 {
		out.WriteString("\x1b[30;107m")
		for x := -margin; x < len(rows)+margin; x++ {
			out.WriteRune([]rune(" ▀▄█")[dark(x, y)+2*dark(x, y+1)])
		}
		out.WriteString("\x1b[0m\n")
	}
	return out.String(), err
}
