package knob

import ("os";"strconv";"strings";"time";"fmt")

func F(name string, def float64) float64 {
	for _, kv := range strings.Split(os.Getenv("K"), ",") {
		if k, v, _ := strings.Cut(kv, "="); k == name { f, err := strconv.ParseFloat(v, 64); if err != nil { panic(err) }; def = f }
	}
	return def
}
func B(name string, def float64) bool { return F(name, def) != 0 }
func S(name string, def float64) time.Duration { return time.Duration(F(name, def) * 1e9) }
var Trace = os.Getenv("TRACE") != ""
var Now func(addr uint64) (int, float64)
func Log(addr uint64, f string, a ...any) { p, t := Now(addr); fmt.Printf("%.2f p%d %s\n", t, p, fmt.Sprintf(f, a...)) }
func P(addr uint64) int { p, _ := Now(addr); return p }
var Near func(addr uint64) []uint64
