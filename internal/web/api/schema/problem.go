package schema

import (
	"errors"
	"math"
	"net/http"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/talk"
)

// Problem is the body of every answer that is not a success.
type Problem struct {
	Status            int    `json:"-"`
	Code              string `json:"code"`
	Message           string `json:"error"`
	RetryAfterSeconds int    `json:"retry_after_s,omitzero"`
}

// CodeInternal is the code of a failure that leaves the outcome unknown.
const CodeInternal = "internal"

const codeMeshFull = "mesh_full"

// causes pairs the library's errors with the answers that stand for them.
var causes = []struct {
	err    error
	status int
	code   string
}{
	{floodlight.ErrEmpty, http.StatusBadRequest, "empty"},
	{floodlight.ErrKind, http.StatusBadRequest, "bad_kind"},
	{floodlight.ErrTooLong, http.StatusRequestEntityTooLarge, "too_long"},
	{floodlight.ErrUnknownReceipt, http.StatusConflict, "unknown_receipt"},
	{floodlight.ErrInboxBusy, http.StatusConflict, "inbox_busy"},
	{floodlight.ErrDiskFull, http.StatusInsufficientStorage, "disk_full"},
	{floodlight.ErrClosed, http.StatusServiceUnavailable, "closed"},
	{floodlight.ErrUnreadable, http.StatusServiceUnavailable, "unreadable"},
	{call.ErrMalformed, http.StatusBadRequest, "malformed"},
	{call.ErrNotFound, http.StatusNotFound, "not_found"},
	{call.ErrNotYours, http.StatusConflict, "not_yours"},
	{call.ErrEnded, http.StatusConflict, "call_ended"},
	{call.ErrNotClosed, http.StatusConflict, "not_closed"},
	{call.ErrNotTrusted, http.StatusConflict, "not_trusted"},
	{call.ErrAmbiguous, http.StatusConflict, "ambiguous"},
	{act.ErrRevoked, http.StatusConflict, "revoked"},
	{talk.ErrCannotSeal, http.StatusConflict, "cannot_seal"},
	{act.ErrStands, http.StatusConflict, "notice_stands"},
	{act.ErrNotSeen, http.StatusConflict, "not_seen"},
	{act.ErrRunning, http.StatusConflict, "exercise_running"},
}

// FromError makes the answer for an error.
func FromError(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	p := &Problem{Status: http.StatusInternalServerError, Code: CodeInternal, Message: strings.ToValidUTF8(err.Error(), "?")}
	if full, ok := errors.AsType[*floodlight.MeshFullError](err); ok {
		p.Status, p.Code = http.StatusTooManyRequests, codeMeshFull
		p.RetryAfterSeconds = max(1, int(math.Ceil(full.RetryAfter.Seconds())))
	}
	for _, c := range causes {
		if errors.Is(err, c.err) {
			p.Status, p.Code = c.status, c.code
		}
	}
	return p
}

func (p *Problem) Error() string { return p.Message }

// Unwrap returns the library's error that the answer stands for, if there is one.
func (p *Problem) Unwrap() error {
	if p.Code == codeMeshFull {
		return &floodlight.MeshFullError{RetryAfter: time.Duration(p.RetryAfterSeconds) * time.Second}
	}
	for _, c := range causes {
		if c.code == p.Code {
			return c.err
		}
	}
	return nil
}
