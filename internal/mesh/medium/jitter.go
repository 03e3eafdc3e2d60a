package medium

import (
	"slices"
	"time"
)

// Some networks delay frames unevenly whatever the mesh sends, as Wi-Fi does when stations save power. To send less would
// not cure that, so it must have no price. It shows while the mesh sends too little to fill any air.
const (
	// The jitter is judged by the last jitterFrames of such a time, once there are half as many and it has lasted for
	// leastQuiet. A crowd that is making its links is busy for a few seconds, though some of its phones are not.
	jitterFrames, leastQuiet = 32, 15 * time.Second
	// An idle mesh's own frames come in waves, with each heartbeat. Those delay most frames by less than
	// wavePerPhone for each of its phones, or else leastWave.
	leastWave, wavePerPhone = 30 * time.Millisecond, time.Millisecond
	// A few messages can fill very slow air. So more than mostBesideTraffic is excused only if it shows without any.
	mostBesideTraffic = 400 * time.Millisecond
)

// jitter is the delay that is not of the mesh's making.
type jitter struct {
	quiet  time.Duration // for so long the mesh has sent that little
	count  int           // of the frames in that time
	phones int           // in the node's cluster
	wave   time.Duration
	delays [jitterFrames]time.Duration
	most   time.Duration

	traffic bool          // messages are on their way
	calm    time.Duration // most, when last none were
}

// SetTraffic says whether any message may be on its way round the mesh.
func (m *Medium) SetTraffic(traffic bool) { m.jitter.traffic = traffic }

// SetPhones gives the size of the node's cluster. Any of those may share its air.
func (m *Medium) SetPhones(phones int) { m.jitter.phones = phones }

// review takes the share of its radio that the node uses, that radio's rate, and how many phones it has heard.
func (j *jitter) review(elapsed time.Duration, use, rate float64, heard int) {
	phones := max(j.phones, heard+1)
	j.wave = max(leastWave, time.Duration(phones)*wavePerPhone)
	together := use * rate * float64(phones) / 2 // each frame counts at both of its ends
	if j.quiet += elapsed; together >= min(SlowRate, rate/4) {
		j.quiet, j.count = 0, 0
	}
}

// excuse takes a frame's delay, and returns what the jitter does not account for.
func (j *jitter) excuse(delay time.Duration) time.Duration {
	if j.quiet > 0 {
		j.delays[j.count%jitterFrames] = delay
		if j.count++; j.count >= jitterFrames/2 && j.quiet >= leastQuiet {
			j.judge()
		}
	}
	return max(delay-j.most, 0)
}

// judge goes by the upper quartile, which a few stalls do not move. Links keep order, so on a busy one most frames wait
// for the unluckiest, which is about twice as late.
func (j *jitter) judge() {
	all := j.delays
	delays := all[:min(j.count, jitterFrames)]
	slices.Sort(delays)
	if j.most = 0; delays[len(delays)/2] >= j.wave {
		j.most = 2 * delays[len(delays)*3/4]
	}
	if !j.traffic {
		j.calm = j.most
	} else if j.most > mostBesideTraffic {
		j.most = min(j.most, j.calm)
	}
}
