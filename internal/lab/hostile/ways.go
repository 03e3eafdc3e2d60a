package hostile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// DefaultShare is the share of a scenario's phones that Cast picks, unless it is told otherwise.
const DefaultShare = 0.05

// manySlots is the links held by a stranger that has a better radio than a phone's.
const manySlots = 16

type way struct {
	name   string
	slots  int // if more than the phone's cap
	tricks []func(*Node) trick
}

func of(tricks ...func(*Node) trick) []func(*Node) trick { return tricks }

// Most ways also seek a place in the tree, or drop what they should relay, since that does the most harm.
var ways = []way{
	{name: "alter", tricks: of(grab, lure, alter)},
	{name: "forge", tricks: of(grab, forge)},
	{name: "replay", tricks: of(grab, replay)},
	{name: "garbage", tricks: of(grab, garbage)},
	{name: "backdate", tricks: of(grab, lure, backdate)},

	{name: "swallow", tricks: of(grab, swallow)},
	{name: "tease", tricks: of(grab, dawdle, tease, swallow)},
	{name: "drip", tricks: of(grab, dawdle, tease, drip, swallow)},
	{name: "boast", tricks: of(grab, boast, swallow)},
	{name: "leech", tricks: of(grab, inflate, leech, swallow)},

	{name: "usurp", tricks: of(grab, usurp, swallow)},
	{name: "usurp-again", tricks: of(grab, usurpAgain, swallow)},
	{name: "usurp-quit", tricks: of(grab, usurpAndQuit, swallow)},
	{name: "outbeat", tricks: of(grab, outbeat, swallow)},
	{name: "lure", tricks: of(grab, lure, swallow)},
	{name: "turncoat", tricks: of(grab, lure, turncoat, swallow)},
	{name: "dangle", slots: manySlots, tricks: of(grab, beckon, dangle, swallow)},
	{name: "foreign", tricks: of(foreign, swallow)},
	{name: "mirage", tricks: of(foreign, refuse)},
	{name: "bait", tricks: of(bait, refuse)},
	{name: "evict", slots: manySlots, tricks: of(grab, hangUp)},
	{name: "barge", slots: manySlots, tricks: of(barge, bait, alias, hangUp)},
	{name: "barge-stay", slots: manySlots, tricks: of(barge, bait, dangle, swallow)},
	{name: "full", tricks: of(grab, cryFull)},
	{name: "narrow", tricks: of(sip(1000))},
	{name: "thin", tricks: of(sip(400))},

	{name: "pose", tricks: of(grab, pose, swallow)},
	{name: "squat", slots: manySlots, tricks: of(grab, beckon, mute)},
	{name: "squat-pulse", slots: manySlots, tricks: of(grab, beckon, pulseOnly)},

	{name: "spam", tricks: of(grab, spam(message.MaxBodyBytes, spamKeys))},
	{name: "spam-small", tricks: of(grab, spam(1, spamKeys))},
	{name: "spam-few", tricks: of(grab, spam(message.MaxBodyBytes, 4))},
}

// Ways lists the names of the ways to misbehave.
func Ways() []string {
	names := make([]string, len(ways))
	for i, w := range ways {
		names[i] = w.name
	}
	return names
}

func find(name string) (way, error) {
	if i := slices.Index(Ways(), name); i >= 0 {
		return ways[i], nil
	}
	return way{}, fmt.Errorf("no behaviour is called %.40q; there is %s", name, strings.Join(Ways(), ", "))
}

// Check refuses a scenario that gives a phone an unknown behaviour.
func Check(world *scenario.Scenario) error {
	for number, phone := range world.Phones {
		if phone.Honest() {
			continue
		}
		if _, err := find(phone.Behaviour); err != nil {
			return fmt.Errorf("phone %d: %w", number, err)
		}
	}
	return nil
}

// Cast turns some of a scenario's honest phones into strangers, chosen by its seed. The request is
// WAY, WAY:SHARE with a share of all phones under 1, or WAY:COUNT.
func Cast(world *scenario.Scenario, request string) error {
	name, amount, given := strings.Cut(request, ":")
	if _, err := find(name); err != nil {
		return err
	}
	many := DefaultShare
	if given {
		var err error
		if many, err = strconv.ParseFloat(amount, 64); err != nil || !(many > 0) || many >= 1 && many != math.Floor(many) {
			return fmt.Errorf("%.40q is neither a share between 0 and 1 nor a count of phones", amount)
		}
	}
	if many < 1 {
		many = math.Ceil(many * float64(len(world.Phones)))
	}
	order := rand.New(rand.NewPCG(uint64(world.Seed), 0x737472616e676572)).Perm(len(world.Phones))
	honest := slices.DeleteFunc(order, func(phone int) bool { return !world.Phones[phone].Honest() })
	if many > float64(len(honest)) {
		return fmt.Errorf("%.40q asks for more than the %d honest phones that there are", request, len(honest))
	}
	for _, phone := range honest[:int(many)] {
		world.Phones[phone].Behaviour = name
	}
	return nil
}
