package floodlight

import (
	"fmt"
	"testing"
	"time"
)

func TestDatesAndMemoryStayInBounds(t *testing.T) {
	var k turns
	now := time.Unix(1000, 0)
	for range 5000 {
		if ahead := k.date(Word{Subject: "aa"}, now) - now.Unix(); ahead > int64(mostAhead.Seconds())+1 {
			t.Fatalf("a word is dated %d s ahead", ahead)
		}
	}
	for i := range 5000 {
		k.date(Word{Subject: fmt.Sprint(i)}, now.Add(time.Duration(i)*time.Second))
	}
	if len(k.last) != 1 {
		t.Errorf("%d subjects are remembered", len(k.last))
	}
}
