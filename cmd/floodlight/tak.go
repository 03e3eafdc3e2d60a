package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/tak"
)

type takFlags struct{ ca, cert, key, serverName string }

func newTAKCommand() *cobra.Command {
	var f takFlags
	cmd := &cobra.Command{
		Use:   "tak tls://HOST[:8089] | tcp://HOST[:8087]",
		Short: "Send the calls and their ends to a TAK server, until interrupted",
		Long: `Each open call is a 911 alert in Cursor-on-Target, and its end cancels that. Whenever the
connection has broken, or the node has restarted, every call is sent again.`,
		Example: `  floodlight tak tls://tak.county.example --ca ca.pem --cert desk.pem --key desk.key`,
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.ca, "ca", "", "the authority that signed the server's certificate, as a PEM `file` (default the system's)")
	flags.StringVar(&f.cert, "cert", "", "this client's certificate, as a PEM `file`")
	flags.StringVar(&f.key, "key", "", "its key, as a PEM `file` with no password (default the certificate's file)")
	flags.StringVar(&f.serverName, "server-name", "", "the `name` in the server's certificate (default HOST)")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		dial, err := f.dialer(args[0])
		if err != nil {
			return err
		}
		if _, err := c.Calls(cmd.Context(), "end", client.Filter{}, 0); err != nil {
			return err
		}
		return keepFollowing(cmd, c, (&tak.Sender{Feed: c.Calls, Dial: dial, Note: cmd.PrintErrln}).Run)
	})
}

func (f takFlags) dialer(address string) (func(context.Context) (net.Conn, error), error) {
	server, err := url.Parse(address)
	if err != nil || server.Hostname() == "" || server.Scheme != "tcp" && server.Scheme != "tls" {
		return nil, usageErrorf("the server is tls://HOST:PORT or tcp://HOST:PORT, not %q", address)
	}
	plain := &net.Dialer{Timeout: answerTimeout}
	dial, port := plain.DialContext, "8087"
	if server.Scheme == "tls" {
		config, err := f.tlsConfig(server.Hostname())
		if err != nil {
			return nil, err
		}
		dial, port = (&tls.Dialer{NetDialer: plain, Config: config}).DialContext, "8089"
	} else if f != (takFlags{}) {
		return nil, usageErrorf("certificates are for tls://, and tcp:// is not encrypted")
	}
	return func(ctx context.Context) (net.Conn, error) {
		return dial(ctx, "tcp", net.JoinHostPort(server.Hostname(), cmp.Or(server.Port(), port)))
	}, nil
}

func (f takFlags) tlsConfig(host string) (*tls.Config, error) {
	config := &tls.Config{ServerName: cmp.Or(f.serverName, host)}
	if f.ca != "" {
		pem, err := os.ReadFile(f.ca)
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, cmp.Or(err, fmt.Errorf("--ca: %s has no certificate in PEM", f.ca))
		}
		config.InsecureSkipVerify = true // since verifyServer does it
		config.VerifyConnection = func(state tls.ConnectionState) error {
			return verifyServer(state.PeerCertificates, config.RootCAs, config.ServerName)
		}
	}
	if f.cert != "" || f.key != "" {
		own, err := tls.LoadX509KeyPair(f.cert, cmp.Or(f.key, f.cert))
		if err != nil {
			return nil, fmt.Errorf("--cert and --key: %w", err)
		}
		config.Certificates = []tls.Certificate{own}
	}
	return config, nil
}

// verifyServer makes the usual checks, but takes the common name of a certificate that has no other, as FreeTAKServer's.
func verifyServer(chain []*x509.Certificate, roots *x509.CertPool, name string) error {
	leaf, options := chain[0], x509.VerifyOptions{DNSName: name, Roots: roots, Intermediates: x509.NewCertPool()}
	for _, c := range chain[1:] {
		options.Intermediates.AddCert(c)
	}
	if len(leaf.DNSNames)+len(leaf.IPAddresses) == 0 {
		if options.DNSName = ""; !strings.EqualFold(leaf.Subject.CommonName, name) {
			return fmt.Errorf("its certificate is for %q, not %q (see --server-name)", leaf.Subject.CommonName, name)
		}
	}
	_, err := leaf.Verify(options)
	return err
}
