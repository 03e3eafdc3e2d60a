package air

import "floodlight.example/floodlight/radio"

func Who(a radio.Addr) int { return int(uint32(unscramble(uint64(a))) - 1) }
