package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/draws"
)

const boatAtHub, deskAtHub, lastComesAt = 1, 2, 200

// forgetfulHub is a hub and its dependants, of which only a boat and a desk have room. One of those two comes long after
// the boat has sent more than the others can remember.
func forgetfulHub(seed int64, slots, dependants, last int) *scenario.Scenario {
	s := crowd(1+dependants, lastComesAt+120)
	s.Seed, s.Phones[0].Cap = seed, slots
	for i := range s.Phones {
		from := 1.0
		if i == last {
			from = lastComesAt
		} else if i != boatAtHub && i != deskAtHub {
			from, s.Phones[i].DiskMB = 110, 0.1
		}
		if i != 0 {
			s.Contacts = append(s.Contacts, scenario.Contact{Span: scenario.Span{From: scenario.Seconds(from), To: scenario.Seconds(s.DurationS)}, A: 0, B: i})
		}
	}
	pour(s, message.SOS, 100, 100, 10, 70, boatAtHub)
	return s
}

// deskLacks counts the boat's SOS that the desk lacks in the end, and the seconds for which it has lacked some and said that it is current.
func deskLacks(t *testing.T, s *scenario.Scenario) (lacks, wrongFor int) {
	simulate(t, s, sim.Options{ObserveEvery: time.Second, Observe: func(view sim.View) {
		if view.Now > lastComesAt*time.Second {
			lacks = len(slices.DeleteFunc(view.Store(boatAtHub).KeysBelow(message.EndKey, len(s.Sends), nil), func(key message.Key) bool {
				return key.Kind() == message.Status || view.Store(deskAtHub).Holds(key)
			}))
			if desk, now := view.Node(deskAtHub); lacks > 0 && !desk.Status(now).CatchingUp {
				wrongFor++
			}
		}
	}})
	return lacks, wrongFor
}

func TestNewDeskBehindAForgetfulHubGetsWhatAnotherDependantHas(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		if lacks, wrongFor := deskLacks(t, forgetfulHub(seed, 4, 16, deskAtHub)); lacks > 0 || wrongFor > 0 {
			t.Errorf("it lacks %d, and has wrongly said that it is current for %d s", lacks, wrongFor)
		}
	})
}

func TestLateBoatsOldSOSCrossAForgetfulHub(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		s := forgetfulHub(seed, 7, 16, boatAtHub)
		pour(s, message.SOS, 100, 100, 5, 100, deskAtHub) // so that the desk knows of more
		if lacks, _ := deskLacks(t, s); lacks > 0 {
			t.Errorf("the desk lacks %d", lacks)
		}
	})
}

// With so few links, chance alone may not give the boat and the desk their turns together.
func TestBusyForgetfulHubWithFewLinksJoinsABoatAndADesk(t *testing.T) {
	longRun(t)
	draws.AtMost(t, 2, 16, func(t *testing.T, draw int64) error {
		s := forgetfulHub(draw+1, 3, 20, boatAtHub)
		pour(s, message.Status, 100, 0.5, 120, s.DurationS, all(s)[3:]...)
		lacks, _ := deskLacks(t, s)
		if lacks == 0 {
			return nil
		}
		if lost, _ := deskLacks(t, lengthened(s, 1800)); lost > 0 { // one draw has taken 13 minutes
			t.Errorf("half an hour later, the desk still lacks %d", lost)
		}
		return fmt.Errorf("the desk lacks %d", lacks)
	})
}

func TestNewDeskBehindABusyForgetfulHubIsNotCurrentTooSoon(t *testing.T) {
	longRun(t)
	draws.AtMost(t, 0, 3, func(t *testing.T, draw int64) error {
		s := forgetfulHub(draw+1, 4, 24, deskAtHub)
		pour(s, message.Status, 100, 0.5, 120, s.DurationS, all(s)[3:]...)
		if lacks, wrongFor := deskLacks(t, s); lacks > 0 || wrongFor > 0 {
			return fmt.Errorf("it lacks %d, and has wrongly said that it is current for %d s", lacks, wrongFor)
		}
		return nil
	})
}

// manyDesks has three boats come to twelve desks. It returns how many SOS the worst off lacks two minutes later, and for how long any lacked one.
func manyDesks(t *testing.T, seed int64) (lacks int, lackedFor time.Duration) {
	s := forgetfulHub(seed, 4, 15, boatAtHub)
	pour(s, message.SOS, 100, 100, 5, 100, deskAtHub)
	for i := range s.Contacts {
		c := &s.Contacts[i]
		if s.Phones[c.B].DiskMB = 0; c.B == 3 || c.B == 4 { // two more boats
			c.From = scenario.Seconds(lastComesAt)
			pour(s, message.SOS, 100, 50, 10, 70, c.B)
		} else if c.B != boatAtHub {
			c.From = scenario.Seconds(1)
		}
	}
	fewest := 0
	simulate(t, s, sim.Options{ObserveEvery: time.Second, Observe: func(view sim.View) {
		fewest = len(s.Sends)
		for desk := 5; desk < len(s.Phones); desk++ {
			fewest = min(fewest, view.Store(desk).Had().Below(message.EndKey).Count)
		}
		if fewest < len(s.Sends) {
			lackedFor = view.Now - lastComesAt*time.Second
		}
	}})
	return len(s.Sends) - fewest, lackedFor
}

func TestManyDesksBehindAForgetfulHubGetWhatSeveralBoatsBring(t *testing.T) {
	longRun(t)
	if lacks, _ := manyDesks(t, 1); lacks > 0 {
		t.Errorf("after two minutes a desk lacks %d", lacks)
	}
}

func TestDeskAtAFullHubWithOneLinkKnowsThatItIsBehind(t *testing.T) {
	t.Parallel()
	if _, wrongFor := deskLacks(t, forgetfulHub(1, 1, 2, deskAtHub)); wrongFor > 0 {
		t.Errorf("it has said that it is current for %d s", wrongFor)
	}
}
