package meshtest_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// A boat picks up an SOS at a farm, restarts, and carries the call to town.
func Example() {
	dir := must(os.MkdirTemp("", "mesh")) // in a test, t.TempDir()
	defer os.RemoveAll(dir)
	mesh := meshtest.New(dir)
	defer mesh.Close()
	farm, boat, town := must(mesh.Add("farm")), must(mesh.Add("boat")), must(mesh.Add("town"))

	ctx := context.Background()
	must(farm.Send(ctx, floodlight.KindSOS, []byte("two in the hayloft"), ""))
	mesh.Connect("farm", "boat")
	must(boat.Take(ctx, floodlight.Receipt{}, 1))

	mesh.Cut("farm", "boat")
	must(mesh.Restart("boat"))
	mesh.Connect("boat", "town")
	fmt.Printf("%s\n", must(town.Take(ctx, floodlight.Receipt{}, 1)).Messages[0].Body)
	// Output: two in the hayloft
}
