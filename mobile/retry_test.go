package mobile

import "testing"

func TestTheRetryOfAnUpdateGetsItsIDAfterHerCancel(t *testing.T) {
	p := newPhone(t)
	id, news := must(p.CallForHelp(millLane(), "")), &Draft{Text: "Rising", Key: "news"}
	first := must(p.Answer(must(p.Call(id)), ActUpdate, news))
	must(p.Answer(must(p.Call(id)), ActCancel, nil))
	if again, err := p.Answer(must(p.Call(id)), ActUpdate, news); again != first {
		t.Errorf("the retry gives %q, %v", again, err)
	}
}
