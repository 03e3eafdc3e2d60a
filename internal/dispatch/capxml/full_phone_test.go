package capxml

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/meshtest"
)

// fullPhone has only those of the desk's messages that a phone with room for so many would keep.
func (d *desk) fullPhone(room int) *desk {
	var held []retention.HeldOrder
	for i, m := range d.log {
		order, _ := meanings.Calls(nil).Order(m.Body)
		held = append(held, retention.HeldOrder{
			Order: order, Key: message.NewKey(message.SOS, uint32(i), 0), Origin: [32]byte(m.Origin), At: int64(i), Bytes: 1,
		})
	}
	phone := newDesk(d.t)
	for _, h := range retention.BestOrders(held, retention.Offices{[32]byte(keyOf(1)): "County"}, time.Now().Unix(), int64(room)) {
		phone.add(d.log[h.At])
	}
	return phone
}

func TestAFullPhoneKeepsTheWordsBesideAnOrderBeforeAllThatHasEnded(t *testing.T) {
	for name, alerts := range map[string]lines{
		"a Cancel in other words": {first, cancel(10, "The valley", 0)},
		"a Cancel of a Cancel":    {first, cancel(10, "Ash", 0), cancel(20, "The rest", 10)},
		"an expired all-clear":    {first, strings.Replace(safe(10, "Ash", 0), when(600), when(5), 1)},
		"each names the first":    {first, update(10, "Ash", 0), cancel(20, "Ash", 0)},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.read(alerts...)
			for i := range 10 {
				from := strings.NewReplacer("office", fmt.Sprint("bureau", i))
				d.read(from.Replace(update(30, "Deal")), from.Replace(cancel(40, "Deal", 30)))
			}
			d.fullPhone(10).expect(d.standing()...)
			for room := 1; room <= len(d.log); room++ {
				if got := d.fullPhone(room).texts(); !slices.Equal(got, d.texts()) {
					t.Errorf("with room for %d messages, in force are %q", room, got)
				}
			}
		})
	}
}

func TestAFullPhoneWithNoRoomForACancelDoubtsItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, mesh := newDesk(t), meshtest.New(t.TempDir())
		defer mesh.Close()
		county, err := mesh.Add("desk")
		d.must(err)
		trust := call.Trust{[32]byte(county.Status().Identity): "County"}
		_, err = mesh.Add("phone", func(cfg *floodlight.Config) {
			cfg.MaxBytes, cfg.Meanings = 300_000, meanings.Calls(func() call.Trust { return trust })
		})
		d.must(err)
		mesh.Connect("desk", "phone")
		for i := range 100 {
			d.announce(call.Body{Topic: fmt.Sprint("street ", i), Seq: 1, Text: strings.Repeat("Leave. ", 60)})
		}
		d.read(first, cancel(10, "The valley", 0))
		send := func(body []byte) {
			_, err := county.Send(t.Context(), floodlight.KindSOS, body, "")
			d.must(err)
			time.Sleep(time.Second)
		}
		for _, m := range d.log {
			send(m.Body)
		}
		var order notice.Notice
		for range 12 {
			for range 30 {
				send(bytes.Repeat([]byte("help "), 150))
			}
			phone, err := mesh.Restart("phone")
			d.must(err)
			board, err := index.New(phone, index.Options{Trust: trust}).Notices(t.Context())
			d.must(err)
			all, err := board.On(phone.Status(), time.Now(), func(topic string) bool { return topic == bulletin(t, first, "").parts[0].topic })
			if d.must(err); len(all) != 1 || len(all[0].Beside) == 0 && !all[0].Partial {
				t.Fatalf("the order is gone, or stands with no doubt: %+v", all)
			}
			order = all[0]
		}
		if len(order.Beside) > 0 {
			t.Error("the phone had room for the Cancel")
		}
	})
}
