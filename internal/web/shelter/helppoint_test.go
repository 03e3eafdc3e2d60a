package shelter

import "testing"

func TestWiFiCodeEscapesItsName(t *testing.T) {
	if got, want := (HelpPoint{WiFi: `St. Ann's; "A\B", 1:2`}).Join(), `WIFI:T:nopass;S:St. Ann's\; \"A\\B\"\, 1\:2;;`; got != want {
		t.Errorf("got %s, and want %s", got, want)
	}
}
