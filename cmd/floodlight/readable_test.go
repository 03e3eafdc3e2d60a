package main

import (
	"strings"
	"testing"
)

func TestStatusNamesALinkAsItsOtherEndNamesItself(t *testing.T) {
	county, phone, _ := newPair(t)
	county.start("export", "--follow").expect(phone.run("send", "--sos", "roof"))
	for one, other := range map[*user]*user{county: phone, phone: county} {
		if radio, status := one.prints(`\nradio +(\w{16})`, "status"), other.run("status"); !strings.Contains(status, radio) {
			t.Errorf("no link is to %s:\n%s", radio, status)
		}
	}
}
