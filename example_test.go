package floodlight_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"floodlight.example/floodlight"
)

// openExample opens a node in a folder that is thrown away.
func openExample() (node *floodlight.Node, cleanUp func()) {
	dir, err := os.MkdirTemp("", "floodlight")
	check(err)
	node, err = floodlight.Open(floodlight.Config{Dir: dir})
	check(err)
	return node, func() { check(errors.Join(node.Close(), os.RemoveAll(dir))) }
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func Example() {
	dir, err := os.MkdirTemp("", "floodlight")
	check(err)
	defer os.RemoveAll(dir)

	// With a Radio in its Config, such as that of package radio/lan, the node would join a mesh.
	node, err := floodlight.Open(floodlight.Config{Dir: dir})
	check(err)
	defer node.Close()

	ctx := context.Background()
	id, err := node.Send(ctx, floodlight.KindSOS, []byte("three on the roof of the mill"), "")
	check(err)

	batch, err := node.Take(ctx, floodlight.Receipt{}, 0)
	check(err)
	for _, m := range batch.Messages {
		fmt.Printf("%v: %s (own: %v)\n", m.Kind, m.Body, m.ID == id)
	}
	// Output: sos: three on the roof of the mill (own: true)
}

func ExampleNode_Send() {
	node, cleanUp := openExample()
	defer cleanUp()

	for range 2 { // the key makes the second send a retry of the first
		_, err := node.Send(context.Background(), floodlight.KindStatus, []byte("the bridge is open"), "report-17")
		if full, ok := errors.AsType[*floodlight.MeshFullError](err); ok {
			fmt.Println("not saved; try again in", full.RetryAfter)
			return
		}
		check(err)
	}
	fmt.Println(node.Status().Messages, "message")
	// Output: 1 message
}

func ExampleConsume() {
	node, cleanUp := openExample()
	defer cleanUp()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	_, err := node.Send(ctx, floodlight.KindSOS, []byte("boat needed at the school"), "")
	check(err)

	// A real application keeps these two in its database, and changes them in one transaction.
	var receipt floodlight.Receipt
	var ids []floodlight.ID

	err = floodlight.Consume(ctx, node, floodlight.Consumer{
		Receipt: receipt,
		Have:    func() ([]floodlight.ID, error) { return ids, nil },
		Keep: func(batch floodlight.Batch) error {
			if !batch.Skipped.Empty() {
				fmt.Println("a crash skipped some; read History from", batch.Skipped.From)
			}
			for _, m := range batch.Messages {
				fmt.Printf("%s\n", m.Body)
				ids = append(ids, m.ID)
			}
			receipt = batch.Receipt
			stop()
			return nil
		},
	})
	fmt.Println(err)
	// Output:
	// boat needed at the school
	// context canceled
}

func ExampleNode_Follow() {
	node, cleanUp := openExample()
	defer cleanUp()
	ctx := context.Background()

	live := node.Follow(ctx, floodlight.End)
	_, err := node.Send(ctx, floodlight.KindStatus, []byte("water is falling"), "")
	check(err)
	for entry, err := range live {
		check(err)
		fmt.Printf("%s\n", entry.Body)
		break
	}
	// Output: water is falling
}
