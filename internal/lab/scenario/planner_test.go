package scenario

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// bare is a scenario of these phones, with only the other files that are given.
func bare(phones string, others ...string) files {
	all := files{"scenario.toml": "duration_s = 200", "phones.csv": phones}
	for pair := range slices.Chunk(others, 2) {
		all[pair[0]] = pair[1]
	}
	return all
}

const twoApart = "phone,x_m,y_m,cap\n0,0,0,4\n1,3000,0,4\n"

func TestDegreesBecomeMetres(t *testing.T) {
	// The lengths of a degree at 45° on WGS 84 are 111,132 m northward and 78,847 m eastward.
	for _, phones := range []string{
		"phone,lat,lon,cap\n0,45,-76,4\n1,45.001,-76,4\n2,45,-75.999,4\n",
		"phone;Longitude;Latitude;cap\n0;76° W;45° N;4\n1;76,000 W;45,001N;4\n2;\u221275,999°;+45;4\n",
		"phone,lat,lon,cap\n0,4.5E+01,-7.6e1,4\n1,45.001,76W,4\n2,45,-75.999,4\n",
		"phone,lat,lng,cap\n0,-45,179.9995,4\n1,-44.999,179.9995,4\n2,-45,-179.9995,4\n",
	} {
		s := bare(phones).mustRead(t)
		if north, east := s.Phones[1], s.Phones[2]; math.Hypot(north.X, north.Y-111.132) > 0.01 || math.Hypot(east.X-78.847, east.Y) > 0.01 {
			t.Errorf("%q gives %+v", phones, s.Phones)
		}
	}
	s := bare("phone,lat,lon,cap\n0,38.314,-76.421,4\n1,39,-75,4\n", "moves.csv", "t_s,phone,lat,lon\n10,0,39.001,-75\n").mustRead(t)
	if apart := s.Distance(0, 1, 10*time.Second); math.Abs(apart-111.02) > 0.1 {
		t.Errorf("145 km from the origin, a thousandth of a degree is %.2f m", apart)
	}
	if got := s.Describe(s.Position(1, 0)); got != "39.00000, -75.00000" {
		t.Errorf("phone 1 is said to be at %s", got)
	}
}

func TestPhonesNumberedFromOne(t *testing.T) {
	s := bare("phone,x_m,y_m,cap\n1,100,0,4\n2,200,0,4\n3,300,0,4\n",
		"sends.csv", "t_s,phone,kind,bytes\n1,3,sos,9\n2,1,sos,9\n", "faults.csv", "t_s,phone,fault\n5,3,crash\n", "long_links.csv", "a,b\n1,3\n").mustRead(t)
	for _, phone := range []int{s.Sends[0].Phone, s.Sends[1].Phone, s.Faults[0].Phone, s.LongLinks[0].B} {
		if 100*float64(s.Number(phone)) != s.Phones[phone].X {
			t.Errorf("phone %d is at x = %v", s.Number(phone), s.Phones[phone].X)
		}
	}
	dir := t.TempDir()
	if err := s.Write(dir); err != nil {
		t.Fatal(err)
	}
	if again, err := Read(dir); err != nil || !again.FromOne || !reflect.DeepEqual(content(again), content(s)) || s.Number(s.Sends[0].Phone) != 3 {
		t.Errorf("read back %+v, %v; want %+v", again, err, s)
	}
}

func TestTimesOnAClock(t *testing.T) {
	s := bare(twoApart, "sends.csv", "t_s;phone;kind;bytes\n00:01:00;0;sos;9\n0:01:30,25;0;sos;9\n100:00:01;0;sos;9\n").mustRead(t)
	for i, want := range []time.Duration{time.Minute, 90250 * time.Millisecond, 100*time.Hour + time.Second} {
		if s.Sends[i].At != want {
			t.Errorf("send %d is at %v, want %v", i, s.Sends[i].At, want)
		}
	}
}

func TestLongLinkAddsToPositions(t *testing.T) {
	// Phone 1 is in range of phone 0 from 96 s on, and phone 2 always is.
	s := bare(twoApart+"2,10,0,4\n", "moves.csv", "t_s,phone,x_m,y_m\n100,1,0,0\n", "long_links.csv", "a,b,from_s,to_s\n0,1,10,20\n1,0,90,00:01:38\n").mustRead(t)
	for seconds, want := range map[float64][]int32{5: {2}, 15: {1, 2}, 50: {2}, 92: {1, 2}, 97: {1, 2}, 150: {1, 2}} {
		got := s.AppendNeighbours([]int32{1}, 0, Seconds(seconds))[1:]
		if slices.Sort(got); !slices.Equal(got, want) || s.InRange(1, 0, Seconds(seconds)) != (len(want) == 2) {
			t.Errorf("at %v s the neighbours are %v, want %v", seconds, got, want)
		}
	}
	for seconds, want := range map[float64]Span{0: {Seconds(10), Seconds(20)}, 21: {Seconds(90), Never}, 97: {Seconds(97), Never}} {
		if got, ok := s.NextInRange(1, 0, Seconds(seconds)); !ok || got != want {
			t.Errorf("from %v s they are next in range over %v, want %v", seconds, got, want)
		}
	}
	if forGood := bare(twoApart, "long_links.csv", "a,b\n0,1\n").mustRead(t); forGood.LeavesRange(0, 1, 0) < MaxDuration || forGood.Distance(0, 1, 0) != 60 {
		t.Errorf("a link with no times lasts until %v, over %v m", forGood.LeavesRange(0, 1, 0), forGood.Distance(0, 1, 0))
	}
}

func TestLineIsALongLinkWithARate(t *testing.T) {
	s := bare(twoApart, "long_links.csv", "a,b,from_s,to_s,mbit_s,latency_ms\n0,1,0,20,2,\n1,0,20,30,0.05,0\n0,1,40,50,,\n").mustRead(t)
	want := []LongLink{{Contact{Span{0, Seconds(20)}, 0, 1}, 2, s.Radio.LatencyMS}, {Contact{Span{Seconds(20), Seconds(30)}, 1, 0}, 0.05, 0}}
	if !slices.Equal(s.LinesOf(0), want) || !slices.Equal(s.LinesOf(1), want) {
		t.Errorf("the lines are %v and %v", s.LinesOf(0), s.LinesOf(1))
	}
	if s.LeavesRange(0, 1, 0) != Seconds(30) || s.LeavesRadioRange(0, 1, 0) != 0 || s.LeavesRadioRange(0, 1, Seconds(41)) != Seconds(50) {
		t.Error("a line must be a steady edge, and add nothing to the radio's range")
	}
}

func TestSlipsAreRefused(t *testing.T) {
	const fromOne, degrees = "phone,x_m,y_m,cap\n1,0,0,4\n2,9,0,4\n", "phone,lat,lon,cap\n0,38.3,-76.4,4\n"
	for want, scenario := range map[string]files{
		"phones.csv: x_m and y_m look like degrees":        bare("phone,x_m,y_m,cap\n0,-76.421,38.314,4\n1,-76.39,38.33,4\n"),
		"long_links.csv, line 3: this pair has another":    bare(twoApart, "long_links.csv", "a,b,from_s,mbit_s\n0,1,0,2\n1,0,9,2\n"),
		"move.csv: save this as CSV, under exactly":        bare(twoApart, "move.csv", "t_s,phone,x_m,y_m\n"),
		"Long-Link.CSV: save this as CSV":                  bare(twoApart, "Long-Link.CSV", "a,b\n"),
		"phones.csv, line 3: -76.40000, 38.30000 is over":  bare(degrees + "1,-76.4,38.3,4\n"),
		"phones.csv, line 3: lat must be from -90 to 90":   bare(degrees + "1,138.3,-76.4,4\n"),
		"phones.csv, line 3: lon must be decimal degrees":  bare(degrees + "1,38.3,-76.4 W,4\n"),
		"phones.csv, line 3: lat must be decimal degrees":  bare(degrees + "1,38.3 E,-76.4,4\n"),
		"phones.csv: the header lacks lon":                 bare("phone,lat,cap\n0,38.3,4\n"),
		"moves.csv, line 2: give places as phones.csv":     bare(degrees, "moves.csv", "t_s,phone,x_m,y_m\n1,0,5,5\n"),
		"sends.csv, line 2: phone must be from 1 to 2":     bare(fromOne, "sends.csv", "t_s,phone,kind,bytes\n1,0,sos,9\n"),
		"faults.csv, line 2: phone 2 must be crashed":      bare(fromOne, "faults.csv", "t_s,phone,fault\n1,2,wipe\n"),
		"phones.csv, line 4: phones are numbered from 0":   bare(fromOne + "4,0,0,4\n"),
		"sends.csv, line 2: t_s is the time since the sta": bare(twoApart, "sends.csv", "t_s,phone,kind,bytes\n1:30,0,sos,9\n"),
		"long_links.csv, line 2: contacts.csv alone says":  clean(files{"long_links.csv": "a,b\n0,1\n"}),
	} {
		if _, err := scenario.read(); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestSlipsAreNoted(t *testing.T) {
	for want, scenario := range map[string]files{
		`"movse.csv" is none of`:             bare(twoApart, "movse.csv", "x"),
		`columns that were ignored: "mbit"`:  bare("phone,x_m,y_m,cap,mbit\n0,0,0,4,1\n"),
		"In moves.csv, x_m and y_m look":     bare(twoApart, "moves.csv", "t_s,phone,x_m,y_m\n5,0,-76.42,38.31\n9,1,-76.43,38.3\n"),
		"leaves out 1 of the 3 phones":       bare(twoApart+"2,10,0,4\n", "contacts.csv", "from_s,to_s,a,b\n0,99,0,1\n"),
		"1 of the 2 sends fall after the en": bare(twoApart, "sends.csv", "t_s,phone,kind,bytes\n5,0,sos,9\n14:05:00,0,sos,9\n"),
		"but for the rows at 0, 0":           bare("phone,x_m,y_m,cap\n0,-76.421,38.314,4\n1,0,0,4\n2,-76.39,38.33,4\n"),
		"It belongs under the line [radio]":  bare(twoApart, "scenario.toml", "range_m = 500"),
		"It belongs at the top":              bare(twoApart, "scenario.toml", "[radio]\nduration_s = 600"),
		"Every fault falls after":            bare(twoApart, "faults.csv", "t_s,phone,fault\n300,1,crash\n"),
	} {
		if notes := scenario.mustRead(t).Notes; len(notes) != 1 || !strings.Contains(notes[0], want) {
			t.Errorf("got %q, want %s", notes, want)
		}
	}
	for _, phones := range []string{"0,0,0,4\n1,0.5,0,4\n", "0,50,20,4\n1,51,20,4\n", "0,50.5,20,4\n1,50.5,20,4\n", "0,50.5,20,4\n1,58.5,20,4\n"} {
		if notes := bare("phone,x_m,y_m,cap\n" + phones).mustRead(t).Notes; notes != nil {
			t.Errorf("%q was noted: %q", phones, notes)
		}
	}
}
