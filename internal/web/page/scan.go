package page

import (
	"bytes"
	"image"
	_ "image/jpeg" // a camera's frames
	"io"
	"net/http"

	json "github.com/go-json-experiment/json/v1"
	"github.com/makiuchi-d/gozxing"
	zxing "github.com/makiuchi-d/gozxing/qrcode"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/qrcode"
)

const maxFrameBytes, maxFrameSide = 1 << 20, 1280

// serveSquares gives the QR code by which the node is enrolled.
func (s *server) serveSquares(w http.ResponseWriter, _ *http.Request) {
	rows, _ := qrcode.Squares(call.HolderScheme + call.HolderOf(s.node.Status().Identity).String()) // which always fits
	setHeaders(w, "application/json")
	_ = json.NewEncoder(w).Encode(rows) // the browser has gone
}

// serveScan finds another node's code in a frame from the camera, since most browsers cannot. It is empty if there is none.
func serveScan(w http.ResponseWriter, r *http.Request) {
	frame, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxFrameBytes))
	size, _, sizeErr := image.DecodeConfig(bytes.NewReader(frame))
	if err != nil || sizeErr != nil || max(size.Width, size.Height) > maxFrameSide {
		http.Error(w, "a frame is a JPEG of at most 1 MiB, and 1,280 pixels a side", http.StatusBadRequest)
		return
	}
	var found struct {
		Code call.Holder `json:"code,omitzero"`
	}
	found.Code, _ = call.ParseHolder(textIn(frame))
	setHeaders(w, "application/json")
	_ = json.NewEncoder(w).Encode(found) // the browser has gone
}

func textIn(frame []byte) string {
	picture, _, err := image.Decode(bytes.NewReader(frame))
	if err != nil {
		return ""
	}
	bitmap, err := gozxing.NewBinaryBitmapFromImage(picture)
	if err != nil {
		return ""
	}
	code, err := zxing.NewQRCodeReader().Decode(bitmap, map[gozxing.DecodeHintType]any{gozxing.DecodeHintType_TRY_HARDER: true})
	if err != nil {
		return ""
	}
	return code.GetText()
}
