package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight/internal/lab/sim"
)

type debugger interface {
	Debug(func(string, float64))
}

func observe(v sim.View, t string) {
	if t != "all" {
		for _, s := range strings.Split(t, ",") {
			i, _ := strconv.Atoi(s)
			if n, _ := v.Node(i); n != nil {
				fmt.Printf("%3.0f #%d", v.Now.Seconds(), i)
				n.(debugger).Debug(func(k string, x float64) { fmt.Printf(" %s=%.3g", k, x) })
				fmt.Println()
			}
		}
		return
	}
	var keys []string
	vals := map[string][]float64{}
	for i := range v.Phones() {
		if n, _ := v.Node(i); n != nil {
			n.(debugger).Debug(func(k string, x float64) {
				if vals[k] == nil {
					keys = append(keys, k)
				}
				vals[k] = append(vals[k], x)
			})
		}
	}
	fmt.Printf("%3.0f", v.Now.Seconds())
	for _, k := range keys {
		x, sum := vals[k], 0.0
		slices.Sort(x)
		for _, y := range x {
			sum += y
		}
		switch k[0] {
		case '+':
			fmt.Printf(" %s=%.3g", k, sum)
		case '~':
			fmt.Printf(" %s=%.3g", k, sum/float64(len(x)))
		case '^':
			fmt.Printf(" %s=%.3g/%.3g", k, x[len(x)/2], x[len(x)-1])
		default:
			fmt.Printf(" %s=%.3g", k, x[len(x)/2])
		}
	}
	fmt.Println()
}
