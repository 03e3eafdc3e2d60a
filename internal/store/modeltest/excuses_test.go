package modeltest

import (
	"maps"
	"math"
	"slices"
	"testing"
)

// excuse is a reason for which the model lets pass what it would otherwise fail. Each is counted where it decides a
// check, so that a store which leans on one more than it did fails too.
type excuse string

const (
	refusedOnAFailingDisk excuse = "an SOS is refused within a second of a failed call"
	refusedOnAFullDisk    excuse = "an SOS is refused on a full disk with no reserve"
	refusedWithNoInodes   excuse = "an SOS is refused with no inodes"
	refusedAtTheLimit     excuse = "an SOS is refused since own messages fill the limit"
	savedDestroyed        excuse = "damage or an unpacking has taken every copy of a saved message"
	savedUncopied         excuse = "a running copy lacks a saved message that was packed for its inode"
	othersLost            excuse = "a message is lost with damage, or with a file that a copy has missed"
	orderUncopied         excuse = "a running copy lacks an order that was mended meanwhile"
	endLost               excuse = "damage has taken the end of history"
	logInMemory           excuse = "a crash or a copy lacks a log that was only in memory"
	olderNotRestored      excuse = "a restore leaves out the backup's older messages"
	twinOfAForgottenKey   excuse = "a twin is handed over, since its first key is forgotten"
	twinOfAListedKey      excuse = "a twin is handed over, since only a resume had listed it"
	cameAgain             excuse = "a given-up message comes again after a restore"
	cursorOfAMixture      excuse = "a cursor is refused after a restore"
	cursorAfterDamage     excuse = "a cursor is refused after damage"
	receiptRefused        excuse = "a receipt is refused after damage or a restore"
	tooFewGivenUp         excuse = "given_up leaves out listed ids that the store has no key for"
	neverReported         excuse = "a message that a start gave up unseen may be unreported"
	overTheLimit          excuse = "the limit is passed for an SOS or a mark while the disk fails"
	keysOverTheLimit      excuse = "the limit is passed by keys that were made for a higher one"
	tooCrowdedToCheck     excuse = "own messages crowd the folder, so no catch-up is checked"
	resumeTooLong         excuse = "a resume is too long for the limit, so no catch-up is checked"
)

// world is a kind of life.
type world int

const (
	plainWorld world = iota
	blocksWorld
	restoresWorld
	upgradedWorld
	upgradedFullWorld
	worlds
)

// usualPer1000 is how many lives in 1,000 of each world need an excuse, rounded up. journal/design/store-model.md has the runs.
var usualPer1000 = map[excuse][worlds]float64{
	refusedOnAFailingDisk: {194, 333, 161, 193, 186},
	refusedOnAFullDisk:    {39, 188, 26, 35, 33},
	refusedWithNoInodes:   {0, 1, 0, 0, 0},
	refusedAtTheLimit:     {3, 16, 5, 5, 13},
	savedDestroyed:        {15, 16, 7, 22, 65},
	savedUncopied:         {0, 2, 0, 0, 0},
	othersLost:            {124, 130, 219, 159, 270},
	orderUncopied:         {0, 0, 1, 0, 0},
	endLost:               {2, 17, 17, 3, 2},
	logInMemory:           {4, 16, 2, 6, 2},
	olderNotRestored:      {0, 0, 202, 0, 0},
	twinOfAForgottenKey:   {3, 4, 5, 4, 10},
	twinOfAListedKey:      {0, 0, 0, 0, 0},
	cameAgain:             {2, 3, 2, 1, 1},
	cursorOfAMixture:      {2, 3, 2, 2, 3},
	cursorAfterDamage:     {12, 10, 398, 12, 25},
	receiptRefused:        {249, 255, 333, 267, 263},
	tooFewGivenUp:         {5, 4, 3, 3, 0},
	neverReported:         {19, 14, 29, 24, 20},
	overTheLimit:          {2, 1, 1, 0, 0},
	keysOverTheLimit:      {2, 1, 0, 1, 9},
	tooCrowdedToCheck:     {46, 74, 46, 52, 56},
	resumeTooLong:         {1, 2, 2, 2, 2},
}

func (l *life) excuse(e excuse) {
	if _, capped := usualPer1000[e]; !capped {
		l.fail("this excuse has no cap: %s", e)
	}
	if !l.excused[e] {
		l.note("excused: %s", e)
	}
	l.excused[e] = true
}

// excuseIf returns its condition.
func (l *life) excuseIf(applies bool, e excuse) bool {
	if applies {
		l.excuse(e)
	}
	return applies
}

// mostExcused is the cap for some lives. Any change to the store's calls deals each seed a new life, so it is the count
// that the usual rate passes in one run of 10,000. That rate is taken a little higher, for the error of measuring it.
func mostExcused(per1000 float64, lives int) int {
	chance, n, below := min((1.1*per1000+1)/1000, 1), float64(lives), 0.0
	logFactorial := func(x float64) float64 { log, _ := math.Lgamma(x + 1); return log }
	for k := 0.0; k < n && chance < 1; k++ {
		below += math.Exp(logFactorial(n) - logFactorial(k) - logFactorial(n-k) + k*math.Log(chance) + (n-k)*math.Log1p(-chance))
		if below > 1-1e-4 {
			return int(k)
		}
	}
	return lives
}

// runLives runs so many from the first seed on, and fails if too many of them need some excuse.
func runLives(t *testing.T, in world, count uint64, run func(seed uint64) *life) counts {
	all, excused := counts{}, map[excuse]int{}
	for i := range count {
		l := run(*firstSeed + i)
		all.add(l.counts)
		for e := range l.excused {
			excused[e]++
		}
	}
	for _, e := range slices.Sorted(maps.Keys(excused)) {
		used, most := excused[e], mostExcused(usualPer1000[e][in], int(count))
		if t.Logf("%5d of %d lives, at most %d: %s", used, count, most, e); used > most {
			t.Errorf("%d of %d lives need an excuse that at most %d may: %s", used, count, most, e)
		}
	}
	return all
}

func TestCapOfAnExcuseFollowsItsRate(t *testing.T) {
	for _, c := range []struct {
		per1000     float64
		lives, want int
	}{{0, 200, 3}, {100, 200, 40}, {100, 2000, 276}, {1000, 24, 24}} {
		if got := mostExcused(c.per1000, c.lives); got != c.want {
			t.Errorf("%v in 1,000 allow %d of %d lives, want %d", c.per1000, got, c.lives, c.want)
		}
	}
}
