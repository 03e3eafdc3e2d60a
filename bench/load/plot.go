package main

import (
	"fmt"
	"image/color"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	vgdraw "gonum.org/v1/plot/vg/draw"
)

// draw plots one line for each protocol, on logarithmic axes. A run that refused a message or broke a
// promise did not carry its load, so its point is a cross.
func draw(path, title string, trials []*trial) error {
	p := plot.New()
	p.Title.Text = title + " (a cross: sends refused, or a promise broken)"
	p.X.Label.Text, p.Y.Label.Text = "messages offered a second", "spread time, p99 (s)"
	p.X.Scale, p.Y.Scale = plot.LogScale{}, plot.LogScale{}
	p.Legend.Top, p.Legend.Left = true, true
	p.Add(plotter.NewGrid())

	var names []string
	byName := map[string][]*trial{}
	var rates, times plot.ConstantTicks
	for _, t := range trials {
		if byName[t.protocol] == nil {
			names = append(names, t.protocol)
		}
		if byName[t.protocol] = append(byName[t.protocol], t); len(names) == 1 {
			rates = append(rates, plot.Tick{Value: t.perSecond, Label: fmt.Sprint(t.perSecond)})
		}
	}
	for _, seconds := range []float64{0.1, 0.2, 0.5, 1, 2, 5, 10, 30, 100} {
		times = append(times, plot.Tick{Value: seconds, Label: fmt.Sprint(seconds)})
	}
	p.X.Tick.Marker, p.Y.Tick.Marker = rates, times
	for i, name := range names {
		if err := addLine(p, byName[name], plotutil.DarkColors[i%len(plotutil.DarkColors)]); err != nil {
			return err
		}
	}
	// The margins keep a single rate from leaving an axis without length, and make room for the legend.
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = p.X.Min/1.1, p.X.Max*1.1, p.Y.Min/1.3, p.Y.Max*5
	return p.Save(18*vg.Centimeter, 11*vg.Centimeter, path)
}

func addLine(p *plot.Plot, trials []*trial, colour color.Color) error {
	points := make(plotter.XYs, len(trials))
	for i, t := range trials {
		points[i] = plotter.XY{X: t.perSecond, Y: t.SpreadP99S}
	}
	line, marks, err := plotter.NewLinePoints(points)
	if err != nil {
		return err
	}
	line.Color, line.Width = colour, vg.Points(1.5)
	marks.GlyphStyleFunc = func(i int) vgdraw.GlyphStyle {
		if !trials[i].kept || trials[i].refused > 0 {
			return vgdraw.GlyphStyle{Color: color.Black, Radius: vg.Points(4), Shape: vgdraw.CrossGlyph{}}
		}
		return vgdraw.GlyphStyle{Color: colour, Radius: vg.Points(3), Shape: vgdraw.CircleGlyph{}}
	}
	p.Add(line, marks)
	p.Legend.Add(trials[0].protocol, line)
	return nil
}
