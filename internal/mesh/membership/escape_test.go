package membership_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// surround makes a crowd, and a phone that hears only strangers until they have taken all of its slots.
func (s *stage) surround(way string) (victim int, crowd []int) { return s.surroundAmong(80, way) }

func (s *stage) surroundAmong(honest int, way string) (victim int, crowd []int) {
	return s.surroundUntil(20, honest, way)
}

func (s *stage) surroundUntil(crowdFromS float64, honest int, way string) (victim int, crowd []int) {
	const slots = 4
	crowd, victim = s.clique(honest, 5), s.scatter(1, slots, 0, 0)[0]
	for _, stranger := range s.scatter(slots, 7, 0, 0) {
		s.Phones[stranger].Behaviour = way
		s.contact(0, stranger, victim)
		for _, phone := range crowd {
			s.contact(0, stranger, phone)
		}
	}
	for _, phone := range crowd {
		s.contact(crowdFromS, victim, phone)
	}
	return victim, crowd
}

func TestSurroundedPhoneGetsTheOnlyMessage(t *testing.T) {
	for _, way := range []string{"lure", "dangle", "usurp-again"} {
		t.Run(way, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, seed int64) {
				const sentS = 22
				s := newStage(seed, 70)
				victim, crowd := s.surround(way)
				s.send(sentS, crowd[0], message.SOS, 100)
				if took := s.run(t).HandedAt(victim, 0) - scenario.Seconds(sentS); took > 8*time.Second {
					t.Errorf("the SOS took %v", took)
				}
			})
		})
	}
}

func TestSurroundedPhoneAmongFewGetsTheOnlyMessage(t *testing.T) {
	for _, way := range []string{"lure", "dangle", "usurp-again", "tease"} {
		t.Run(way, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, seed int64) {
				s := newStage(seed, 120)
				_, crowd := s.surroundAmong(6, way)
				s.send(25, crowd[0], message.SOS, 100)
				s.run(t)
			})
		})
	}
}

func TestSurroundedPhoneGetsItsOnlyMessageOut(t *testing.T) {
	for _, way := range []string{"lure", "tease"} {
		for _, honest := range []int{1, 30} {
			t.Run(fmt.Sprint(way, honest), func(t *testing.T) {
				eachSeed(t, func(t *testing.T, seed int64) {
					s := newStage(seed, 90)
					victim, _ := s.surroundAmong(honest, way)
					s.send(25, victim, message.SOS, 100)
					s.run(t)
				})
			})
		}
	}
}

func TestSurroundedPhoneIsNotFedByItsOwnMessages(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed int64) {
		s := newStage(seed, 70)
		victim, crowd := s.surround("lure")
		s.send(22, victim, message.SOS, 100)
		for at := 22.0; at < 60; at += 0.2 {
			s.send(at, victim, message.Status, 100)
			s.send(at, crowd[1], message.Status, 100)
		}
		if took := s.run(t).HandedAt(crowd[0], 0) - 22*time.Second; took > 8*time.Second {
			t.Errorf("its SOS took %v to get out", took)
		}
	})
}

// Neither phone remembers getting the message that the beacons name, and both have it.
func TestReturnToASilentCrowdIsNotTakenForStarving(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed int64) {
		s := newStage(seed, 90)
		crowd := s.clique(60, 5)
		restarted, wiped := crowd[0], crowd[1]
		s.chatter(5, 25, 50)
		s.fault(30, scenario.Crash, restarted, wiped)
		s.fault(31, scenario.Wipe, wiped)
		s.fault(40, scenario.Start, restarted, wiped)
		f := s.run(t)
		for _, phone := range []int{restarted, wiped} {
			if dials := f.at(90)[phone].Dials; dials > 9 {
				t.Errorf("phone %d made %d dials", phone, dials)
			}
		}
	})
}

func TestPhonesThatCatchUpTogetherDoNotSeemToHaveNews(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed int64) {
		s := newStage(seed, 100)
		stayers := s.scatter(30, 5, 0, 200)
		s.chatter(5, 35, 50)
		returners := s.scatter(120, 5, 0, 200)
		s.fault(0, scenario.Crash, returners...)
		s.fault(70, scenario.Start, returners...)
		f := s.run(t)
		if each := float64(f.at(100)[:len(stayers)].dials()-f.at(70)[:len(stayers)].dials()) / float64(len(stayers)); each > 5 {
			t.Errorf("the phones that had stayed made %.1f dials each", each)
		}
	})
}
