package retention

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
)

// MostOrders bounds the messages that a phone keeps for being orders.
const MostOrders = 2048

// Order is what a message says of an order that stands until further notice.
type Order struct {
	Topic  string // names the order among those of its sender
	Seq    int64  // on one topic a higher one replaces a lower; zero stands for the message's time in milliseconds
	UntilS int64  // when it expires, in Unix seconds, or zero
	Ended  bool   // it withdraws the order

	Group string // names the topics that make one announcement, or is empty
	About string // the groups, between spaces, that its own may end or change
}

// Offices gives a name to each trusted key. Keys of one name share their topics.
type Offices = map[[ed25519.PublicKeySize]byte]string

// HeldOrder is a stored message that is about an order.
type HeldOrder struct {
	Order
	Key    message.Key
	Origin [ed25519.PublicKeySize]byte
	At     int64 // in the log
	Bytes  int64 // that keeping it takes, which is none for one of the phone's own
	// Spent is set by BestOrders if it neither stands nor ends another: it is replaced, or is a sole edition that has expired.
	Spent bool
}

// edition orders the messages of one topic. A withdrawal wins a tie.
func (h HeldOrder) edition() int64 {
	edition := 2 * cmp.Or(h.Seq, int64(h.Key.UnixSeconds())*1000)
	if h.Ended {
		edition++
	}
	return edition
}

// ranked is a HeldOrder on its way to a place among the best.
type ranked struct {
	HeldOrder
	office      string
	class, turn int
}

func (r ranked) topic() scoped { return scoped{r.office, r.Topic} }
func (r ranked) group() scoped { return scoped{r.office, r.Group} }

func (r ranked) over(unixSeconds int64) bool {
	return r.Ended || r.UntilS != 0 && r.UntilS < unixSeconds
}

// lastWords reports whether nothing on its topic has a higher Seq. A cancellation is words and a withdrawal with one Seq.
func (r ranked) lastWords(latest map[scoped]int64) bool { return r.edition()/2 == latest[r.topic()]/2 }

// OrderBytes is the room for orders in a folder whose own messages take this much.
func (l Limit) OrderBytes(ownBytes int64) int64 { return max((l.Target()-ownBytes)/8, int64(l)/128) }

// BestOrders returns those that are most worth keeping, best first, as far as they fit.
//
// Trusted keys come first. Then come orders in force, then what may end or change those, then what has ended one, and
// then what it replaced, so that no old edition outlasts the news of its end. Senders take turns, each with its latest
// first, so that a flood of orders pushes out only itself. The clock only ranks, since it may be wrong.
func BestOrders(all []HeldOrder, trusted Offices, unixSeconds, bytes int64) []HeldOrder {
	// A cancellation's words come after the withdrawal that marks them as such, or they would pass for an order.
	const beside, cancellation, ended, replaced, untrusted = 1, 2, 3, 4, 5
	ranks, latest, turns := make([]ranked, len(all)), map[scoped]int64{}, map[string]int{}
	for i, h := range all {
		r := ranked{HeldOrder: h, office: trusted[h.Origin]}
		if r.Spent = false; r.office == "" {
			r.office, r.class = string(h.Origin[:]), untrusted
		}
		ranks[i], latest[r.topic()] = r, max(latest[r.topic()], r.edition())
	}
	undying := map[scoped]bool{} // an earlier edition is the phone's own, and so would stand again
	editions := map[scoped]int{}
	for _, r := range ranks {
		if editions[r.topic()]++; r.Bytes == 0 && r.edition() < latest[r.topic()] {
			undying[r.topic()] = true
		}
	}
	bears := bearing(ranks, latest, unixSeconds)
	for i, r := range ranks {
		switch last := r.edition() == latest[r.topic()]; {
		case !last && bears[r.group()] && r.lastWords(latest):
			ranks[i].class += cancellation
		case !last:
			ranks[i].class += replaced
			ranks[i].Spent = !r.lastWords(latest)
		case undying[r.topic()]:
			ranks[i].class--
		case !r.over(unixSeconds):
		case bears[r.group()]:
			ranks[i].class += beside
		default:
			ranks[i].class += ended
			ranks[i].Spent = !r.Ended && r.About == "" && editions[r.topic()] == 1
		}
	}
	better := func(a, b ranked) int { return cmp.Or(a.class-b.class, a.turn-b.turn, b.Key.Compare(a.Key)) }
	slices.SortFunc(ranks, better)
	for i, r := range ranks {
		turns[r.office]++
		ranks[i].turn = turns[r.office]
	}
	slices.SortFunc(ranks, better)
	var best []HeldOrder
	for _, r := range ranks[:min(len(ranks), MostOrders)] {
		if bytes -= r.Bytes; bytes < 0 {
			break
		}
		best = append(best, r.HeldOrder)
	}
	return best
}
