// Package valleys has the tests that simulate the hardest valleys at full size. They need the tag "valleys", 7 core-hours
// and 44 GB of memory.
//
// It imports only the simulator, so the go command can reuse its verdict until the mesh or the simulator changes.
package valleys
