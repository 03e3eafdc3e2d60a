package mobile

import (
	"sync"
	"testing"
)

func TestAwaitNewsGivesNoEarlierCursorWhileTheNodeCloses(t *testing.T) {
	for range 30 {
		node, err := Open(&Config{Dir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		} else if _, err := node.Send(KindSOS, []byte("help"), ""); err != nil {
			t.Fatal(err)
		}
		var begun, waiters sync.WaitGroup
		for range 4 {
			begun.Add(1)
			waiters.Go(func() {
				for begin, err := sync.OnceFunc(begun.Done), error(nil); err == nil; begin() {
					var end int64
					if end, err = node.AwaitNews(0, 60_000); err == nil && end == 0 {
						t.Error("history is said to be empty")
					}
				}
			})
		}
		begun.Wait()
		if err := node.Close(); err != nil {
			t.Error(err)
		}
		waiters.Wait()
	}
}
