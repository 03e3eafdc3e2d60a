// Package station puts together a node that understands calls. The command, the libraries and the app all start here.
package station

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/checkins"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/matters"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/dispatch/trust"
	"floodlight.example/floodlight/internal/support/alarm"
)

// MostEnded is how many of the notices that have ended are listed.
const MostEnded = 100

// stopPatience is how long Close waits for the station's own work, which a disk that hangs may hold.
const stopPatience = 2 * time.Second

// Station is a node, with what reads and writes its calls.
type Station struct {
	Node    *floodlight.Node
	Index   *index.Index
	Writer  *act.Writer
	Herald  *roll.Herald
	Talk    *talk.Writer
	Trusted *trust.Watch

	dir     string
	release func()
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Open is OpenAttended for a phone or a program, where nobody can mend a damaged list of trusted keys.
func Open(cfg floodlight.Config, indexBytes int) (*Station, error) {
	s, err := OpenAttended(cfg, indexBytes)
	if err == nil {
		_ = trust.SetAside(cfg.Dir) // if it fails, EditTrust says so
	}
	return s, err
}

// OpenAttended starts a node with the trusted keys of its folder, and all that it says unasked.
// indexBytes is index.Options.MaxBytes.
func OpenAttended(cfg floodlight.Config, indexBytes int) (*Station, error) {
	trusted := trust.NewWatch(cfg.Dir, cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)))
	cfg.Meanings = meanings.Calls(trusted.Promptly)
	var ranker *matters.Calls
	assembled := make(chan struct{})
	defer close(assembled)
	cfg.Ranker = func(ctx context.Context, lack floodlight.Lack) (floodlight.Ranking, error) {
		<-assembled
		return ranker.Rank(ctx, lack)
	}
	node, err := floodlight.Open(cfg)
	if err != nil {
		return nil, err
	}
	options := index.Options{Dir: cfg.Dir, MaxBytes: indexBytes, Now: cfg.Clock}
	if cfg.Clock == nil {
		options.Now = time.Now
		options.BootID, options.Booted = alarm.Boot()
	}
	options.Upgraded = trust.Upgraded(cfg.Dir, call.Upgrade{End: node.Status().End, At: options.Now()})
	calls := index.New(node, options)
	calls.FollowTrust(trusted.Keys)
	ctx, stop := context.WithCancel(context.Background())
	s := &Station{Node: node, Index: calls, Writer: act.NewWriter(node, calls), Herald: roll.NewHerald(node, calls, cfg.Dir), dir: cfg.Dir, stop: stop}
	ranker = matters.New(node, calls, s.isStation)
	s.Talk, s.Trusted, s.release = talk.NewWriter(calls, act.Directly(node)), trusted, trusted.Hold()
	go s.Writer.WatchFollowUps(func() {})
	for _, work := range []func(context.Context){s.Herald.Run, s.sendEnds, s.keepCallsReady, s.keepKeys, s.keepThreads, s.passCheckIns} {
		s.running.Go(func() { work(ctx) })
	}
	return s, nil
}

// office is the name under which the node trusts its own key, or empty.
func (s *Station) office() string {
	status := s.Node.Status()
	return s.Index.Reader(status).Trust.Name(status.Identity)
}

// keepCallsReady keeps a desk's index up to date, so that no request waits for a long stretch of history.
func (s *Station) keepCallsReady(ctx context.Context) {
	for {
		if s.office() != "" {
			_ = s.Index.NoteClock() // the next turn tries again
			_, _ = s.Index.Notices(ctx)
			_ = s.Index.ReadAll(ctx, func(*index.View) {})
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(index.IdleTime / 3):
		}
	}
}

func (s *Station) isStation() bool { return s.Herald.Setting() != roll.Setting{} }

func (s *Station) keepKeys(ctx context.Context) { s.Writer.KeepKeys(ctx, s.isStation) }

func (s *Station) keepThreads(ctx context.Context) { talk.Keep(ctx, s.Node, s.Index, s.isStation) }

func (s *Station) passCheckIns(ctx context.Context) { checkins.Pass(ctx, s.Node, s.dir) }

// Close frees the folder.
func (s *Station) Close() error {
	s.stop()
	stopped := make(chan struct{})
	go func() {
		if s.running.Wait(); s.office() != "" { // it may have become a desk since the last turn
			_ = s.Index.NoteClock()
		}
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(stopPatience):
	}
	s.Index.Close()
	defer s.release()
	return s.Node.Close()
}

// EditTrust changes the trusted keys, in the folder too.
func (s *Station) EditTrust(change func(call.Trust)) error {
	defer s.Trusted.Reread()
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
