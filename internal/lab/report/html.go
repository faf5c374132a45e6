package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// The area of a plot, in the units of its SVG. page.html leaves room around it.
const plotWidth, plotHeight = 900, 240

// A plot is some lines over the time of the run, ready to be drawn.
type plot struct {
	Title string
	Lines []line
	// Levels label the vertical axis, and Times the horizontal one.
	Levels, Times []label
	Marks         []mark
	WarmupWidth   float64
}

type line struct{ Name, Color, Points string }

type label struct {
	At   float64
	Text string
}

type mark struct {
	Event
	X float64
}

// A curve is one figure of each second.
type curve struct {
	name, color string
	of          func(Point) float64
}

// WriteHTML writes a page that needs nothing else to be viewed.
func (r *Report) WriteHTML(w io.Writer) error {
	return page.Execute(w, struct {
		*Report
		Plots []plot
	}{r, []plot{r.throughputPlot(), r.waitPlot()}})
}

func (r *Report) throughputPlot() plot {
	most := 1.0
	for _, p := range r.Series {
		most = max(most, float64(p.Offered), float64(p.Answered))
	}
	step := roundStep(most / 5)
	top := step * math.Ceil(most/step)
	height := func(v float64) float64 { return v / top }
	p := r.plot("Operations a second", height,
		curve{"offered", "#999999", func(p Point) float64 { return float64(p.Offered) }},
		curve{"answered", "#0072b2", func(p Point) float64 { return float64(p.Answered) }},
		curve{"refused or unknown", "#d55e00", func(p Point) float64 { return float64(p.Refused + p.Unknown) }},
	)
	for v := 0.0; v <= top; v += step {
		p.Levels = append(p.Levels, label{toY(height(v)), fmt.Sprint(v)})
	}
	return p
}

func (r *Report) waitPlot() plot {
	// The scale is logarithmic. Its last level stands for infinity.
	levels := []string{"0.1", "1", "10", "100", "1000", "10000", "∞"}
	decades := float64(len(levels) - 1)
	height := func(ms float64) float64 { return min(max(math.Log10(ms)+1, 0), decades) / decades }
	p := r.plot("Wait in milliseconds", height,
		curve{"read p50", "#56b4e9", func(p Point) float64 { return p.Read.P50 }},
		curve{"read p99", "#0072b2", func(p Point) float64 { return p.Read.P99 }},
		curve{"write p50", "#e69f00", func(p Point) float64 { return p.Write.P50 }},
		curve{"write p99", "#d55e00", func(p Point) float64 { return p.Write.P99 }},
		curve{"send lag p99", "#999999", func(p Point) float64 { return p.LagP99 }},
	)
	for i, text := range levels {
		p.Levels = append(p.Levels, label{toY(float64(i) / decades), text})
	}
	return p
}

// plot lays out curves, given the share of the plot's height that a value reaches.
func (r *Report) plot(title string, height func(float64) float64, curves ...curve) plot {
	seconds := float64(max(len(r.Series), 1))
	toX := func(at float64) float64 { return math.Round(min(max(at/seconds, 0), 1)*plotWidth*10) / 10 }
	p := plot{Title: title, WarmupWidth: toX(r.WarmupSeconds)}
	for _, c := range curves {
		var points strings.Builder
		for _, point := range r.Series {
			fmt.Fprintf(&points, "%g,%g ", toX(float64(point.At)+0.5), toY(height(c.of(point))))
		}
		p.Lines = append(p.Lines, line{c.name, c.color, points.String()})
	}
	for at := 0.0; at <= seconds; at += roundStep(seconds / 10) {
		p.Times = append(p.Times, label{toX(at), fmt.Sprintf("%g s", at)})
	}
	for _, event := range r.Events {
		p.Marks = append(p.Marks, mark{event, toX(event.At)})
	}
	return p
}

func toY(height float64) float64 { return math.Round((1-height)*plotHeight*10) / 10 }

// roundStep returns the least of 1, 2, 5, 10, 20 and so on that is at least x.
func roundStep(x float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, step := range []float64{power, 2 * power, 5 * power} {
			if step >= x {
				return step
			}
		}
	}
}
