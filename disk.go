package floodlight

import (
	"crypto/ed25519"
	"errors"
	"log/slog"

	"floodlight.example/floodlight/internal/keeper"
)

type disk struct{ keeper.Store }

func openDisk(string, int64, *slog.Logger) (*disk, error) {
	return nil, errors.New("the store is not built yet")
}
func (*disk) Signer() ed25519.PrivateKey       { return nil }
func (*disk) Close() error                     { return nil }
func (n *Node) runSyncs()                      {}
func (n *Node) runScrub()                      {}
func (n *Node) readForwards(*Page, int) error  { return nil }
func (n *Node) readBackwards(*Page, int) error { return nil }
func (n *Node) historyEnd() Cursor             { return 0 }
func (n *Node) describeDisk(*Status)           {}
