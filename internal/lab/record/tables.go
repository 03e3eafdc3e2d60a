package record

import (
	"cmp"
	"path/filepath"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
)

func writeSaves(dir string, run *judge.Run) error {
	return writeTable(run.World, dir, "saves.csv", "t_s,phone,kind,bytes,outcome,done_s,id,digest", len(run.Saves), func(t *table) {
		for i, save := range run.Saves {
			t.time(run.World.Sends[i].At).send(run.World.Sends[i]).text(save.Outcome.String())
			switch save.Outcome {
			case judge.Saved:
				t.time(save.Done).hex(save.ID[:])
			case judge.Refused:
				t.time(save.Done).text("")
			case judge.Unknown:
				t.text("").text("")
			}
			t.hex(save.Digest[:]).end()
		}
	})
}

func writeHeld(dir string, run *judge.Run) error {
	rows := 0
	for _, log := range watched(run) {
		rows += len(log.Held)
	}
	return writeTable(run.World, dir, "held.csv", "phone,id", rows, func(t *table) {
		for phone, log := range watched(run) {
			for _, id := range log.Held {
				t.phone(phone).hex(id[:]).end()
			}
		}
	})
}

func writeLinks(dir string, run *judge.Run) error {
	type entry struct {
		at           time.Duration
		phone, index int32
	}
	var order []entry
	for phone, log := range run.Phones {
		for i, event := range log.Links {
			order = append(order, entry{event.At, int32(phone), int32(i)})
		}
	}
	slices.SortFunc(order, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.phone, b.phone), cmp.Compare(a.index, b.index))
	})
	return writeTable(run.World, dir, "links.csv", "t_s,phone,peer,link,event", len(order), func(t *table) {
		for _, e := range order {
			event := run.Phones[e.phone].Links[e.index]
			t.time(event.At).phone(int(e.phone)).phone(int(event.Peer)).serial(event.Link).text(event.Change.String()).end()
		}
	})
}

func writeAirtime(dir string, run *judge.Run) error {
	header, others := "phone,sent_bytes,received_bytes", false
	for _, log := range run.Phones {
		others = others || log.OtherSentBytes > 0
	}
	if others {
		header += ",other_sent_bytes,other_received_bytes"
	}
	return writeTable(run.World, dir, "airtime.csv", header, len(run.Phones), func(t *table) {
		for phone, log := range run.Phones {
			if t.phone(phone).count(log.SentBytes).count(log.ReceivedBytes); others {
				t.count(log.OtherSentBytes).count(log.OtherReceivedBytes)
			}
			t.end()
		}
	})
}

func writeAir(dir string, run *judge.Run) error {
	const name = "air.csv"
	if !run.World.Air.Shared() {
		return scenario.RemoveTable(filepath.Join(dir, name)) // of an earlier run
	}
	rows := 0
	for _, used := range run.AirUsed {
		rows += len(used)
	}
	return writeTable(run.World, dir, name, "t_s,phone,channel,air_us,bytes", rows, func(t *table) {
		for phone, used := range run.AirUsed {
			for _, use := range used {
				t.time(time.Duration(use.Period) * scenario.AirPeriod).phone(phone).number(int(use.Channel))
				t.count(use.Airtime.Microseconds()).count(use.Bytes).end()
			}
		}
	})
}

func writePackets(dir string, run *judge.Run) error {
	const name = "packets.csv"
	if len(run.World.PacketLinks) == 0 {
		return scenario.RemoveTable(filepath.Join(dir, name)) // of an earlier run
	}
	return writeTable(run.World, dir, name, "t_s,phone,bytes", len(run.Packets), func(t *table) {
		for _, p := range run.Packets {
			t.time(p.At).phone(p.Phone).number(p.Bytes).end()
		}
	})
}

func writeSpreads(dir string, result *judge.Result) error {
	const header = "id,origin,kind,bytes,t_s,watched_spread_s,watched_last_phone,spread_s,last_phone,floor_hops"
	return writeTable(result.Run.World, dir, "spread.csv", header, len(result.Spreads), func(t *table) {
		for _, s := range result.Spreads {
			send := result.Run.World.Sends[s.Send]
			t.hex(result.Run.Saves[s.Send].ID[:]).send(send).time(send.At)
			t.time(s.Watched.Took).phone(s.Watched.LastPhone).time(s.All.Took).phone(s.All.LastPhone).optional(s.All.FloorHops).end()
		}
	})
}

func writeHeals(dir string, result *judge.Result) error {
	return writeTable(result.Run.World, dir, "heal.csv", "t_s,phone,away_s,missed,heal_s,last_id", len(result.Heals), func(t *table) {
		for _, h := range result.Heals {
			t.time(h.Away.To).phone(h.Phone).time(h.Away.To - h.Away.From).number(h.Missed).time(h.Took)
			if h.Missed > 0 {
				t.hex(result.Run.Saves[h.LastSend].ID[:]).end()
			} else {
				t.text("").end()
			}
		}
	})
}

func writeCalls(dir string, result *judge.Result) error {
	return writeTable(result.Run.World, dir, "sos.csv", "t_s,phone,id,fate,reached,last_s,last_phone,missed,out_of_reach", len(result.SOS.Each), func(t *table) {
		for _, call := range result.SOS.Each {
			send, id := result.Run.World.Sends[call.Send], result.Run.Saves[call.Send].ID[:]
			if call.Fate == judge.NotSaved {
				id = nil
			}
			if t.time(send.At).phone(send.Phone).hex(id).text(string(call.Fate)).number(call.Reached); call.Last.LastPhone < 0 {
				t.text("")
			} else {
				t.time(call.Last.Took)
			}
			t.phone(call.Last.LastPhone).number(call.Missed).number(call.OutOfReach).end()
		}
	})
}
