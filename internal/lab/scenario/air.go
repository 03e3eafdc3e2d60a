package scenario

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"math/bits"
	"time"
)

// Air is the [air] table. docs/engineer/air.md explains each setting.
type Air struct {
	Channels    int     `toml:"channels"`         // 0 means that the air is not shared
	ShareM      float64 `toml:"share_m,omitzero"` // 0 means range_m
	BasicMbitS  float64 `toml:"basic_mbit_s"`
	AccessUS    float64 `toml:"access_us"`
	HeaderBytes int     `toml:"header_bytes"`
	BurstMS     float64 `toml:"burst_ms"`
	Crossings   int     `toml:"crossings"`
	LinkSignal  bool    `toml:"link_signal"`
}

// MaxChannels is more than Wi-Fi has in all its bands.
const MaxChannels = 100

func defaultAir() Air {
	return Air{BasicMbitS: 6.5, AccessUS: 200, HeaderBytes: 80, BurstMS: 4, Crossings: 1}
}

// Shared reports whether phones must take turns on the air.
func (a *Air) Shared() bool { return a.Channels > 0 }

func (a *Air) check() error {
	return cmp.Or(
		Between("channels", a.Channels, 0, MaxChannels),
		Between("share_m", cmp.Or(a.ShareM, 1), 0.01, MaxMetres),
		Between("basic_mbit_s", a.BasicMbitS, minMbitS, maxMbitS),
		Between("access_us", a.AccessUS, 0, 1e6),
		Between("header_bytes", a.HeaderBytes, 0, math.MaxUint16),
		Between("burst_ms", a.BurstMS, 0, 1000),
		Between("crossings", a.Crossings, 1, 10),
	)
}

var errAirNeedsPlaces = errors.New("[air] goes by where phones are, and contacts.csv gives no places; remove one of the two")

func (s *Scenario) checkAirHasPlaces() error {
	if s.Contacts != nil && s.Air != defaultAir() {
		return errAirNeedsPlaces
	}
	return nil
}

// ShareM is how far from its sender a burst takes up the air.
func (s *Settings) ShareM() float64 { return cmp.Or(s.Air.ShareM, s.Radio.RangeM) }

// Post is a place at which bursts queue for the air. Posts stand on a grid, half of ShareM apart.
type Post struct{ Column, Line int64 }

// PostPlace is where a post stands, in metres.
func (s *Settings) PostPlace(p Post) (x, y float64) {
	pitch := s.ShareM() / 2
	// The outer conversions forbid a fused multiply-add in the caller.
	return float64(float64(p.Column) * pitch), float64(float64(p.Line) * pitch)
}

// Hears reports whether a post is within ShareM of a place.
func (s *Settings) Hears(p Post, x, y float64) bool {
	postX, postY := s.PostPlace(p)
	return noFarther(x-postX, y-postY, s.ShareM())
}

// Earshot is the posts that hear one place. Equal Earshots have the same posts.
type Earshot struct {
	corner Post
	mask   uint32 // a bit for each post of the square from that corner
}

const earshotSide = 5

// Earshot finds the posts that hear a place.
func (s *Settings) Earshot(x, y float64) Earshot {
	pitch := s.ShareM() / 2
	e := Earshot{corner: Post{int64(math.Floor(x/pitch)) - 2, int64(math.Floor(y/pitch)) - 2}}
	for i := range earshotSide * earshotSide {
		if s.Hears(e.post(i), x, y) {
			e.mask |= 1 << i
		}
	}
	return e
}

func (e Earshot) post(i int) Post {
	return Post{e.corner.Column + int64(i%earshotSide), e.corner.Line + int64(i/earshotSide)}
}

// Posts yields each of the posts.
func (e Earshot) Posts() iter.Seq[Post] {
	return func(yield func(Post) bool) {
		for left := e.mask; left != 0; left &= left - 1 {
			if !yield(e.post(bits.TrailingZeros32(left))) {
				return
			}
		}
	}
}

// AirPeriod is the time that one row of air.csv covers.
const AirPeriod = 10 * time.Second

// AirUse is one row of air.csv, without its phone: the bursts and beacons that ended in one period.
type AirUse struct {
	Period, Channel int32
	Airtime         time.Duration
	Bytes           int64 // with headers and tries
}
