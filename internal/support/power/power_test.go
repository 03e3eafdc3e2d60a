package power

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestOnlyTheMachinesOwnBatteryCounts(t *testing.T) {
	for files, want := range map[string]Supply{
		"": {},
		"AC/type=Mains BAT0/type=Battery BAT0/status=Discharging":                                      {true, -1},
		"AC/type=Mains BAT0/type=Battery BAT0/status=Charging":                                         {},
		"BAT0/type=Battery BAT0/status=Full BAT1/type=Battery BAT1/status=Discharging":                 {true, -1},
		"mouse/type=Battery mouse/scope=Device mouse/status=Discharging":                               {},
		"BAT0/type=Battery BAT0/status=Discharging BAT0/capacity=14":                                   {true, 14},
		"BAT0/type=Battery BAT0/status=Discharging BAT0/capacity=15":                                   {true, 15},
		"BAT0/type=Battery BAT0/status=Charging BAT0/capacity=3":                                       {},
		"BAT0/type=Battery BAT0/status=Discharging BAT0/capacity=6 BAT1/type=Battery BAT1/capacity=80": {true, 80},
		"BAT0/type=Battery BAT0/status=Discharging BAT0/capacity=6 BAT1/type=Battery BAT1/present=0":   {true, 6},
	} {
		supplies := fstest.MapFS{}
		for file := range strings.FieldsSeq(files) {
			name, text, _ := strings.Cut(file, "=")
			supplies[name] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		if got := fromFolder(supplies); got != want || got.Low() != (want.Percent == 14 || want.Percent == 6) {
			t.Errorf("%q gave %+v", files, got)
		}
	}
}

func TestMacSaysWhetherItsBatteryIsLow(t *testing.T) {
	for said, want := range map[string]Supply{
		"Now drawing from 'AC Power'\n": {},
		"Now drawing from 'AC Power'\n -InternalBattery-0 (id=4653155)\t9%; charging; 2:01 remaining present: true\n":           {},
		"Now drawing from 'Battery Power'\n -InternalBattery-0 (id=4653155)\t100%; discharging; 9:12 remaining present: true\n": {true, 100},
		"Now drawing from 'Battery Power'\n -InternalBattery-0 (id=4653155)\t9%; discharging; 0:31 remaining present: true\n":   {true, 9},
	} {
		if got := fromPmset(said); got != want {
			t.Errorf("%q gave %+v", said, got)
		}
	}
}
