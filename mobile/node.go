// Package mobile is a Floodlight node for Android and iOS apps, in the types that gobind can bind.
//
// Ids, keys and receipts are hex strings, cursors are 64-bit integers, and times are Unix seconds.
// Every method of Node may wait for the disk, so call none on the UI thread. docs/developer/mobile.md is the guide.
package mobile

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/support/logqueue"
	"floodlight.example/floodlight/internal/support/power"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// The kinds of message, and the size of the longest body.
const (
	KindSOS      = "sos"
	KindStatus   = "status"
	MaxBodyBytes = floodlight.MaxBodyBytes
)

// callsBytes is small, since a phone gives an app little memory.
const callsBytes = 24 << 20

// Logger hears of damage, disk trouble and copies of the folder. It is called from a thread of its own, and misses lines if it falls far behind.
type Logger interface {
	Log(line string)
}

type logWriter struct{ Logger }

func (w logWriter) Write(line []byte) (int, error) {
	if w.Logger != nil {
		w.Log(strings.TrimSpace(string(line)))
	}
	return len(line), nil
}

// Config says how to open a node.
type Config struct {
	// Dir is the data folder. Keep it out of the system's backups, which would copy its key to other phones.
	Dir string
	// MaxBytes limits the size of the folder. With zero it takes half of the disk's free space.
	MaxBytes int64
	// LAN links the node to others on the same Wi-Fi, Bluetooth to those near it, and Radio over a medium of the app's own.
	// With none it is alone.
	LAN       *LAN
	Bluetooth *Bluetooth
	Radio     Radio
	// Logger may be left out.
	Logger Logger
}

// NewConfig makes a configuration with only a data folder.
func NewConfig(dir string) *Config { return &Config{Dir: dir} }

// Node is one phone in the mesh. Its methods may be called from any thread.
type Node struct {
	node       *floodlight.Node
	station    *station.Station
	log        *logqueue.Writer
	batteryLow *atomic.Bool
}

// Open starts a node and its radio.
func Open(config *Config) (_ *Node, err error) {
	if config == nil {
		return nil, malformed(errors.New("a node needs a Config"))
	}
	if runtime.GOOS == "android" && os.Getenv("TMPDIR") == "" { // an app cannot write in Go's default
		_ = os.Setenv("TMPDIR", filepath.Dir(config.Dir)) // a path that this refuses fails below
	}
	log := logqueue.New(logWriter{config.Logger})
	defer func() {
		if err != nil {
			log.Close()
		}
	}()
	cfg := floodlight.Config{Dir: config.Dir, MaxBytes: config.MaxBytes, Logger: slog.New(slog.NewTextHandler(log, nil))}
	if cfg.Radio, err = config.radio(cfg.Logger); err != nil {
		return nil, err
	}
	batteryLow := new(atomic.Bool)
	cfg.BatteryLow = func() bool { return batteryLow.Load() || power.Low() }
	s, err := station.Open(cfg, callsBytes)
	if err != nil {
		return nil, coded(err)
	}
	return &Node{node: s.Node, station: s, log: log, batteryLow: batteryLow}, nil
}

// SetBattery takes each change of the device's charge. Under 15%, and not charging, the node relays only where there is
// no other way. That takes up to half a minute. A negative percent means that it is not known.
func (n *Node) SetBattery(percent int, charging bool) {
	n.batteryLow.Store(power.LowAt(percent, charging))
	n.station.Herald.SetPower(power.Of(percent, charging))
}

// Close leaves the mesh, stops the radio and frees the folder. Calls that are waiting fail with "closed".
func (n *Node) Close() error {
	defer n.log.Close()
	return coded(n.station.Close())
}

// Send saves a message, and returns its id once it is durable. A retry with the same idempotency key,
// kind and body is the same message, across restarts too; an empty key makes every send a new one.
// While the mesh is full a status can take half a minute. An SOS never waits for that.
func (n *Node) Send(kind string, body []byte, idempotencyKey string) (Result, error) {
	parsed, err := floodlight.ParseKind(kind)
	if err != nil {
		return noText, coded(floodlight.ErrKind)
	}
	id, err := n.node.Send(context.Background(), parsed, body, idempotencyKey)
	if err != nil {
		return noText, coded(err)
	}
	return textOf(id.String()), nil
}

// Status is a snapshot of a node.
type Status struct {
	// Identity is the node's key, and Fingerprint is a short form of it for people to compare.
	Identity, Fingerprint string
	// Links is how many neighbours the node has. With none, what is saved stays here for now.
	Links int
	// CatchingUp says that the node may be behind, and Missing about how many messages are still to come.
	CatchingUp bool
	Missing    int
	// MeshFull and DiskRefusing say that status messages are being refused.
	MeshFull, DiskRefusing bool
	// Messages is how many the node holds, in DiskBytes.
	Messages  int
	DiskBytes int64
	// End is the cursor at the end of history.
	End int64
	// JSON has these and every other figure, as GET /v1/status gives them.
	JSON string
}

// Status describes the node.
func (n *Node) Status() *Status {
	s := n.node.Status()
	doc, _ := json.Marshal(schema.FromStatus(s, "")) // numbers and plain text always encode
	return &Status{
		Identity: hex.EncodeToString(s.Identity), Fingerprint: s.Fingerprint, Links: len(s.Links), CatchingUp: s.CatchingUp,
		Missing: s.Missing, MeshFull: s.MeshFull, DiskRefusing: s.DiskRefusing,
		Messages: s.Messages, DiskBytes: s.DiskBytes, End: int64(s.End), JSON: string(doc),
	}
}
