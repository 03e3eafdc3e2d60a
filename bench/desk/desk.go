//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// newDesk gives a folder the trusted keys of a desk, and starts it.
func newDesk(folder string, flags ...string) node {
	n := start(folder)
	key := n.key()
	n.Kill()
	n.trust(office())
	n.trust(key)
	return start(folder, flags...)
}

func (n node) screen() client.Desk { return must(n.Desk(ctx, "", client.Filter{}, 0)) }

func (n node) triage(id floodlight.ID) {
	must(n.Act(ctx, id, client.Intent{Act: call.Triage, Danger: call.Life}, ""))
}

func (n node) sos() floodlight.ID {
	return must(n.CallForHelp(ctx, client.Intent{Text: "On the roof"}, ""))
}

func (n node) hasOrders() bool {
	_, orders := expected()
	return len(n.board("").Notices) == orders
}

// checkCounts allows for some calls beside those of history, and for the last messages to reach the disk.
func (n node) checkCounts(more int) {
	ended, _ := expected()
	await(func() bool { return !n.screen().Reading })
	began := time.Now()
	await(func() bool {
		counts := n.screen().Counts
		right := counts.Ended == ended && counts.Open == (*count+9)/10+more-ended
		if !right && time.Since(began) > 15*time.Second {
			log.Panicf("%d calls have ended, and the desk counts %+v", ended, counts)
		}
		return right
	})
}

// catchUp has a new desk take in all of history, while a clerk works on the calls that are made meanwhile.
func catchUp() {
	full := start(copyOf(history()))
	defer os.RemoveAll(full.folder)
	defer full.Kill()
	desk, began := newDesk(newFolder(), "--peer", full.Radio), time.Now()
	defer os.RemoveAll(desk.folder)
	defer desk.Kill()
	await(func() bool { return len(must(desk.Status(ctx)).Links) > 0 })

	var screens, shown, triages, oldTriages, saves times
	var running sync.WaitGroup
	working, stop := context.WithCancel(ctx)
	repeat(working, &running, time.Second, func() { screens.of(func() { desk.screen() }) })
	repeat(working, &running, time.Second, func() {
		id := full.sos()
		shown.of(func() { await(func() bool { return desk.shows(id.String()) }) })
		triages.of(func() { desk.triage(id) })
	})
	repeat(working, &running, time.Second, func() { saves.of(func() { desk.sos() }) }) // which needs the disk, and no index
	repeat(working, &running, 5*time.Second, func() {
		if calls := desk.screen().Calls; len(calls) > 0 {
			oldTriages.of(func() { // its close may be on its way
				_, _ = desk.Act(ctx, floodlight.ID(calls[0].ID), client.Intent{Act: call.Triage, Danger: call.Life}, "")
			})
		}
	})
	held := 0
	await(func() bool {
		time.Sleep(200 * time.Millisecond)
		status := must(desk.Status(ctx))
		held = status.Messages
		return held >= *count && !status.CatchingUp || time.Since(began) > *limit
	})
	took := time.Since(began)
	stop()
	if running.Wait(); held >= *count {
		await(func() bool { return !must(desk.Status(ctx)).CatchingUp })
		desk.checkCounts(len(shown.all) + len(saves.all))
	}
	fmt.Printf("catch-up: %d messages in %.0f s, all listed at %.0f s; %s\n  screen %v; live SOS shown %v\n  its triage %v; an old call's %v; an SOS saved %v\n",
		held, took.Seconds(), time.Since(began).Seconds(), desk.cost(), &screens, &shown, &triages, &oldTriages, &saves)
}

// race begins some steps together, and tells when each has ended.
func race(steps ...step) string {
	began, took := time.Now(), make([]string, len(steps))
	var running sync.WaitGroup
	for i, s := range steps {
		running.Go(func() {
			s.do()
			took[i] = fmt.Sprintf("%s %.2f", s.name, time.Since(began).Seconds())
		})
	}
	running.Wait()
	return strings.Join(took, ", ") + " s"
}

type step struct {
	name string
	do   func()
}

// rebuild starts a desk that has history and no index. Then it is given one more trusted key.
func rebuild() {
	desk := newDesk(copyOf(history()))
	defer os.RemoveAll(desk.folder)
	defer desk.Kill()
	oldest, fresh := must(desk.History(ctx, floodlight.Start, 1)).Entries[0].ID, desk.sos()
	steps := []step{
		{"screen", func() { desk.screen() }},
		{"SOS shown", func() { await(func() bool { return desk.shows(fresh.String()) }) }},
		{"orders", func() { await(desk.hasOrders) }},
		{"triage", func() { desk.triage(fresh) }},
		{"of the oldest call", func() { desk.triage(oldest) }},
		{"sign-on", func() { must(desk.SignOn(ctx, client.SignOn{Device: "boat-7", Name: "Boat 7"})) }},
	}
	var screens, triages times
	var running sync.WaitGroup
	working, stop := context.WithCancel(ctx)
	repeat(working, &running, time.Second, func() { screens.of(func() { desk.screen() }) })
	repeat(working, &running, time.Second, func() { triages.of(func() { desk.triage(fresh) }) })
	fmt.Println("rebuild:", race(append(steps, step{"all", func() { must(desk.Group(ctx, fresh.String())) }})...))
	stop()
	running.Wait()
	desk.checkCounts(1)
	fmt.Printf("  meanwhile: screen %v; triage %v; %s\n", &screens, &triages, desk.cost())
	for _, list := range []step{
		{"open", func() { desk.screen() }},
		{"search", func() { must(desk.Desk(ctx, "", client.Filter{Search: "insulin roof"}, 0)) }},
		{"ended", func() { must(desk.Desk(ctx, "ended", client.Filter{}, 0)) }},
	} {
		fmt.Print("  ", race(list))
	}
	desk.trust(fmt.Sprintf("%x", keyOf(phones+1).Public()))
	fmt.Println("\none more key:", race(steps...))
	desk.checkCounts(1)
}
