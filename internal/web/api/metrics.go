package api

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/roll"
)

// tallyPatience is how long one scrape reads history for its counts of calls. The next goes on from there.
const tallyPatience = 2 * time.Second

type metric struct {
	name, help string
	value      any
}

// callMetrics leaves out the counts until they are right, so that no alarm is silenced by a zero.
func (s *server) callMetrics(ctx context.Context) []metric {
	ctx, cancel := context.WithTimeout(ctx, tallyPatience)
	defer cancel()
	all := []metric{{"trusted_keys", "Keys whose notices are official here.", len(s.updateTrust())}}
	notices, unread := s.calls.NoticeList(ctx)
	_ = s.calls.ReadAll(ctx, func(v *index.View) {
		if all = all[:1]; unread == nil {
			all = append(all, deskMetrics(v, notices)...)
		}
		status := v.Status() // a node with room also lacks what its neighbours have given up
		tally, cut := v.Tally(), count(v.Cut() || !status.SOSKeptSince.IsZero() && (status.GivenUp > 0 || status.DiskFull))
		all = append(all,
			metric{"open_calls", "Calls for help that are open.", tally.Open},
			metric{"untaken_calls", "Open calls that nobody is going to or calls resolved.", tally.Untaken},
			metric{"oldest_open_call_wait_seconds", "How long the oldest open call has waited, or 0.", tally.OldestOpen.Seconds()},
			metric{"oldest_untaken_call_wait_seconds", "How long the oldest untaken call has waited, or 0.", tally.OldestUntaken.Seconds()},
			metric{"calls_cut", "1 while older calls are left out, since no disk has room for them or their index.", cut})
	})
	return all
}

func deskMetrics(v *index.View, notices *notice.List) []metric {
	var silent, lagging int
	stations, _ := roll.Call(v, notices)
	for _, station := range stations {
		silent, lagging = silent+count(station.Silent), lagging+count(station.Lagging)
	}
	counts := v.Triage(index.TriageQuery{}).Counts
	return []metric{
		{"stations", "Stations that the node lists.", len(stations)},
		{"silent_stations", "Stations that have missed two words.", silent},
		{"stations_lacking_orders", "Stations that have given no receipt for an order, or a withdrawal, of over 3 minutes ago.", lagging},
		{"life_in_danger_calls", "Open calls in which a life is in danger.", counts.Life},
		{"overdue_calls", "Open calls with an assignment that is overdue or declined.", counts.Overdue},
	}
}

func (s *server) certificateMetrics() []metric {
	if s.certificateEnd == nil {
		return nil
	}
	left := max(time.Until(s.certificateEnd()), 0)
	return []metric{{"certificate_left_seconds", "How long the county's certificate lasts, or 0 if it is not valid for this node now or cannot be read.", int64(left.Seconds())}}
}

// metrics writes Prometheus's text format. A name that ends in _total is a counter.
func (s *server) metrics(w http.ResponseWriter, r *http.Request) error {
	status := s.node.Status()
	var eager, queued int
	for _, link := range status.Links {
		eager += count(link.Eager)
		queued += link.Queued
	}
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(memory)

	var out bytes.Buffer
	for _, m := range slices.Concat([]metric{
		{"uptime_seconds", "Time since the node started.", status.Uptime.Seconds()},
		{"links", "Links that are up.", len(status.Links)},
		{"max_links", "The cap on links.", status.MaxLinks},
		{"radio_bytes_per_second", "The radio's rate, as measured.", status.BitsPerSecond / 8},
		{"eager_links", "Links that are part of the broadcast tree.", eager},
		{"queued_messages", "Messages waiting to go out, over all links.", queued},
		{"catching_up", "1 until the node has reconciled with a neighbour, and while it knows that it is behind.", count(status.CatchingUp)},
		{"missing_messages", "About how many messages are still to come.", status.Missing},
		{"mesh_full", "1 while status is refused because the mesh is full.", count(status.MeshFull)},
		{"other_version", "A version of the link protocol that is in range and cannot be linked to, or 0.", status.OtherVersion},
		{"rationed", "1 while a slow line sets how much status is saved.", count(status.Rationed)},
		{"beyond_thin_lines", "About how many nodes only thin lines lead to, which carry no status but check-ins.", status.BeyondThinLines},
		{"root", "1 if this node is the root of the tree.", count(status.Root)},
		{"hops", "Rough distance from the root of the tree.", status.Hops},
		{"messages", "Messages that the node holds.", status.Messages},
		{"disk_bytes", "Size of the data folder.", status.DiskBytes},
		{"disk_limit_bytes", "The most that the data folder may hold, or 0 if that is not known.", status.DiskLimit},
		{"disk_full", "1 while the folder is near its limit, and the node does without some old history or refuses.", count(status.DiskFull)},
		{"disk_refusing", "1 while status is refused because the disk is full.", count(status.DiskRefusing)},
		{"given_up_messages", "Messages that the node has given up for want of room, and remembers.", status.GivenUp},
		{"damaged_records", "Corrupt records found on the disk.", status.Damaged},
		{"saved_messages_total", "Sends that were answered with an id.", status.Saved},
		{"refused_messages_total", "Sends that were refused because the mesh was full.", status.Refused},
		{"handed_messages_total", "Messages handed over from the inbox.", status.Handed},
		{"received_messages_total", "New messages from links.", status.Received},
		{"duplicate_messages_total", "Messages from links that were already held.", status.Duplicates},
		{"invalid_messages_total", "Messages from links that were badly signed.", status.Invalid},
		{"pulled_messages_total", "Messages that had to be asked for.", status.Pulled},
		{"dials_total", "Dials made.", status.Dials},
		{"radio_sent_bytes_total", "Bytes of frames sent.", status.BytesSent},
		{"radio_received_bytes_total", "Bytes of frames received.", status.BytesReceived},
		{"syncs_total", "Syncs of the disk.", status.Syncs},
		{"failed_syncs_total", "Syncs of the disk that failed.", status.FailedSyncs},
		{"memory_bytes", "Memory that the Go runtime holds.", memory[0].Value.Uint64() - memory[1].Value.Uint64()},
		{"goroutines", "Goroutines that exist.", runtime.NumGoroutine()},
	}, s.callMetrics(r.Context()), s.certificateMetrics(), s.gatewayMetrics()) {
		kind := "gauge"
		if strings.HasSuffix(m.name, "_total") {
			kind = "counter"
		}
		fmt.Fprintf(&out, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n%[1]s %[4]v\n", "floodlight_"+m.name, m.help, kind, m.value)
	}
	out.WriteString("# HELP floodlight_reasons_total Dials, closes, pulls and refusals, by cause.\n# TYPE floodlight_reasons_total counter\n")
	for _, act := range slices.Sorted(maps.Keys(status.Reasons)) {
		for _, cause := range slices.Sorted(maps.Keys(status.Reasons[act])) {
			fmt.Fprintf(&out, "floodlight_reasons_total{act=%q,cause=%q} %d\n", act, cause, status.Reasons[act][cause])
		}
	}
	write(w, http.StatusOK, "text/plain; version=0.0.4; charset=utf-8", out.Bytes())
	return nil
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}
