// Package matters tells a node which calls to name first to a neighbour that is behind, and which calls and unread
// lines of threads to keep on a full disk.
package matters

import (
	"context"
	"errors"
	"hash/maphash"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/talk"
)

const (
	// mostCalls bounds the memory of a list. The search brings the others, the newest first.
	mostCalls = 1 << 16
	// indexPatience is how long the index may take over what it has not read, before a survey stands in for it.
	indexPatience = time.Second / 2
	// Only the index knows of threads, so it has longer for those.
	threadPatience = 5 * time.Second
	// The index dates an end by this node's clock, and a neighbour's lack is by the senders'.
	clockSlack = 10 * time.Minute
)

var errCut = errors.New("the index has no room for all of the calls")

// Calls ranks those of one node.
type Calls struct {
	node      *floodlight.Node
	index     *index.Index
	isStation func() bool
	verdict   verdicts
	unread    []index.Brief // as last found
}

// New returns the ranker of a node. It uses the index only if others do, since that takes far more memory than a relay has need of.
func New(node *floodlight.Node, x *index.Index, isStation func() bool) *Calls {
	return &Calls{node: node, index: x, isStation: isStation}
}

// Rank is a floodlight.Ranker. A guess will do for a neighbour, and for the node's own disk until there is better.
func (c *Calls) Rank(ctx context.Context, lack floodlight.Lack) (floodlight.Ranking, error) {
	reader := c.index.Reader(c.node.Status())
	s := survey{Survey: floodlight.Survey{Node: c.node}, reader: reader, seed: maphash.MakeSeed()}
	lines := c.lines(ctx, lack)
	if c.index.InUse() {
		if briefs, err := c.indexed(ctx, lack, s); err == nil {
			return floodlight.Ranking{Matters: mattersOf(append(briefs, lines...), lack)}, nil
		}
	}
	if lack.Own && lack.Again {
		s.verdicts = &c.verdict
	}
	briefs, err := s.briefs(ctx, lack)
	return floodlight.Ranking{Matters: mattersOf(append(briefs, lines...), lack), Partial: lack.Own && !lack.Again}, err
}

// lines are those of threads that the node is to keep. The last list stands while the index is far behind.
func (c *Calls) lines(ctx context.Context, lack floodlight.Lack) []index.Brief {
	if !lack.Own || !talk.TakesPart(c.index, c.node.Status(), c.isStation) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, threadPatience)
	defer cancel()
	var found []index.Brief
	if c.index.ReadAll(ctx, func(v *index.View) { found = talk.Unread(v) }) == nil {
		c.unread = found
	}
	return c.unread
}

func (c *Calls) indexed(ctx context.Context, lack floodlight.Lack, s survey) (briefs []index.Brief, err error) {
	ctx, cancel := context.WithTimeout(ctx, indexPatience)
	defer cancel()
	cut := false
	err = c.index.ReadAll(ctx, func(v *index.View) {
		briefs, cut = nil, v.Cut()
		for b := range v.InForce(lack.Until, lack.Since.Add(-clockSlack)) {
			if len(b.Places) > floodlight.MaxMatter {
				b.Places = placesOf(s.glancesOf(v.Posts(b.ID)))
			}
			if len(b.Places) > 1 || !b.Sent.Before(lack.Since) {
				briefs = append(briefs, b)
			}
		}
	})
	if err == nil && cut {
		err = errCut
	}
	return briefs, err
}

func mattersOf(all []index.Brief, lack floodlight.Lack) []floodlight.Matter {
	matters := make([]floodlight.Matter, min(len(all), mostCalls))
	order := inOrder(all, lack.Until)
	if lack.Own {
		order = shareRoom(all, order)
	}
	for i, at := range order[:len(matters)] {
		matters[i] = floodlight.Matter{Places: all[at].Places, Over: !all[at].Ended.IsZero()}
	}
	return matters
}
