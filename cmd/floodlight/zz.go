package main

import (
	"encoding/binary"
	"os"

	"floodlight.example/floodlight/internal/lab/sim"
)

func traceTo(path string) func(sim.View) {
	f, _ := os.Create(path)
	return func(v sim.View) {
		out := make([]float32, 30*v.Phones())
		for p := range v.Phones() {
			if n, _ := v.Node(p); n != nil {
				for i, x := range n.(interface{ Trace() []float64 }).Trace() {
					out[30*p+i] = float32(x)
				}
			}
		}
		binary.Write(f, binary.LittleEndian, out)
	}
}
