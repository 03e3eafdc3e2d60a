package power

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestOnlyTheMachinesOwnBatteryCounts(t *testing.T) {
	for files, want := range map[string]supply{
		"": {},
		"AC/type=Mains BAT0/type=Battery BAT0/status=Discharging":                                      {battery: true},
		"AC/type=Mains BAT0/type=Battery BAT0/status=Charging":                                         {},
		"BAT0/type=Battery BAT0/status=Full BAT1/type=Battery BAT1/status=Discharging":                 {battery: true},
		"mouse/type=Battery mouse/scope=Device mouse/status=Discharging":                               {},
		"BAT0/type=Battery BAT0/status=Discharging BAT0/capacity=14":                                   {true, true},
		"BAT0/type=Battery BAT0/status=Discharging BAT0/capacity=15":                                   {battery: true},
		"BAT0/type=Battery BAT0/status=Charging BAT0/capacity=3":                                       {},
		"BAT0/type=Battery BAT0/status=Discharging BAT0/capacity=6 BAT1/type=Battery BAT1/capacity=80": {battery: true},
		"BAT0/type=Battery BAT0/status=Discharging BAT0/capacity=6 BAT1/type=Battery BAT1/present=0":   {true, true},
	} {
		supplies := fstest.MapFS{}
		for file := range strings.FieldsSeq(files) {
			name, text, _ := strings.Cut(file, "=")
			supplies[name] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		if got := fromFolder(supplies); got != want {
			t.Errorf("%q gave %+v", files, got)
		}
	}
}

func TestMacSaysWhetherItsBatteryIsLow(t *testing.T) {
	for said, want := range map[string]supply{
		"Now drawing from 'AC Power'\n": {},
		"Now drawing from 'AC Power'\n -InternalBattery-0 (id=4653155)\t9%; charging; 2:01 remaining present: true\n":           {},
		"Now drawing from 'Battery Power'\n -InternalBattery-0 (id=4653155)\t100%; discharging; 9:12 remaining present: true\n": {battery: true},
		"Now drawing from 'Battery Power'\n -InternalBattery-0 (id=4653155)\t9%; discharging; 0:31 remaining present: true\n":   {true, true},
	} {
		if got := fromPmset(said); got != want {
			t.Errorf("%q gave %+v", said, got)
		}
	}
}
