package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/radio"
)

// Settings is scenario.toml.
type Settings struct {
	Name      string    `toml:"name"`
	Seed      int64     `toml:"seed"`
	DurationS float64   `toml:"duration_s"`
	Radio     Radio     `toml:"radio"`
	Air       Air       `toml:"air,omitempty"`
	Packet    Packet    `toml:"packet,omitempty"`
	Disk      Disk      `toml:"disk"`
	Processor Processor `toml:"processor"`
}

// Radio is the [radio] table. docs/engineer/scenarios.md explains each setting.
type Radio struct {
	RangeM             float64    `toml:"range_m"`
	DeviceMbitS        float64    `toml:"device_mbit_s"`
	FrameOverheadBytes int        `toml:"frame_overhead_bytes"`
	FrameBytes         int        `toml:"frame_bytes"`
	LatencyMS          float64    `toml:"latency_ms"`
	JitterMS           float64    `toml:"jitter_ms"`
	LossNear           float64    `toml:"loss_near"`
	LossEdge           float64    `toml:"loss_edge"`
	RetryMS            float64    `toml:"retry_ms"`
	DialS              [2]float64 `toml:"dial_s"`
	DialFailure        float64    `toml:"dial_failure"`
	LinkTimeoutS       float64    `toml:"link_timeout_s"`
	LinkMeanLifeS      float64    `toml:"link_mean_life_s"` // 0 means that links never break by chance
	ScanS              float64    `toml:"scan_s"`
	ScanBeacons        int        `toml:"scan_beacons"`
	BeaconBytes        int        `toml:"beacon_bytes"`
	SignalNoiseDB      float64    `toml:"signal_noise_db"`

	// Ways in which real drivers fall short. Each is off at zero, which keeps the radio that the figures are for.
	HiddenBufferBytes int     `toml:"hidden_buffer_bytes"`
	BeaconUpdateS     float64 `toml:"beacon_update_s"`
	SoftwareFilter    bool    `toml:"software_filter"`
	AddressRotationS  float64 `toml:"address_rotation_s"`

	Power string `toml:"power,omitempty"` // "battery", "wire", or empty; see OnBattery
}

// OnBattery reports whether the radio says that it runs on a battery. Unless the scenario says, it
// does if it rations changes of its beacon, which systems do to save one.
func (r *Radio) OnBattery() bool { return r.Power == "battery" || r.Power == "" && r.BeaconUpdateS > 0 }

// Disk is the [disk] table.
type Disk struct {
	SyncMS float64 `toml:"sync_ms"`
}

// Processor is the [processor] table. Each phone's program stands still for StallS in every StallEveryS.
type Processor struct {
	StallS      float64 `toml:"stall_s"`
	StallEveryS float64 `toml:"stall_every_s"`
}

// DefaultSettings is what an empty scenario.toml means.
func DefaultSettings() Settings {
	return Settings{
		Name: "unnamed", Seed: 1, DurationS: 120,
		Radio: Radio{
			RangeM: 120, DeviceMbitS: 20, FrameOverheadBytes: 40, FrameBytes: 4096,
			LatencyMS: 10, JitterMS: 4, LossNear: 0.01, LossEdge: 0.20, RetryMS: 10,
			DialS: [2]float64{1, 3}, DialFailure: 0.10, LinkTimeoutS: 5, LinkMeanLifeS: 1800,
			ScanS: 1, ScanBeacons: 24, BeaconBytes: 64, SignalNoiseDB: 6,
		},
		Air: defaultAir(), Packet: DefaultPacket(), Disk: Disk{SyncMS: 8}, Processor: Processor{StallEveryS: 10},
	}
}

// Duration is the length of the run.
func (s *Settings) Duration() time.Duration { return Seconds(s.DurationS) }

// Loss is the chance that one try of a frame is lost over this distance.
func (r *Radio) Loss(distanceM float64) float64 {
	share := min(distanceM/r.RangeM, 1)
	return r.LossNear + (r.LossEdge-r.LossNear)*(share*share)*(share*share)
}

// HopS is the mean time of one hop on an idle radio, which is the unit of the floor.
func (r *Radio) HopS() float64 { return (r.LatencyMS + r.JitterMS/2) / 1000 }

func (s *Settings) check() error {
	const maxMS, maxFrameBytes = 60_000, 1 << 20
	r := &s.Radio
	if !slices.Contains([]string{"", "battery", "wire"}, r.Power) {
		return fmt.Errorf(`power must be "battery" or "wire", not %q`, r.Power)
	}
	return cmp.Or(
		Between("duration_s", s.DurationS, 0.001, MaxDuration.Seconds()),
		Between("range_m", r.RangeM, 0.01, MaxMetres),
		Between("device_mbit_s", r.DeviceMbitS, minMbitS, maxMbitS),
		Between("frame_overhead_bytes", r.FrameOverheadBytes, 0, maxFrameBytes),
		Between("frame_bytes", r.FrameBytes, radio.MinFrameBytes, maxFrameBytes),
		Between("latency_ms", r.LatencyMS, 0, maxMS),
		Between("jitter_ms", r.JitterMS, 0, maxMS),
		Between("loss_near", r.LossNear, 0, 1),
		Between("loss_edge", r.LossEdge, 0, 1),
		Between("retry_ms", r.RetryMS, 0, maxMS),
		Between("the first number of dial_s", r.DialS[0], 0, 3600),
		Between("the second number of dial_s", r.DialS[1], r.DialS[0], 3600),
		Between("dial_failure", r.DialFailure, 0, 1),
		Between("link_timeout_s", r.LinkTimeoutS, 0, 3600),
		Between("link_mean_life_s", r.LinkMeanLifeS, 0, 1e9),
		Between("scan_s", r.ScanS, 0.001, 3600),
		Between("scan_beacons", r.ScanBeacons, 1, MaxPhones),
		Between("beacon_bytes", r.BeaconBytes, radio.MinBeaconBytes, math.MaxUint16),
		Between("signal_noise_db", r.SignalNoiseDB, 0, 1000),
		Between("hidden_buffer_bytes", r.HiddenBufferBytes, 0, 16<<20),
		Between("beacon_update_s", r.BeaconUpdateS, 0, 3600),
		Between("address_rotation_s, unless it is 0,", cmp.Or(r.AddressRotationS, 1), 1, 1e9),
		Between("stall_every_s", s.Processor.StallEveryS, 0.01, 1e9),
		Between("stall_s", s.Processor.StallS, 0, s.Processor.StallEveryS),
		Between("sync_ms", s.Disk.SyncMS, 0, maxMS),
		s.Air.check(),
		s.Packet.check(),
	)
}

// Between refuses a value that is outside its limits, or not a number, in words that name it.
func Between[T int | float64](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s must be from %s to %s, not %v", name, decimal(float64(low)), decimal(float64(high)), value)
}
