package gateway

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

// lone is the host of one gateway, to which a test speaks in packets.
type lone struct {
	*Gateway
	t      testing.TB
	clock  time.Duration
	taken  map[message.Key]*message.Message
	sent   [][]byte
	handed int // with repeats
}

func newLone(t testing.TB, duty float64) *lone {
	l := &lone{t: t, taken: map[message.Key]*message.Message{}}
	l.Gateway = New(0, Config{Host: l, Channel: Channel{1200, 230, 300 * time.Millisecond, 100 * time.Millisecond, duty, true}})
	return l
}

func (l *lone) Get(key message.Key) *message.Message { return l.taken[key] }
func (l *lone) Rank(m *message.Message) Rank         { return Rank{Usual, string(m.Origin())} }
func (l *lone) Verify(m *message.Message) bool       { return m.Verify() }

func (l *lone) Take(m *message.Message, _ time.Duration) {
	if l.taken[m.Key] != nil || !m.Verify() {
		l.t.Fatal("it took a message twice, or a forged one")
	}
	l.taken[m.Key] = m
}

func (l *lone) Transmit(raw []byte) {
	if _, err := parse(raw); err != nil || len(raw) > l.channel.PacketBytes {
		l.t.Fatalf("it sent %d bytes: %v", len(raw), err)
	}
	if l.handed++; len(l.sent) == 0 || !bytes.Equal(raw, l.sent[len(l.sent)-1]) {
		l.sent = append(l.sent, raw)
	}
}

func (l *lone) run(period time.Duration) {
	for end := l.clock + period; l.clock < end; {
		next := l.Flush(l.clock)
		if next <= l.clock {
			l.t.Fatalf("at %v it asked to be flushed at %v", l.clock, next)
		}
		l.clock = min(next, end)
	}
}

// carrying is a neighbour's packet.
func carrying(pieces ...[]byte) []byte { return loaded(packet{sender: 7}, pieces...) }

func loaded(p packet, pieces ...[]byte) []byte {
	var all []*piece
	for _, bytes := range pieces {
		p.labels, all = append(p.labels, label{name: nameOf(hashOf(bytes), p.salt())}), append(all, &piece{belief: &belief{bytes: bytes}})
	}
	p.payload = sumOf(all)
	return p.encode()
}

func (l *lone) hear(pieces ...[]byte) {
	l.run(2 * time.Second)
	l.Hear(l.clock, carrying(pieces...))
}

// signed has a body that is not squeezed.
func signed(t testing.TB, number, bodyBytes int) *message.Message {
	m, err := message.Sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(number)}, ed25519.SeedSize)), message.Draft{
		Kind: message.SOS, Body: append(bytes.Repeat([]byte{byte(number)}, bodyBytes-1), 0xff), UnixSeconds: int64(number),
	})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestMixturesOpenInAnyOrder(t *testing.T) {
	l := newLone(t, 1)
	a, b, c := signed(t, 1, 30), signed(t, 2, 90), signed(t, 3, 10)
	for i := 4; c.Raw[len(c.Raw)-1] != 0; i++ { // one that ends as padding does
		c = signed(t, i, 10)
	}
	l.hear(b.Raw, c.Raw)
	l.hear(a.Raw, b.Raw)
	if len(l.taken) != 0 {
		t.Fatal("it took something from sums alone")
	}
	if l.hear(a.Raw); len(l.taken) != 3 {
		t.Errorf("it took %d of 3", len(l.taken))
	}
}

func TestPieceWhoseNameIsTakenInOneMixtureComesOutOfTheNext(t *testing.T) {
	first, second := packet{sender: 7}, packet{sender: 7, serial: 1}
	var had, lacked *message.Message
	named := map[uint16]*message.Message{}
	for i := 0; had == nil; i++ {
		lacked = signed(t, i%256, 10+i/256)
		name := nameOf(hashOf(lacked.Raw), first.salt())
		had, named[name] = named[name], lacked
	}
	l, other := newLone(t, 1), signed(t, 1, 90)
	l.Offer(0, had, 0)
	l.Offer(0, other, 0)
	l.Hear(time.Second, loaded(first, lacked.Raw, other.Raw))
	if l.Hear(3*time.Second, loaded(second, lacked.Raw, other.Raw)); l.taken[lacked.Key] == nil {
		t.Error("it has not taken it")
	}
}

func TestCrowdDoesNotEchoASenderWhoseLinksAreUnknown(t *testing.T) {
	const crowd = 10
	echoes := 0
	for seed := range uint64(crowd) {
		l := newLone(t, 1)
		l.random = rand.New(rand.NewPCG(seed, 0))
		links := []heardLink{{l.peers[self].id, bestQuality}}
		for other := range id(crowd) {
			links = append(links, heardLink{100 + other, bestQuality})
		}
		for _, other := range links[1:] {
			l.run(5 * time.Second)
			l.Hear(l.clock, (&packet{sender: other.peer, links: links}).encode())
		}
		l.run(time.Minute)
		l.hear(signed(t, 1, 60).Raw)
		l.sent = nil
		if l.run(4 * time.Second); slices.ContainsFunc(l.sent, func(raw []byte) bool { return len(raw) > message.OverheadBytes }) {
			echoes++
		}
	}
	if echoes > crowd/3 {
		t.Errorf("%d of %d would have passed it on before they could hear each other", echoes, crowd)
	}
}

func TestRelayServesBothSidesWithOnePacket(t *testing.T) {
	l, calls := newLone(t, 1), []*message.Message{signed(t, 1, 60), signed(t, 2, 70)}
	l.run(time.Minute)
	for i, p := range []packet{{sender: 7}, {sender: 8}, {sender: 7, next: 9}, {sender: 8, next: l.peers[self].id}} {
		if i >= 2 {
			p.labels, p.payload = []label{{}}, calls[i-2].Raw
		}
		l.run(2 * time.Second)
		l.Hear(l.clock, p.encode())
	}
	l.sent = nil
	l.run(time.Second)
	for i, m := range calls {
		side := newLone(t, 1)
		side.peers[self].id = 7
		side.Offer(0, m, 0)
		if side.Hear(0, l.sent[0]); side.taken[calls[1-i].Key] == nil {
			t.Errorf("side %d did not get the other's call", i)
		}
	}
}

// summary is the digest of a gateway that has some messages of one piece, and has had none lately.
func summary(all ...*message.Message) *digest {
	d := &digest{count: len(all)}
	for _, m := range all {
		d.sum ^= (&piece{hash: hashOf(m.Raw)}).term()
	}
	return d
}

// heirs lists whom it has given the turn.
func (l *lone) heirs() (all []id) {
	for _, raw := range l.sent {
		if p, _ := parse(raw); p.next != nobody {
			all = append(all, p.next)
		}
	}
	return all
}

func TestItDoesNotAskForWhatHasComeAnotherWay(t *testing.T) {
	l, m := newLone(t, 1), signed(t, 1, 60)
	l.run(5 * time.Minute)
	l.Hear(l.clock, (&packet{sender: 7, digest: summary(m)}).encode())
	l.clock += time.Minute
	l.Offer(l.clock, m, 0) // which it takes for newer than that digest
	l.sent = nil
	if l.run(10 * time.Minute); l.peers[1].ahead() || len(l.heirs()) > 1 {
		t.Errorf("it has turned to %v", l.heirs())
	}
}

func TestItStopsAskingForTheRestOfAMessageThatItsSenderHasForgotten(t *testing.T) {
	l := newLone(t, 1)
	l.run(5 * time.Minute)
	l.hear(l.cut(signed(t, 1, 600))[0])
	for range 100 {
		l.run(5 * time.Second)
		l.Hear(l.clock, (&packet{sender: 7, digest: summary()}).encode())
	}
	if asked := len(l.heirs()); asked > 3 {
		t.Errorf("it asked %d times", asked)
	}
}

func TestOneWhoAsksInVainIsTold(t *testing.T) {
	l, m := newLone(t, 1), signed(t, 1, 60)
	l.Offer(0, m, History)
	l.run(5 * time.Minute)
	l.Hear(l.clock, (&packet{sender: 7, next: l.peers[self].id, digest: summary(m)}).encode())
	l.sent = nil
	if l.run(10 * time.Second); len(l.sent) != 1 {
		t.Errorf("it sent %d packets", len(l.sent))
	}
}

func TestNeighbourIsNotAskedWhileItsDutyIsSpent(t *testing.T) {
	l := newLone(t, 0.01)
	l.run(20 * time.Minute)
	var all []*message.Message
	for i := range 4 {
		all = append(all, signed(t, i, 90))
	}
	for i := range 3 {
		l.clock += 2 * time.Second
		l.Hear(l.clock, loaded(packet{sender: 7, serial: byte(i), digest: summary(all...)}, all[i].Raw))
	}
	if l.run(9 * time.Minute); len(l.heirs()) > 0 {
		t.Error("it asked one that could not answer")
	}
	if l.run(4 * time.Minute); len(l.heirs()) == 0 {
		t.Error("it never asked")
	}
}

func TestNothingWaitsForANeighbourThatHasGone(t *testing.T) {
	l := newLone(t, 1)
	for serial := range byte(40) { // on a poor link
		l.run(10 * time.Second)
		l.Hear(l.clock, (&packet{sender: 7, serial: 4 * serial % serials, digest: summary()}).encode())
	}
	for i := range 10 {
		l.Offer(l.clock, signed(t, i, 60), 0)
	}
	if waiting := l.Report(l.clock).Waiting; waiting != 10 {
		t.Errorf("at first %d wait", waiting)
	}
	for range 60 { // another has them all
		l.run(5 * time.Second)
		l.Hear(l.clock, (&packet{sender: 8, serial: byte(l.clock / (5 * time.Second) % serials), digest: &digest{count: len(l.whole), sum: l.sum}}).encode())
	}
	if waiting := l.Report(l.clock).Waiting; waiting > 0 {
		t.Errorf("%d still wait", waiting)
	}
}

func TestForgedFragmentGivesWayToTheTrueOneAndIsNeverSent(t *testing.T) {
	l, m := newLone(t, 1), signed(t, 1, 600)
	pieces := l.cut(m)
	forged := bytes.Clone(pieces[1])
	forged[50]++
	for _, p := range append([][]byte{pieces[0], forged}, pieces[2:]...) {
		l.hear(p)
	}
	l.Hear(l.clock, (&packet{sender: 8, digest: &digest{span: oldest - 1}}).encode())
	l.run(time.Minute)
	for _, raw := range l.sent {
		if p, _ := parse(raw); len(p.labels) > 0 || len(l.taken) > 0 {
			t.Fatal("it passed on some of a message that it could not check")
		}
	}
	if l.hear(pieces[1]); l.taken[m.Key] == nil {
		t.Error("the true fragment did not make it whole")
	}
}

func TestLongTextCrossesInOnePacketAndComesOutTheSame(t *testing.T) {
	m, err := message.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), message.Draft{
		Kind: message.SOS, Body: bytes.Repeat([]byte("We are on the roof, and the water is rising. "), 9),
	})
	if err != nil {
		t.Fatal(err)
	}
	l := newLone(t, 1)
	if l.hear(l.cut(m)[0]); l.taken[m.Key] == nil || !bytes.Equal(l.taken[m.Key].Raw, m.Raw) {
		t.Errorf("it took %v from the first of %d pieces", l.taken, len(l.cut(m)))
	}
}

func TestModemThatMayQueueIsHandedEachPacketOnce(t *testing.T) {
	l := newLone(t, 1)
	l.channel.HoldsOne = false
	for i := range 20 {
		l.Offer(0, signed(t, i, 80), 0)
	}
	l.Hear(0, (&packet{sender: 7, next: l.peers[self].id, digest: &digest{span: oldest - 1}}).encode())
	if l.run(time.Minute); len(l.sent) < 20 || l.handed != len(l.sent) {
		t.Errorf("it handed over %d packets %d times", len(l.sent), l.handed)
	}
}

func TestRubbishTakesBoundedMemory(t *testing.T) {
	l := newLone(t, 1)
	for i := range 3 * mostLoose {
		l.hear([]byte{0x80, byte(i >> 8), byte(i), 0, 9, 1})
		l.hear([]byte{1, byte(i)}, []byte{2, byte(i >> 8)})
		l.Hear(l.clock, (&packet{sender: idOf(uint64(i)), next: 9, links: []heardLink{{idOf(uint64(i + 2000)), 9}}}).encode())
	}
	if len(l.pieces) > mostLoose || len(l.live) > mostLoose || len(l.mixes) > mostMixtures || len(l.peers) > mostPeers {
		t.Errorf("it keeps %d pieces, %d mixtures and %d peers", len(l.pieces), len(l.mixes), len(l.peers))
	}
}

func TestHistoryIsBoundedAndTheSameInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	forms := [][]byte{signed(t, 1, 20).Raw, signed(t, 1, 300).Raw}
	var all []*message.Message
	for i := range uint32(mostHistory) { // a gateway takes its own node's signatures on trust
		raw := bytes.Clone(forms[flag(i%4 == 0, 1)])
		binary.BigEndian.PutUint32(raw[1:], 1000+i/50)
		binary.BigEndian.PutUint32(raw[bodyAt-4:], i)
		binary.BigEndian.PutUint32(raw[len(raw)-4:], i)
		m, err := message.Parse(raw)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, m)
	}
	one, other, misdated := newLone(t, 1), newLone(t, 1), signed(t, 2, 20)
	for _, l := range []*lone{one, other} {
		for _, m := range all {
			l.Offer(0, m, History)
		}
		l.hear(misdated.Raw)
		if l.run(time.Minute); !l.Holds(misdated.Key) {
			t.Error("it has forgotten news")
		}
		l.run(2 * recentFor)
		if pieces := len(l.pieces); pieces < mostHistory || pieces > mostHistory+50 || len(l.whole) != pieces || len(l.held) > pieces || l.Holds(misdated.Key) {
			t.Errorf("it keeps %d pieces of %d messages", pieces, len(l.held))
		}
		first := all[:mostHistory/4] // among which the horizon lies
		random.Shuffle(len(first), func(i, j int) { first[i], first[j] = first[j], first[i] })
	}
	if len(one.whole) != len(other.whole) || one.sum != other.sum {
		t.Error("their digests differ")
	}
}

func TestItKeepsToItsDutyWhenTheModemDoesNot(t *testing.T) {
	l := newLone(t, 0.02)
	for i := range 100 {
		l.Offer(0, signed(t, i, 80), 0)
	}
	for l.clock < DutyPeriod-5*time.Second {
		l.Hear(l.clock, (&packet{sender: 7, next: l.peers[self].id, digest: &digest{span: oldest - 1}}).encode())
		l.run(5 * time.Second)
	}
	var used time.Duration
	for _, raw := range l.sent {
		used += l.channel.Airtime(len(raw))
	}
	if used > 12*time.Second || used < 8*time.Second {
		t.Errorf("it sent for %v of its 12 s", used)
	}
}

// Fuzzing seldom gets past a signature, so this makes well-formed packets of true pieces, with every other field at random.
func TestLiesInEveryFieldBringNothingFalse(t *testing.T) {
	l, random := newLone(t, 0.5), rand.New(rand.NewPCG(1, 2))
	var pieces [][]byte
	for i := range 60 {
		pieces = append(pieces, l.cut(signed(t, i, 1+random.IntN(250)))...)
	}
	anyone := func() id {
		return []id{l.peers[self].id, idOf(random.Uint64N(5)), idOf(random.Uint64N(100))}[random.IntN(3)]
	}
	for range 5000 {
		var chosen [][]byte
		for range random.IntN(4) {
			chosen = append(chosen, pieces[random.IntN(len(pieces))])
		}
		p, _ := parse(carrying(chosen...))
		p.sender, p.next, p.serial, p.tier = anyone(), anyone(), byte(random.IntN(serials)), tier(random.IntN(4))
		p.more, p.newcomer = random.IntN(2) == 0, random.IntN(9) == 0
		for i := range p.labels {
			p.labels[i].age = age(random.Uint32())
		}
		if random.IntN(2) == 0 {
			p.digest = &digest{
				count: random.IntN(120), survey: random.IntN(2) == 0, span: age(random.Uint32()), from: random.Uint64N(60 << 16), to: random.Uint64N(90 << 16),
				filter: filter{bits: bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(9))},
			}
		}
		for range random.IntN(4) {
			p.links = append(p.links, heardLink{anyone(), byte(random.IntN(bestQuality + 1))})
		}
		l.Hear(l.clock, p.encode())
		l.run(time.Duration(random.ExpFloat64() * float64(5*time.Second)))
	}
	if len(l.taken) < 50 || len(l.sent) < 100 {
		t.Errorf("it took only %d of 60 messages, and sent %d packets", len(l.taken), len(l.sent))
	}
}

func samples(t testing.TB) [][]byte {
	l, a, b := newLone(t, 1), signed(t, 1, 5), signed(t, 2, 130)
	return [][]byte{
		carrying(a.Raw), carrying(l.cut(b)[0]), carrying(l.cut(b)[1]), carrying(a.Raw, l.cut(b)[0]),
		(&packet{sender: 9, next: l.peers[self].id, more: true, digest: &digest{count: 300, span: 9, filter: filter{bits: []byte{1, 2}}}}).encode(),
		(&packet{sender: 9, newcomer: true, digest: &digest{survey: true, to: lastPlace}, links: []heardLink{{7, 15}, {8, 1}}}).encode(),
	}
}

func FuzzParse(f *testing.F) {
	for _, raw := range samples(f) {
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if p, err := parse(raw); err == nil {
			if again, err := parse(p.encode()); err != nil || !reflect.DeepEqual(p, again) {
				t.Errorf("%+v came back as %+v: %v", p, again, err)
			}
		}
	})
}

// FuzzHear plays a script of packets, each with its length and the seconds until the next.
func FuzzHear(f *testing.F) {
	var script []byte
	for _, raw := range samples(f) {
		script = append(append(script, byte(len(raw)), 3), raw...)
		f.Add(bytes.Clone(script))
	}
	own := []*message.Message{signed(f, 3, 40), signed(f, 4, 300)}
	f.Fuzz(func(t *testing.T, script []byte) {
		l := newLone(t, 1)
		for i, m := range own {
			l.taken[m.Key] = m
			l.Offer(0, m, time.Duration(i)*History)
		}
		for r := (&reader{rest: script}); !r.short; {
			length, wait := r.uint(1), r.uint(1)
			l.Hear(l.clock, r.bytes(int(length)))
			l.run(time.Duration(wait*wait) * 50 * time.Millisecond)
		}
		l.run(10 * time.Minute)
	})
}
