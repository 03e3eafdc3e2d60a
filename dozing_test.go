package floodlight_test

import (
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
	"floodlight.example/floodlight/radio"
)

type onBattery struct{ radio.Radio }

func (r onBattery) Limits() radio.Limits {
	limits := r.Radio.Limits()
	limits.Battery = true
	return limits
}

func TestAppIsToldWhenItsDeviceMaySleep(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		var dozing atomic.Bool
		must(mesh.Add("phone", func(cfg *floodlight.Config) { cfg.Radio, cfg.Dozing = onBattery{cfg.Radio}, dozing.Store }))
		desk := must(mesh.Add("desk"))
		mesh.Connect("phone", "desk")
		asleepPercent := func(over time.Duration) (percent int) {
			for range 100 {
				if time.Sleep(over / 100); dozing.Load() {
					percent++
				}
			}
			return percent
		}
		time.Sleep(time.Minute)
		before := asleepPercent(5 * time.Minute)
		send(t, desk, "help", 1)
		during := asleepPercent(25 * time.Second)
		time.Sleep(15 * time.Second)
		if after := asleepPercent(5 * time.Minute); before < 80 || during > 0 || after < 80 {
			t.Errorf("it could sleep %d%% of the time before an SOS, %d%% while that was fresh, and %d%% after", before, during, after)
		}
	})
}

func TestBatteryIsAskedAboutOnlyWhileThereIsOne(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		var asked [2]atomic.Int32
		for i, name := range []string{"desk", "phone"} {
			must(mesh.Add(name, func(cfg *floodlight.Config) {
				if cfg.BatteryLow = func() bool { return asked[i].Add(1) > 0 }; name == "phone" {
					cfg.Radio = onBattery{cfg.Radio}
				}
			}))
		}
		if time.Sleep(100 * time.Second); asked[0].Load() != 0 || asked[1].Load() < 3 || asked[1].Load() > 4 {
			t.Errorf("in 100 s the desk has asked %d times, and the phone %d", asked[0].Load(), asked[1].Load())
		}
	})
}
