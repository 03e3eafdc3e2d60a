package app

import "testing"

func TestBatteryIsLowOnlyIfAndroidSaysSo(t *testing.T) {
	for fact, low := range map[string]bool{
		"battery=14 false": true, "battery=14 true": false, "battery=15 false": false, "battery=-2147483648 false": false, "sdk=33": false,
	} {
		if got := parseFacts([]string{fact}).batteryLow; got != low {
			t.Errorf("%q gave %t", fact, got)
		}
	}
}
