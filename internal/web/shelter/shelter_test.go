package shelter

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"html"
	"image/png"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/qrcode"
	"golang.org/x/text/encoding/unicode"

	"floodlight.example/floodlight/internal/web/api"
)

const host = "192.0.2.1"

// open may be given the files of the county's certificate and its key.
func open(dir string, county ...string) (s *Shelter, log *bytes.Buffer) {
	log, county = new(bytes.Buffer), append(county, "", "")
	return Open(Config{
		Dir: dir, Addr: &net.TCPAddr{IP: net.ParseIP(host), Port: 443}, CertFile: county[0], KeyFile: county[1], Logger: slog.New(slog.NewTextHandler(log, nil)),
	}), log
}

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	must(0, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestSecretsOutliveARestart(t *testing.T) {
	dir := t.TempDir()
	first, _ := open(dir)
	leaf := first.ownCertificate(host).Leaf
	second, log := open(dir)
	if !maps.Equal(first.Tokens(), second.Tokens()) || first.Tokens()[api.Crew] == first.Tokens()[api.Desk] || !leaf.Equal(second.ownCertificate(host).Leaf) || log.Len() > 0 {
		t.Errorf("the tokens were %v and are %v, or the certificate changed: %s", first.Tokens(), second.Tokens(), log)
	}
	roots := x509.NewCertPool()
	roots.AddCert(leaf)
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); err != nil || leaf.IsCA || leaf.NotAfter.Sub(leaf.NotBefore) > 825*day {
		t.Errorf("the certificate: %v; authority %v, from %v to %v", err, leaf.IsCA, leaf.NotBefore, leaf.NotAfter)
	}
}

func TestNoTroubleWithAFileStopsTheShelter(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"crew.token": "1234", "desk.token": "\uFEFFchosen-by-the-county\r\n", host + ".pem": selfSigned(host, time.Now().Add(-lifetime)), "localhost.pem": "\x00",
	} {
		must(0, writeText(filepath.Join(dir, "https", name), text))
	}
	s, log := open(dir)
	if len(s.Tokens()[api.Crew]) < 16 || s.Tokens()[api.Desk] != "chosen-by-the-county" {
		t.Errorf("the tokens are %v", s.Tokens())
	}
	for _, name := range []string{host, "localhost"} {
		if end := s.ownCertificate(name).Leaf.NotAfter; time.Until(end) < 365*day {
			t.Errorf("the certificate of %s ends at %v", name, end)
		}
	}
	if strings.Count(log.String(), "replaced") != 3 {
		t.Errorf("the log is %s", log)
	}

	s, log = open(write(t, "not a folder"))
	if s.Tokens()[api.Crew] == "" || s.ownCertificate(host).Leaf == nil || !strings.Contains(log.String(), "until the node stops") {
		t.Errorf("with no disk, the tokens are %v and the log is %s", s.Tokens(), log)
	}
}

func TestASecretThatCannotBeReadIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "https", "crew.token")
	must(0, os.Mkdir(filepath.Dir(path), 0o700))
	must(0, os.Symlink(dir, path)) // which opens, and fails to be read
	if s, log := open(dir); s.Tokens()[api.Crew] == "" || must(os.Lstat(path)).Mode().IsRegular() {
		t.Errorf("the file was replaced, or there is no token: %s", log)
	}
}

func TestOneRunWithAWrongClockKeepsTheCertificate(t *testing.T) {
	s, _ := open(t.TempDir())
	pinned := s.loadOwn(host, time.Now()).Leaf
	for _, wrong := range []time.Duration{-20 * 365 * day, 20 * 365 * day} {
		during := s.loadOwn(host, time.Now().Add(wrong)).Leaf
		if !s.loadOwn(host, time.Now()).Leaf.Equal(pinned) || wrong < 0 && !during.Equal(pinned) {
			t.Errorf("a clock that was off by %v changed it", wrong)
		}
	}
}

func TestCountyCertificateAsPeopleSaveIt(t *testing.T) {
	both := selfSigned("school.example.org", time.Now())
	block, key := pem.Decode([]byte(both))
	cert := string(pem.EncodeToMemory(block))
	for name, files := range map[string][2]string{
		"two files":  {cert, string(key)},
		"key first":  {string(key) + cert, string(key) + cert},
		"Notepad":    {"\uFEFF" + strings.ReplaceAll(cert, "\n", "\r\n"), "Bag Attributes\r\n" + string(key)},
		"PowerShell": {must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cert)), string(key)},
	} {
		s, log := open(t.TempDir(), write(t, files[0]), write(t, files[1]))
		if got := must(s.Certificate(&tls.ClientHelloInfo{})); !bytes.Equal(got.Leaf.Raw, block.Bytes) || s.Doors()[0].URL != "https://school.example.org/" || log.Len() > 0 {
			t.Errorf("%s: the doors are %v, and the log is %s", name, s.Doors(), log)
		}
	}
	for cause, files := range map[string][2]string{
		"not DER or PFX": {string(block.Bytes), string(key)},
		"password":       {cert, strings.ReplaceAll(string(key), "PRIVATE", "ENCRYPTED PRIVATE")},
		"does not match": {cert, selfSigned(host, time.Now())},
		"switched":       {string(key), cert},
	} {
		if _, err := loadCounty(write(t, files[0]), write(t, files[1])); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want the cause %q", err, cause)
		}
	}
	old := write(t, selfSigned("*.example.org", time.Now().Add(-lifetime)))
	if _, log := open(t.TempDir(), old); !strings.Contains(log.String(), "has ended") || !strings.Contains(log.String(), "another name") {
		t.Errorf("for an old wildcard, the log is %s", log)
	}
}

func TestEachSheetsCodeHoldsItsLink(t *testing.T) {
	s, _ := open(t.TempDir())
	const door = "https://" + host + "/"
	for path, want := range map[string]string{"/sheet": door, "/sheet/crew": door + "?token=" + s.Tokens()[api.Crew], "/sheet/desk": door + "?token=" + s.Tokens()[api.Desk]} {
		got := httptest.NewRecorder()
		s.Sheets()["GET "+path].ServeHTTP(got, httptest.NewRequest(http.MethodGet, path, nil))
		page := html.UnescapeString(got.Body.String())
		picture := must(base64.StdEncoding.DecodeString(regexp.MustCompile(`base64,([^"]+)`).FindStringSubmatch(page)[1]))
		code, err := qrcode.NewQRCodeReader().Decode(must(gozxing.NewBinaryBitmapFromImage(must(png.Decode(bytes.NewReader(picture))))),
			map[gozxing.DecodeHintType]any{gozxing.DecodeHintType_PURE_BARCODE: true})
		if err != nil || code.GetText() != want || !strings.Contains(page, ">"+want+"<") || strings.Count(page, "token=") != strings.Count(want, "token=") {
			t.Errorf("%s: the code is %v (%v), want %s, in\n%s", path, code, err, want, page)
		}
	}
}
