package gate

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"time"
)

const (
	// Crowd is how many phones behind one router can call at once.
	Crowd = 1000

	// connectionsPerAddress is what an address may keep while the server is full. A browser opens up to six.
	connectionsPerAddress = 8

	// A handshake is the dearest thing that a stranger can ask for, so each address gets only so many.
	// The burst lets a crowd load the page.
	handshakeBurst    = 6 * Crowd
	handshakeEvery    = 20 * time.Millisecond
	handshakePatience = 2 * time.Second
)

// ServePlain is Serve for a crowd over plain HTTP.
func ServePlain(ctx context.Context, listener net.Listener, handler http.Handler) error {
	most := max(OwnCapacity().roleConnections/8, SpareConnections)
	return servePlain(ctx, listener, handler, doorLimits{most: most, share: connectionsPerAddress, patience: handshakePatience})
}

// servePlain keeps no connection, since every phone's system asks there now and then.
func servePlain(ctx context.Context, listener net.Listener, handler http.Handler, limits doorLimits) error {
	server := newServer(handler)
	server.SetKeepAlivesEnabled(false)
	return run(ctx, server, attend(server, listener, limits))
}

// ServeTLS is Serve over HTTPS, for residents, crews and the desk. It has its own cap on connections,
// so they cannot keep the node's own screen waiting.
func ServeTLS(ctx context.Context, listener net.Listener, handler http.Handler, certificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)) error {
	server := newServer(handler)
	server.ErrorLog = log.New(io.Discard, "", 0) // every browser that is shown a node's own certificate breaks off a handshake
	handshakes := NewBuckets(handshakeBurst, handshakeEvery)
	// The doorman needs one request at a time on a connection, so HTTP/2 is not offered.
	config := &tls.Config{GetCertificate: certificate, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		wait, taken := handshakes.Take(time.Now(), AddressOf(hello.Conn.RemoteAddr().String()), handshakePatience)
		if !taken {
			return nil, errors.New("too many handshakes")
		}
		time.Sleep(wait)
		return nil, nil
	}}
	c := capacityFor(fileLimit())
	limits := doorLimits{most: c.roleConnections, withParked: c.withParked(fileLimit()), share: connectionsPerAddress, patience: handshakePatience}
	return run(ctx, server, tls.NewListener(redirecting{attend(server, listener, limits)}, config))
}
