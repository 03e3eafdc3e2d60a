// Package station puts together a node that understands calls, for the libraries that embed one.
package station

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/trust"
)

// MostEnded is how many of the notices that have ended are listed.
const MostEnded = 100

// Station is a node, with what reads and writes its calls.
type Station struct {
	Node   *floodlight.Node
	Index  *index.Index
	Writer *act.Writer
	Herald *roll.Herald

	dir     string
	trusted *trust.Watch
	release func()
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Open starts a node with the trusted keys of its folder. indexBytes is index.Options.MaxBytes.
func Open(cfg floodlight.Config, indexBytes int) (*Station, error) {
	trusted := trust.NewWatch(cfg.Dir, cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)))
	cfg.Meanings = meanings.Calls(trusted.Promptly)
	node, err := floodlight.Open(cfg)
	if err != nil {
		return nil, err
	}
	_ = trust.SetAside(cfg.Dir) // if it fails, EditTrust says so
	calls := index.New(node, index.Options{Dir: cfg.Dir, MaxBytes: indexBytes, Now: cfg.Clock})
	calls.FollowTrust(trusted.Keys)
	ctx, stop := context.WithCancel(context.Background())
	s := &Station{Node: node, Index: calls, Writer: act.NewWriter(node, calls), Herald: roll.NewHerald(node, calls, cfg.Dir), dir: cfg.Dir, stop: stop}
	s.trusted, s.release = trusted, trusted.Hold()
	go s.Writer.WatchFollowUps(func() {})
	s.running.Go(func() { s.Herald.Run(ctx) })
	return s, nil
}

// Close frees the folder.
func (s *Station) Close() error {
	s.stop()
	s.running.Wait()
	s.Index.Close()
	defer s.release()
	return s.Node.Close()
}

// EditTrust changes the trusted keys, in the folder too.
func (s *Station) EditTrust(change func(call.Trust)) error {
	defer s.trusted.Reread()
	return trust.Edit(s.dir, func(keys call.Trust) error {
		change(keys)
		return nil
	})
}

// Notices returns those in force, by priority and then the latest first. Up to MostEnded others follow.
func (s *Station) Notices(ctx context.Context) ([]notice.Notice, error) {
	list, err := s.Index.NoticeList(ctx)
	if err != nil {
		return nil, err
	}
	return list.First(MostEnded), nil
}
