package client_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestAReportMayBeLongerThanAPageOfHistory(t *testing.T) {
	words := strings.Repeat("x", 17<<20)
	c := connect(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"calls": [{"text": "`+words+`"}]}`)
	}))
	if report, err := c.Report(t.Context(), 10_000); err != nil || len(report.Calls) != 1 || report.Calls[0].Text != words {
		t.Errorf("%d calls, %v", len(report.Calls), err)
	}
}
