package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

func TestAFullDeskTakesNoPartOfANoticeThatIsSentInParts(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0", "--max-bytes", "2MB")
	c, err := client.New(address, "")
	check(t, err)
	dice, noise := rand.NewChaCha8([32]byte{}), make([]byte, 27_000)
	for seq := int64(1); ; seq++ {
		_, _ = dice.Read(noise)
		bodies, err := notice.Bodies(call.Body{Topic: "mill", Seq: seq, Text: fmt.Sprintf("%x", noise)})
		check(t, err)
		for i, body := range bodies {
			if _, err := c.Send(t.Context(), floodlight.KindSOS, body, "official"); err != nil {
				if i > 0 || !strings.Contains(err.Error(), "full") {
					t.Errorf("part %d of %d gets %v", i+1, len(bodies), err)
				}
				return
			}
		}
	}
}
