package meanings

import (
	"bytes"
	"strings"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Word has the node keep the order of what it says about a call or a notice. A notice's end goes by its sender's clock,
// and a desk corrects the waits of a station's calls by that of its report.
func (Calls) Word(raw []byte) floodlight.Word {
	var t struct { // as written, where call.Parse would undo an act's disguise
		Floodlight       int
		Act, Call, Topic string
		Seq              int64
	}
	body := call.ParseIfAct(raw)
	word := floodlight.Word{Routine: body.Act == call.Here, After: body.After}
	if body.Act == call.Sealed {
		word.After = body.Seen
	}
	mark := bytes.LastIndexByte(raw, call.TrailerMark)
	if mark < 0 || json.Unmarshal(raw[mark+1:], &t) != nil || t.Floodlight == 0 || t.Act == "" || t.Call+t.Topic == "" {
		return word
	}
	word.Subject, word.Seq, word.ShowsClock = strings.ToLower(t.Call)+" "+t.Topic, t.Seq, t.Topic != "" || word.Routine
	return word
}

var _ floodlight.Speaker = Calls(nil)
