package gatewayhost

import (
	"fmt"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestAHandheldGetsNoWordsThatWereSealedToItsMainCall(t *testing.T) {
	opened := call.Post{Body: call.Body{Act: call.OnMyWay, Text: "Mrs Ortiz", Boxes: "a box"}, Verified: "County"}
	main := call.Call{Replies: []call.Reply{{Post: opened}}, Assignments: []call.Assignment{{Post: opened}}}
	got := fmt.Sprint(linesOf(&index.Group{Main: &index.Call{Call: main}}))
	if !strings.Contains(got, "is on the way") || !strings.Contains(got, "has asked") || strings.Contains(got, "Ortiz") {
		t.Errorf("it gets %s", got)
	}
}
