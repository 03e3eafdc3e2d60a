// Package shelter holds what a node needs to serve the phones around it over HTTPS: a certificate, the tokens
// of crews and the desk, and sheets to print that lead a phone there.
package shelter

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/support/textfile"
	"floodlight.example/floodlight/internal/web/api"
)

// maxFileBytes has room for any chain of certificates.
const maxFileBytes = 1 << 20

const rereads, rereadDelay = 3, 100 * time.Millisecond

// wellFormedToken cannot be guessed, and passes unchanged through a link and a header.
var wellFormedToken = regexp.MustCompile(`^[A-Za-z0-9_-]{16,}$`)

// longestName bounds a token or a host's name. As part of a pattern, it would take every node 100 KB.
const longestName = 200

// Config describes a shelter.
type Config struct {
	Dir    string       // the node's data folder
	Addr   *net.TCPAddr // where it listens
	Name   string       // the host that sheets give, or empty for the certificate's name or the machine's addresses
	Logger *slog.Logger
	// CertFile has a certificate that browsers already trust, and its key unless KeyFile does. Without, the node makes its own.
	CertFile, KeyFile string
}

// Shelter is the secrets of one node. Its methods may be called from any goroutine.
type Shelter struct {
	Config
	// HelpPoint gives the one that the node runs, if it is not nil. It is set before any sheet is served.
	HelpPoint func() HelpPoint

	tokens  atomic.Pointer[tokenSet]
	misses  map[api.Role]int      // of its file, since that was last read
	emptied map[api.Role]*os.File // see holdEmptied
	own     ownCertificates
	county  atomic.Pointer[tls.Certificate]
	spoilt  atomic.Bool // the county's files no longer hold one
	found   string      // in the county's files, when the log was last told of them
	told    time.Time
}

// Open reads the tokens, and makes those that are missing or damaged. It cannot fail, since no trouble with
// a file may keep residents from calling: a secret that cannot be saved serves all the same.
func Open(cfg Config) *Shelter {
	s := &Shelter{Config: cfg, misses: map[api.Role]int{}, emptied: map[api.Role]*os.File{}, own: ownCertificates{byHost: map[string]*tls.Certificate{}}}
	tokens := api.Tokens{}
	for _, role := range []api.Role{api.Crew, api.Desk, api.Metrics} {
		tokens[role] = keep(s, tokenFile(role), rand.Text, parseToken)
	}
	s.tokens.Store(new(tokenSet))
	s.setTokens(tokens)
	s.readTokens()
	if s.CertFile != "" {
		s.readCounty()
	}
	return s
}

// IsToken reports whether a node would take a file's bytes for a token.
func IsToken(data []byte) bool {
	text, _ := textfile.Read(bytes.NewReader(data), maxFileBytes)
	_, err := parseToken(text)
	return err == nil
}

func parseToken(text string) (string, error) {
	if text = strings.TrimSpace(text); len(text) > longestName || !wellFormedToken.MatchString(text) {
		return "", errors.New("a token has 16 to 200 letters, digits, - or _")
	}
	return text, nil
}

// keep returns the secret in a file, or else a fresh one. That is saved there unless the file could not be read,
// since printed sheets depend on what it may hold.
func keep[T any](s *Shelter, name string, fresh func() string, parse func(string) (T, error)) (secret T) {
	path := filepath.Join(s.Dir, "https", name)
	text, err := readText(path)
	for try := 0; unread(err) && try < rereads; try++ {
		time.Sleep(rereadDelay)
		text, err = readText(path)
	}
	if unread(err) {
		s.Logger.Error("a secret cannot be read, so another stands in for it until the node stops", "file", path, "cause", err)
		secret, _ = parse(fresh())
		return secret
	}
	if err == nil {
		if secret, err = parse(text); err == nil {
			return secret
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("a secret is replaced by a new one", "file", path, "cause", err)
	}
	text = fresh()
	damaged, _ := os.Stat(path)
	if err := writeText(path, text); err != nil {
		s.Logger.Warn("a new secret lasts only until the node stops", "file", path, "cause", err)
	} else if damaged != nil {
		_ = os.Chtimes(path, time.Time{}, damaged.ModTime()) // or else a restore takes it for the operator's change
	}
	secret, _ = parse(text) // a fresh one is well formed
	return secret
}

func unread(err error) bool {
	_, ofFile := errors.AsType[*fs.PathError](err)
	return ofFile && !errors.Is(err, fs.ErrNotExist)
}

func readText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return textfile.Read(file, maxFileBytes)
}

func writeText(path, text string) error {
	folder, err := vfs.Lock(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	return vfs.Replace(folder, filepath.Base(path), func(w io.Writer) error {
		_, err := io.WriteString(w, strings.TrimSpace(text)+"\n")
		return err
	})
}
