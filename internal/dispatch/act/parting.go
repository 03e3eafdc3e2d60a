package act

import (
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// parting writes what the other calls of a row are told when a split, or a join into another row, takes one from it.
// Those that it leaves may have been called resolved with it. Those that go with it got the row's words by way of its join.
func parting(v *index.View, who call.Speaker, in call.Intent, body call.Body) (bodies []call.Body, err error) {
	b := v.Branch(body.Call)
	if len(b.Above) == 0 {
		return nil, nil
	}
	head := b.Above[len(b.Above)-1]
	if body.Act == call.Join && (body.Into == head || slices.Contains(v.Branch(body.Into).Above, head)) {
		return nil, nil
	}
	beside := slices.DeleteFunc(v.Branch(head).Below, func(id floodlight.ID) bool {
		c, _ := v.Call(id, 0)
		return c.SaidResolved == 0 || id == body.Call || slices.Contains(b.Below, id) || slices.Contains(b.Above, id)
	})
	for _, id := range slices.Concat(b.Below, beside, b.Above) {
		c, held := v.Call(id, 0)
		if _, tried := who.Tried(v.Posts(id), v.Reader()); !held || tried {
			continue
		}
		its := call.Intent{Act: call.Parted}
		if b.Ring && id == head { // or it would only become the duplicate
			its.Act = call.Split
		} else if c.Over() {
			continue
		}
		version, _ := v.Covered(in.Version, &c)
		same := call.Speaker{Devices: who.Devices, Once: who.Once, Along: true, Upward: !slices.Contains(b.Below, id)}
		more, err := composeAll(v, []target{{id, version}}, same, its)
		if err != nil {
			return nil, err
		}
		for _, told := range more {
			if told.Act == call.Parted {
				told.Into = body.Call
			}
			bodies = append(bodies, told)
		}
	}
	return bodies, nil
}

// turnedRound splits a call from the one that continues it, if a clerk now joins that into it. A desk joins them the other way by itself.
func turnedRound(v *index.View, who call.Speaker, join call.Body) ([]call.Body, error) {
	next, _ := v.Call(join.Call, 0)
	if old, _ := v.Call(join.Into, 0); next.First.Continues != join.Into || old.JoinedTo != join.Call {
		return nil, nil
	}
	return composeAll(v, []target{{join.Into, ""}}, call.Speaker{Devices: who.Devices}, call.Intent{Act: call.Split})
}
