package gateway

import (
	"math"
	"time"
)

// manyPieces is a lack that takes more than a lost packet or two to explain.
const manyPieces = 8

// hopeful is how many askings in vain it takes before they only ever slow down.
const hopeful = 3

// asking is the state of a gateway whose neighbours have something that it lacks. It asks by sending a
// digest alone, with the best of them as its heir. Any that hears it may answer.
type asking struct {
	behind    bool
	waitFrom  time.Duration // the next asking is timed from here
	surveyAt  time.Duration // but if it stays behind until then, it surveys, since what it lacks may be old
	askedAt   time.Duration
	vain      float64       // askings that have brought nothing. On a poor link each counts for less
	surveyed  bool          // the last was a survey
	historyAt time.Duration // when history last came. More of it is then probably missing
	backAt    time.Duration // when it started, or last heard the channel after a long silence
	lastHeard time.Duration
}

// progressed notes a new piece.
func (g *Gateway) progressed(p *piece) {
	if g.isHistory(p) {
		g.historyAt, g.found = g.now, true
	}
	if p.born < g.askedAt {
		g.vain = 0
	}
}

func (g *Gateway) catchingUp() bool {
	return g.now-g.historyAt < lately/2 || g.now-g.backAt < lately
}

// listened notes any packet.
func (g *Gateway) listened() {
	if g.now-g.lastHeard > 6*g.beatGap() {
		g.backAt = g.now
	}
	g.lastHeard = g.now
}

// missedWhileAway reports whether the neighbours probably got a piece of this birth long before this gateway.
func (g *Gateway) missedWhileAway(born time.Duration) bool {
	return born < g.backAt && (g.now-g.backAt < 2*lately || g.outnumbered() && g.catchingUp())
}

// returned reports whether a neighbour has started anew, well after this gateway. It may have old calls that are news to the county.
func (g *Gateway) returned(neighbour int) bool {
	const together = 30 // turns
	return g.peers[neighbour].backAt > g.backAt+g.span(together)
}

// renewed is the age at which to take a piece that came alone. A little history that is new to a settled gateway is new
// to those beyond it too, and would otherwise wait for a survey at every hop.
func (g *Gateway) renewed(from int, p *packet) age {
	if p.labels[0].age >= oldest && p.tier < backlogTier && (g.returned(from) || !g.missedWhileAway(longAgo)) {
		return ageOf(time.Minute)
	}
	return p.labels[0].age
}

// source is the best neighbour to ask, or none, and whether any that is ahead has more to send anyway.
func (g *Gateway) source() (best int, atWork bool) {
	best = none
	var most float64
	for _, e := range g.around(self) {
		if p := &g.peers[e.to]; p.patience > 0 && g.spent(e.to) < 1 && (p.ahead() || g.isLoose(p.fragment)) {
			// Each asking in vain goes to another, since not all have all.
			chance := float64(mix(uint64(p.id)+uint64(g.askedAt))%100) / 100
			score := float64(e.quality) * (1 + 0.15*chance*g.vain) * math.Pow(spentHeir, g.spent(e.to))
			if atWork = atWork || g.hasMore(e.to); score > most {
				best, most = e.to, score
			}
		}
	}
	return best, atWork
}

func (g *Gateway) planSurvey() {
	every := surveyEvery * math.Pow(g.fragments, surveyByFragments)
	if g.catchingUp() {
		every *= catchUpShare
	}
	g.surveyAt = g.now + g.span(every*(0.7+0.6*g.luck))
}

// askDue waits longer after each asking in vain, so that a difference which cannot be mended costs little.
func (g *Gateway) askDue() time.Duration {
	const growth, mostGrowths = 1.75, 13
	const leastAgain = 0.1 // turns, however few its rivals
	source, atWork := g.source()
	if source != none && !g.behind {
		g.waitFrom, g.surveyed = g.now, false
		if g.planSurvey(); g.ignoredAt > g.askedAt { // those askings were for a rift
			g.vain = 0
		}
	}
	if g.behind = source != none; !g.behind {
		return never
	}
	if g.hasTurn() {
		return g.yieldTill
	}
	wait := askAfter * (0.5 + g.luck)
	if atWork {
		wait += askAfterWork
	}
	again := when(g.vain == 0, 0) * math.Pow(growth, min(g.vain-1, mostGrowths))
	wait += askAgainAfter * again
	wait *= math.Pow(g.company(), askByNeighbours) * math.Pow(oldLackAsk, min(float64(g.oldestShut())/float64(g.span(100)), 1.5))
	wait *= g.fragments * math.Pow(leadAsk, g.lead(source))
	due := g.waitFrom + g.span(max(wait*g.calmly(calmAsk)*math.Pow(g.rivalry(), askByRivalry), leastAgain*again))
	if g.vain <= hopeful {
		due = min(due, g.surveyAt)
	}
	window := askWindow * math.Pow(silentAsk, min(max(float64(g.quietFrom-g.sentAt)/float64(g.span(40)), 0), 1.5))
	return max(due, g.heldUntil+g.span(askGap+window*g.rivalry()*g.draw*(1+askWindowBusy*g.busyness())))
}

// mustSurvey is true when a survey goes before this gateway's own offers.
func (g *Gateway) mustSurvey() bool { return g.behind && g.now >= g.surveyAt && g.vain <= hopeful }

func (g *Gateway) addAsking(p *packet, source int) {
	old := g.vain >= 1.3 || g.outnumbered() || g.catchingUp() || g.now >= g.surveyAt || g.returned(source) && g.now-g.peers[source].backAt < lately
	// A survey that cannot hold all history takes turns with the plain digest.
	if g.surveyed = old && (!g.surveyed || g.surveysAll() || g.found); g.surveyed {
		g.addSurvey(p)
		g.planSurvey()
	} else {
		g.addRecent(p, g.span(askingSpan), askingBitsEach, nil)
	}
	quality := float64(g.said[self][source])
	there := max(quality*quality, 0.2) // and back
	g.vain, g.askedAt, g.waitFrom = g.vain+there, g.now, g.now
	for i := range g.peers {
		g.peers[i].patience -= there
	}
}
