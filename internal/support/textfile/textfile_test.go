package textfile_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/support/textfile"
)

func TestRichTextIsRefusedByName(t *testing.T) {
	if text, err := textfile.Read(strings.NewReader(`{\rtf1\ansi Leave now}`), 100); text != "" || err == nil || !strings.Contains(err.Error(), "RTF") {
		t.Errorf("it gave %q, %v", text, err)
	}
}
