package worlds

import "floodlight.example/floodlight/internal/lab/scenario"

// Hubs is a world where no connected mesh fits the caps, once households is over two: a line of hubs
// with four slots, each the only neighbour of that many pairs of phones.
func Hubs(seed int64, hubs, households int) *scenario.Scenario {
	b := newBuilder("hubs", seed, 100)
	b.hubLine(hubs, func() int { return households }, func() int { return 2 })
	b.offer(load{fromS: 5, toS: 65, perSecond: 5, sosShare: everydaySOSShare, senders: b.everyone()})
	return b.finish()
}

func (b *builder) hubLine(hubs int, households, householdSize func() int) (line []int) {
	for i := range hubs {
		line = append(line, b.phone(0, 0))
		if b.Phones[line[i]].Role = scenario.Crew; i > 0 {
			b.join(line[i-1], line[i])
		}
		for range households() {
			b.join(line[i], b.clique(householdSize())[0])
		}
	}
	return line
}

// Crowds is a row of crowds that fill their four slots apart. From 30 s, one pair of phones joins
// each crowd to the next. No link breaks by chance, so only the protocol can make room.
func Crowds(seed int64, crowds, size int) *scenario.Scenario {
	b := newBuilder("crowds", seed, 110)
	b.Radio.LinkMeanLifeS = 0
	b.crowdRow(crowds, func() int { return size }, func() float64 { return 30 })
	b.offer(load{fromS: 5, toS: 75, perSecond: 10, sosShare: everydaySOSShare, senders: b.everyone()})
	return b.finish()
}

func (b *builder) crowdRow(crowds int, size func() int, joinS func() float64) (bridges []int) {
	var last []int
	for range crowds {
		crowd := b.clique(size())
		if last != nil {
			p, q := pick(b, last...), pick(b, crowd...)
			b.contact(joinS(), b.DurationS, p, q)
			bridges = append(bridges, p, q)
		}
		last = crowd
	}
	return bridges
}

// EveryFault is 24 phones, eight hops from end to end, that meet every kind of fault under load.
// All have struck by 40 s, and the run lasts 105 s, so every phone is judged afterwards.
func EveryFault(seed int64) *scenario.Scenario {
	const yearS = 365 * 24 * 3600
	b := newBuilder("every-fault", seed, 105)
	for i := range 24 {
		b.phone(float64(i/3)*90, float64(i%3)*40)
	}
	b.fault(0, 1, scenario.Crash) // starts switched off
	b.fault(20, 1, scenario.Start)
	b.clock(0, 2, -20*yearS)
	b.clock(18, 3, 5*yearS)
	b.clock(28, 3, -3600)
	for _, t := range []float64{14, 22, 30} {
		b.fault(t, 5, scenario.Crash)
		b.fault(t+4, 5, scenario.Start)
	}
	b.fault(15, 7, scenario.Pause)
	b.fault(27, 7, scenario.Resume)
	for _, wall := range []int{9, 10, 11} { // splits the world in two
		b.fault(20, wall, scenario.RadioOff)
		b.fault(35, wall, scenario.RadioOn)
	}
	b.fault(25, 14, scenario.Crash)
	b.fault(28, 14, scenario.Wipe)
	b.fault(31, 14, scenario.Start)
	b.fault(15, 18, scenario.Backup)
	b.fault(30, 18, scenario.Crash)
	b.fault(33, 18, scenario.Restore)
	b.fault(36, 18, scenario.Start)
	b.fault(24, 22, scenario.Pause)
	b.fault(29, 22, scenario.Crash)
	b.fault(40, 22, scenario.Start)
	b.offer(load{fromS: 5, toS: 70, perSecond: 8, sosShare: everydaySOSShare, senders: b.everyone()})
	b.offer(load{fromS: 5, toS: 70, perSecond: 4, sosShare: everydaySOSShare, senders: []int{18, 14, 5, 3, 2, 10, 7}})
	return b.finish()
}
