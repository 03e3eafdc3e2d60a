package kn
import ("os";"strconv")
func F(n string, d float64) float64 { if v,err:=strconv.ParseFloat(os.Getenv("K_"+n),64);err==nil {return v}; return d }
func B(n string) bool { return F(n,0)!=0 }
