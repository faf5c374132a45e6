package main

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"text/tabwriter"

	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

// A table is the outcome of a comparison.
type table struct {
	workload *workload.Workload
	rates    []int
	columns  []column
}

// A column has a service's reports for the first few rates. It held all but perhaps the last.
type column struct {
	name    string
	reports []*report.Report
}

func (t table) write(to io.Writer) error {
	w := t.workload
	fmt.Fprintf(to, "%s: %d files, %d sessions, %d cores, %g s at each rate after %g s of warm-up\n\n",
		w.Name, w.Namespace.Files, w.Sessions, runtime.NumCPU(), w.Duration, w.Warmup)
	aligned := tabwriter.NewWriter(to, 0, 0, 3, ' ', tabwriter.AlignRight)
	row := func(head any, cells func(column) string) {
		fmt.Fprintf(aligned, "%v\t", head)
		for _, c := range t.columns {
			fmt.Fprintf(aligned, "%s\t", cells(c))
		}
		fmt.Fprintln(aligned)
	}
	row("offered/s", func(c column) string { return c.name + " ops/s\tp99\texpiries/s" })
	for i, rate := range t.rates {
		row(rate, func(c column) string { return c.cells(i) })
	}
	row("highest held", func(c column) string { return c.highest(t.rates) })
	fmt.Fprint(aligned, "\n"+legend)
	return aligned.Flush()
}

const legend = `p99: of reads or of writes, whichever is worse, in the worst 5 s.
! not held: a refusal, a time-out, or under 98% answered.  * the generator sent over 5 ms late.
`

func (c column) cells(i int) string {
	if i >= len(c.reports) {
		return "-\t-\t-"
	}
	r := c.reports[i]
	var marks strings.Builder
	if !held(r) {
		marks.WriteString("! ")
	}
	if r.GeneratorBound {
		marks.WriteString("* ")
	}
	return fmt.Sprintf("%s%.0f\t%s\t%.0f", &marks, r.OpsPerS, p99(r), r.ExpiriesPerS)
}

func (c column) highest(rates []int) string {
	for i := len(c.reports) - 1; i >= 0; i-- {
		if r := c.reports[i]; held(r) {
			return fmt.Sprintf("%d\t%s\t%.0f", rates[i], p99(r), r.ExpiriesPerS)
		}
	}
	return "none\t-\t-"
}

func p99(r *report.Report) string {
	if r.WorstWindowP99 >= report.Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", r.WorstWindowP99)
}
