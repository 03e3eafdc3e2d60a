package call

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"strings"
)

const (
	runLetters  = 5 // 30 bits, which need only differ among the runs on one call
	onceLetters = 8
	// mostRuns is how many runs of one kind a message lists. Readers find the rest in those that it saw.
	mostRuns = 12
)

// Stamp names a message among those about its call. A run is what one phone writes while its node
// is sure to have all of it, so a node that restarts, or is restored, never uses a stamp twice.
type Stamp struct {
	Run string
	N   uint32 // from 1, with no gaps
}

// NewRun draws the name of a run.
func NewRun() string { return digest(rand.Text())[:runLetters] }

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(sum[:])
}

func (s Stamp) String() string {
	if s == (Stamp{}) {
		return ""
	}
	return s.Run + ":" + strconv.FormatUint(uint64(s.N), 10)
}

// parseStamp gives the zero Stamp for anything else. A run has no character that a list of stamps
// gives a meaning to, or that JSON would lengthen.
func parseStamp(text string) Stamp {
	run, number, _ := strings.Cut(text, ":")
	unfit := func(c rune) bool { return c <= ' ' || c > '~' || strings.ContainsRune(`,/"\`, c) }
	if n := parseNumber(number); n > 0 && run != "" && !strings.ContainsFunc(run, unfit) {
		return Stamp{run, n}
	}
	return Stamp{}
}

// parseNumber reads the N of a stamp. Anything else is zero.
func parseNumber(text string) uint32 {
	if n, err := strconv.ParseUint(text, 10, 31); err == nil {
		return uint32(n)
	}
	return 0
}

// stampOf names a message that has no stamp by its id, as a run of one.
func stampOf(p *Post) Stamp {
	if p.stamped() {
		return p.Stamp
	}
	return Stamp{hex.EncodeToString(p.Message.ID[:4]), 1}
}

// sinceText leaves out the message's own run. The zero Stamp is the call's first message.
func sinceText(since [details]Stamp, run string) string {
	var texts [details]string
	for i, s := range since {
		texts[i] = strings.TrimPrefix(s.String(), run+":")
	}
	return strings.TrimRight(strings.Join(texts[:], ","), ",")
}

func parseSince(text, run string) (since [details]Stamp) {
	for i, part := range strings.SplitN(text, ",", details+1) {
		if !strings.Contains(part, ":") {
			part = run + ":" + part
		}
		if i < details {
			since[i] = parseStamp(part)
		}
	}
	return since
}
