package gate

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
)

// Someone who types an address leaves out https://, and her browser may then ask in plain HTTP.

// secured is the place that a request asks for, over HTTPS.
func secured(r *http.Request, host string) string {
	return (&url.URL{Scheme: "https", Host: host, Path: r.URL.Path, RawQuery: r.URL.RawQuery}).String()
}

// ServeRedirects sends every request on to the usual port of HTTPS, until ctx ends.
func ServeRedirects(ctx context.Context, listener net.Listener) error {
	return servePlain(ctx, listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, secured(r, strings.TrimSuffix(r.Host, ":80")), http.StatusFound)
	}), doorLimits{most: SpareConnections, share: connectionsPerAddress})
}

// redirecting goes under a TLS listener, and answers a plain GET with a redirect.
type redirecting struct{ net.Listener }

func (l redirecting) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &sniffed{Conn: conn}, nil
}

type sniffed struct {
	net.Conn
	begun bool
}

func (c *sniffed) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.begun || n == 0 {
		return n, err
	}
	if c.begun = true; p[0] != 'G' { // with which no record of TLS begins
		return n, err
	}
	r, err := http.ReadRequest(bufio.NewReader(io.MultiReader(bytes.NewReader(p[:n]), io.LimitReader(c.Conn, maxHeaderBytes))))
	if err == nil {
		const answer = "HTTP/1.1 302 Found\r\nLocation: %s\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
		_, err = fmt.Fprintf(c.Conn, answer, secured(r, cmp.Or(r.Host, c.LocalAddr().String())))
	}
	return 0, cmp.Or(err, io.EOF)
}
