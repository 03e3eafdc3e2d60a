package roll

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/support/power"
)

const (
	// A link that comes back within lostAfter was never lost.
	lostAfter = 15 * time.Second
	// A word that arrives within lateBy of a link's loss may have crossed it.
	lateBy = 10 * time.Second
	// The other stations' words are read again after acquaintTime, and the power after powerTime.
	acquaintTime, powerTime = 5 * time.Second, 30 * time.Second

	countFile = "occupancy.json"
)

// SetPower is for a system that package power cannot ask.
func (h *Herald) SetPower(s power.Supply) { h.supply.Store(&s) }

// Radio gives the id of a node's gateway, and those of the gateways that it hears.
type Radio func() (own uint16, heard []uint16)

// SetGateway says that the station's words may be heard even with no link.
func (h *Herald) SetGateway(r Radio) { h.gateway.Store(&r) }

// Occupancy is how many people a station has inside.
type Occupancy struct {
	People  int       `json:"people"`
	Counted time.Time `json:"counted"`
}

func loadOccupancy(dataDir string) (count *Occupancy) {
	if text, err := os.ReadFile(filepath.Join(dataDir, folderName, countFile)); err != nil || json.Unmarshal(text, &count) != nil {
		return nil // until it is counted again
	}
	return count
}

// Count keeps how many people are inside, or with nil that nobody knows. The station's next word says it.
func (h *Herald) Count(ctx context.Context, people *int) error {
	var count *Occupancy
	switch {
	case h.Setting() == (Setting{}):
		return fmt.Errorf("%w: this node is not a station", call.ErrNotFound)
	case people != nil && (*people < 0 || *people > call.MaxPeople):
		return fmt.Errorf("%w: people must be from 0 to %d", call.ErrMalformed, call.MaxPeople)
	case people != nil:
		count = &Occupancy{*people, h.index.Now().UTC()}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.saving.Lock()
	err := saveAs(h.dir, countFile, count)
	h.saving.Unlock()
	if err == nil {
		h.count.Store(count)
		_ = h.speak(ctx) // or the word stays due
	}
	return err
}

// Occupancy is nil if nobody has counted, or the Herald is nil.
func (h *Herald) Occupancy() *Occupancy {
	if h == nil {
		return nil
	}
	return h.count.Load()
}

// ears know which of a station's neighbours are stations. Only those are named, so that no word says where a resident was.
type ears struct {
	byLink    map[uint32]short
	byGateway map[uint16]short
	heard     map[short]time.Time // of each listed station
	read      floodlight.Cursor
	readAt    time.Time
	missed    bool // readers take this station to be beyond a lost link

	peers   map[short]*bond
	supply  power.Supply
	powerAt time.Time
}

type bond struct {
	way  Way
	gone time.Time // since when it has not been heard directly, or zero
}

// acquaint lets a believed station have an id that another claims too, and otherwise the one that was heard last.
func (e *ears) acquaint(v *index.View, list *notice.List, now time.Time) {
	if e.heard != nil && (v.End() == e.read || now.Sub(e.readAt).Abs() < acquaintTime) {
		return
	}
	e.byLink, e.byGateway, e.heard, e.read, e.readAt = map[uint32]short{}, map[uint16]short{}, map[short]time.Time{}, v.End(), now
	all, own, named := v.Stations(), shortOf(v.Reader().Identity), false
	slices.SortFunc(all, func(a, b index.Station) int { return cmp.Or(credit(v, a)-credit(v, b), a.Heard.Compare(b.Heard)) })
	for _, s := range all {
		who := shortOf(s.Message.Origin)
		if said, ok := parseVitals(s.Vitals); ok && !s.Message.Origin.Equal(v.Reader().Identity) {
			e.byLink[said.linkID], e.byGateway[said.gatewayID], e.heard[who] = who, who, s.Heard
			named = named || slices.ContainsFunc(said.peers, func(p peer) bool { return p.lost && p.who == own })
		}
	}
	delete(e.byLink, 0)
	delete(e.byGateway, 0)
	e.missed = named && seemsUnheard(v, list)
}

// seemsUnheard reads the stations' words as a desk does.
func seemsUnheard(v *index.View, list *notice.List) bool {
	stations, _ := Call(v, list)
	own := slices.IndexFunc(stations, func(s Station) bool { return s.Own })
	if own < 0 {
		return false
	}
	stations[own].Own = false
	_, _, unheard := newGraph(stations, v.Reader().Now).cuts()
	return unheard[own]
}

func credit(v *index.View, s index.Station) int {
	if v.Reader().Roster.Of(s.Message.Origin, false).Believed() {
		return 1
	}
	return 0
}

// recall takes up the links of the station's last run, so that one which is cut meanwhile is named too.
func (e *ears) recall(said index.Station, now time.Time) {
	e.peers = map[short]*bond{}
	before, _ := parseVitals(said.Vitals)
	for _, p := range before.peers {
		if e.peers[p.who] = (&bond{p.way, now}); p.lost {
			e.peers[p.who].gone = said.Heard.Add(-p.lostFor)
		}
	}
}

func (h *Herald) vitals(v *index.View, list *notice.List, said index.Station, now time.Time) vitals {
	e, status := &h.ears, h.node.Status()
	if e.acquaint(v, list, now); e.peers == nil {
		e.recall(said, now)
	}
	if given := h.supply.Load(); given != nil {
		e.supply = *given
	} else if now.Sub(e.powerAt).Abs() > powerTime {
		e.supply, e.powerAt = power.Ask(), now
	}
	own, hears := vitals{power: e.supply, linkID: status.LinkID}, map[short]Way{}
	if count := h.count.Load(); count != nil {
		own.inside, own.countedAgo = &count.People, now.Sub(count.Counted)
	}
	if radio := h.gateway.Load(); radio != nil {
		var heard []uint16
		own.gatewayID, heard = (*radio)()
		for _, id := range heard {
			if who, known := e.byGateway[id]; known {
				hears[who] = Gateway
			}
		}
	}
	for _, l := range status.Links {
		switch who, known := e.byLink[l.ID]; {
		case !known:
			own.others++
		case l.Path == floodlight.PathThin || l.Path == floodlight.PathMarked:
			hears[who] = Thin
		default:
			hears[who] = Direct
		}
	}
	own.peers = e.follow(hears, now)
	return own
}

// follow returns those that are lost first. One that has been heard by another way since is forgotten.
func (e *ears) follow(hears map[short]Way, now time.Time) (all []peer) {
	for who, way := range hears {
		e.peers[who] = &bond{way: way}
	}
	var lost []peer
	for _, who := range slices.Sorted(maps.Keys(e.peers)) {
		b := e.peers[who]
		if hears[who] == "" && (b.gone.IsZero() || b.gone.After(now)) {
			b.gone = now
		}
		switch heard, listed := e.heard[who]; {
		case b.gone.IsZero() || now.Sub(b.gone) < lostAfter:
			all = append(all, peer{who: who, way: b.way})
		case !listed || heard.After(b.gone.Add(lateBy)):
			delete(e.peers, who)
		default:
			lost = append(lost, peer{who, b.way, true, now.Sub(b.gone)})
		}
	}
	return append(lost[:min(len(lost), max(mostPeers/2, mostPeers-len(all)))], all...)
}

// newsBeside reports whether a desk would act on the difference from what was told, and whether that is the loss of a link.
func (v vitals) newsBeside(told vitals) (news, loss bool) {
	up := func(peers []peer) (all []short) {
		for _, p := range peers[:min(len(peers), mostPeers)] {
			if !p.lost {
				all = append(all, p.who)
			}
		}
		return all
	}
	was, is := up(told.peers), up(v.peers)
	loss = slices.ContainsFunc(was, func(who short) bool { return !slices.Contains(is, who) })
	recounted := (v.inside == nil) != (told.inside == nil) || v.inside != nil && *v.inside != *told.inside
	return !slices.Equal(was, is) || recounted || v.power.Battery != told.power.Battery || v.power.Low() != told.power.Low() || v.gatewayID != told.gatewayID, loss
}
