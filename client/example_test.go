package client_test

import (
	"context"
	"fmt"
	"log"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
)

// This needs a running 'floodlight node'.
func Example() {
	c, err := client.New(client.DefaultAddr, "")
	if err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()
	if _, err := c.Send(ctx, floodlight.KindSOS, []byte("Two on the roof"), "call-1"); err != nil {
		log.Fatal(err)
	}

	var have []floodlight.ID // a real application keeps these on disk, with the batch's receipt
	log.Fatal(floodlight.Consume(ctx, c, floodlight.Consumer{
		Have: func() ([]floodlight.ID, error) { return have, nil },
		Keep: func(batch floodlight.Batch) error {
			for _, m := range batch.Messages {
				fmt.Printf("%v %q\n", m.Kind, m.Body)
				have = append(have, m.ID)
			}
			return nil
		},
	}))
}
