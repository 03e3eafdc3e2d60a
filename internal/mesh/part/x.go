package part
import ("os";"time")
func X(n string) time.Duration { d, _ := time.ParseDuration(os.Getenv(n)); return d }
var XC, XS, XA, XB = X("XC"), X("XS"), X("XA"), X("XB")
