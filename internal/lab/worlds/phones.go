package worlds

import (
	"math"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// This file builds the Presets on the Bluetooth that phones have. docs/county/bluetooth.md says where its numbers come from.

func phoneRadio() scenario.Radio {
	r := scenario.DefaultSettings().Radio
	r.RangeM, r.DeviceMbitS, r.LatencyMS, r.JitterMS, r.RetryMS = 80, 0.1, 15, 45, 45
	r.DialS, r.DialFailure, r.ScanS, r.BeaconBytes = [2]float64{1, 6}, 0.2, 4, 21
	r.BeaconUpdateS, r.SoftwareFilter, r.HiddenBufferBytes, r.AddressRotationS = 1, true, 120_000, 900
	return r
}

// act is one kind of thing that people send, with the mean and deviation of a compact body's bytes.
type act struct{ meanBytes, deviation float64 }

var callAct, updateAct, replyAct, statusAct = act{75, 24}, act{121, 26}, act{37, 1}, act{63, 17}

// Each act of a mix is as likely as any other.
var (
	sosMix    = []act{callAct, callAct, updateAct, replyAct}
	rescueMix = append([]act{statusAct, statusAct, statusAct, statusAct, statusAct, statusAct}, sosMix...)
)

// rescue has any resident call, callers update, and crews and boats reply and send status.
func (r reference) rescue(perSecond float64, mix []act) {
	residents, first := r.withRole(scenario.Resident), len(r.Sends)
	r.traffic(r.rescuers(), perSecond, 60, r.DurationS-35)
	var callers []int
	for i := first; i < len(r.Sends); i++ {
		send, act := &r.Sends[i], pick(r.builder, mix...)
		send.Kind, send.Bytes = message.SOS, max(20, int(math.Round(r.gauss(act.meanBytes, act.deviation))))
		switch {
		case act == statusAct:
			send.Kind = message.Status
		case act == updateAct && len(callers) > 0:
			send.Phone = pick(r.builder, callers...)
		case act != replyAct:
			send.Phone = pick(r.builder, residents...)
			callers = append(callers, send.Phone)
		}
	}
}

func (r reference) phoneValley(phones int) {
	r.Radio = phoneRadio()
	r.settle(phones, max(shortestValleyM, metresPerPhone*float64(phones)))
	r.churn(0.02, 60, r.DurationS-50)
}

func phoneRescue(phones int, perSecond float64, mix []act) func(reference) {
	return func(r reference) {
		r.phoneValley(phones)
		r.rescue(perSecond, mix)
	}
}

func (r reference) phoneReturn() {
	r.Radio = phoneRadio()
	r.settle(200, shortestValleyM)
	r.Moves = nil
	r.boatsAway(660)
	r.rescue(2, rescueMix)
}

func (r reference) phoneNight() {
	r.phoneValley(1000)
	r.Sends = []scenario.Send{{At: at(540), Phone: r.withRole(scenario.Resident)[0], Kind: message.SOS, Bytes: 75}}
}
