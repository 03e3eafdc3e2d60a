package schema

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
)

// InboxLine is the protocol to which a request for the inbox may upgrade its connection. HTTP costs several times
// what a packed batch does, so after the switch the node answers that request, and each later one, as
//
//	request:  receipt 16 | limit 2
//	answer:   HTTP status 2 | length 4 | a packed batch, or a problem
const InboxLine = "floodlight-inbox"

const (
	limitAt                = len(floodlight.Receipt{})
	answerSizeAt, answerAt = 2, 6
	mostAnswerBytes        = 1 << 20 // about twice the largest batch
)

// Ask is a request on an InboxLine. It waits as long as the request for the line did.
type Ask struct {
	Shown floodlight.Receipt
	Most  int
}

// Encode is the inverse of ReadAsk.
func (a Ask) Encode() []byte { return binary.BigEndian.AppendUint16(a.Shown[:], uint16(a.Most)) }

// ReadAsk reads the next request.
func ReadAsk(line io.Reader) (Ask, error) {
	var raw [limitAt + 2]byte
	_, err := io.ReadFull(line, raw[:])
	return Ask{floodlight.Receipt(raw[:]), int(binary.BigEndian.Uint16(raw[limitAt:]))}, err
}

// EncodeAnswer overwrites a buffer with a batch, or with the refusal if that is not nil.
func EncodeAnswer(buffer []byte, batch floodlight.Batch, refusal error) (answer []byte, err error) {
	status, answer := http.StatusOK, slices.Grow(buffer[:0], answerAt)[:answerAt]
	if refusal == nil {
		answer, err = AppendBatch(answer, batch)
	} else {
		p := FromError(refusal)
		text, _ := json.Marshal(p) // a problem's text is valid
		status, answer = p.Status, append(answer, text...)
	}
	binary.BigEndian.PutUint16(answer, uint16(status))
	binary.BigEndian.PutUint32(answer[answerSizeAt:], uint32(len(answer)-answerAt))
	return answer, err
}

// ReadAnswer reads the next answer. A refusal is a *Problem.
func ReadAnswer(line io.Reader) (floodlight.Batch, error) {
	var head [answerAt]byte
	if _, err := io.ReadFull(line, head[:]); err != nil {
		return floodlight.Batch{}, err
	}
	status, size := int(binary.BigEndian.Uint16(head[:])), binary.BigEndian.Uint32(head[answerSizeAt:])
	if size > mostAnswerBytes {
		return floodlight.Batch{}, fmt.Errorf("an answer cannot have %d bytes", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(line, body); err != nil {
		return floodlight.Batch{}, err
	}
	if status == http.StatusOK {
		return Unpack(body)
	}
	refusal := &Problem{Status: status}
	if err := json.Unmarshal(body, refusal); err != nil {
		return floodlight.Batch{}, err
	}
	return floodlight.Batch{}, refusal
}
