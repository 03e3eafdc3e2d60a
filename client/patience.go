package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A tunnel or a proxy may keep a connection open when the node's machine has gone, so only time shows that it is dead.
const (
	// patience is how long past its wait an answer may take to begin.
	patience = 30 * time.Second
	// resumePatience is that for a list of millions of ids.
	resumePatience = 10 * time.Minute
	// longestSilence is that within an answer.
	longestSilence = 90 * time.Second

	crowdedPause, crowdedPatience = 20 * time.Millisecond, 10 * time.Second
)

var errSilent = errors.New("the connection has gone silent")

// roundTrip fails a poll whose answer is overdue. Any other GET is then repeated, with twice the patience, since the node
// may have much to read first. So is one that is closed with no answer, as a node does to new readers when it has too many.
func (c *Client) roundTrip(request *http.Request) (*http.Response, error) {
	waitS, _ := strconv.ParseFloat(request.URL.Query().Get("wait"), 64)
	get, allowed := request.Method == http.MethodGet, patience+time.Duration(waitS*float64(time.Second))
	if strings.HasSuffix(request.URL.Path, resumePath) {
		allowed = resumePatience
	} else if !get && !request.URL.Query().Has("wait") {
		return c.transport.RoundTrip(request)
	}
	for began := time.Now(); ; time.Sleep(crowdedPause) {
		response, err := c.within(allowed, request)
		switch closed := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET); {
		case get && waitS == 0 && errors.Is(err, errSilent):
			allowed *= 2
		case !get || !closed || request.Context().Err() != nil || time.Since(began) > crowdedPatience:
			return response, err
		}
	}
}

func (c *Client) within(allowed time.Duration, request *http.Request) (*http.Response, error) {
	ctx, end := context.WithCancelCause(request.Context())
	overdue := time.AfterFunc(allowed, func() {
		c.transport.CloseIdleConnections() // which are as dead
		end(errSilent)
	})
	defer overdue.Stop()
	response, err := c.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		end(err)
		return nil, context.Cause(ctx)
	}
	if _, line := response.Body.(io.Writer); line {
		end(nil)
	} else {
		response.Body = timedBody{response.Body, overdue, end}
	}
	return response, nil
}

type timedBody struct {
	io.ReadCloser
	overdue *time.Timer
	end     context.CancelCauseFunc
}

func (b timedBody) Read(p []byte) (int, error) {
	b.overdue.Reset(longestSilence)
	defer b.overdue.Stop()
	return b.ReadCloser.Read(p)
}

func (b timedBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}
