package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// A Row is one line of a report's summary.
type Row struct{ Label, Value string }

// Summary is the report's figures for a reader.
func (r *Report) Summary() []Row {
	rows := []Row{
		{"workload", fmt.Sprintf("%s, seed %d, scale %g: %d files, %d sessions", r.Name, r.Seed, r.Scale, r.Files, r.Sessions)},
		{"worst window's p99", fmt.Sprintf("reads %s from %d s, writes %s from %d s",
			millis(r.WorstRead.P99), r.WorstRead.From, millis(r.WorstWrite.P99), r.WorstWrite.From)},
		{"operations", fmt.Sprintf("%.0f/s of %.0f/s offered; %d refused, %d unknown, %.2f%% error answers",
			r.OpsPerS, r.OfferedPerS, r.Refused, r.Unknown, 100*r.ErrorAnswerShare)},
		{"reads", r.Read.String()},
		{"writes", r.Write.String()},
		{"send lag", r.SendLag.String()},
		{"expiries", fmt.Sprintf("%.0f/s, p99 %s late", r.ExpiriesPerS, millis(r.ExpiryLateP99))},
		{"ejections", fmt.Sprintf("%d, %d false; restored in %s; longest gap %s",
			r.Ejections, r.FalseEjections, millis(r.RestoreMillis), millis(r.LongestGapMillis))},
		{"cores", r.Cores.format("%.2f")},
		{"processors", fmt.Sprintf("%.0f%% idle; the host withheld %.1f%%, and %.1f%% in the worst second", 100*r.Host.Idle, 100*r.Host.Withheld, 100*r.Host.MostWithheld)},
		{"memory in MB", r.RSSMegabytes.format("%.0f")},
		{"bytes a file", r.BytesPerFile.format("%.0f")},
		{"bytes written an operation", fmt.Sprintf("%s; the devices took %.0f", r.DiskBytesPerOp.format("%.0f"), r.Host.DiskBytesPerOp)},
		{"checked", fmt.Sprintf("%d replies (%s)", r.Checked, list(r.CheckedBy, "%d"))},
	}
	rows = append(rows, r.stageRows("reads", r.ReadStages, r.Read)...)
	rows = append(rows, r.stageRows("writes", r.WriteStages, r.Write)...)
	if r.Unsent > 0 {
		rows = append(rows, Row{"unsent", fmt.Sprintf("%d arrivals, which the generator gave up; their waits are infinite", r.Unsent)})
	}
	for _, warning := range r.Warnings {
		rows = append(rows, Row{"warning", warning})
	}
	for _, violation := range r.Violations {
		rows = append(rows, Row{"VIOLATION", violation})
	}
	return rows
}

// stageRows ends with what the stages leave of the median wait.
func (r *Report) stageRows(class string, stages []Stage, waits Percentiles) []Row {
	if len(stages) == 0 {
		return nil
	}
	rest := waits.P50 - r.SendLag.P50 - stages[len(stages)-1].P50
	return append(StageRows(class, stages), Row{class + ": client and gateway", "about " + millis(max(rest, 0))})
}

// StageRows has a row for each stage of the reads or the writes.
func StageRows(class string, stages []Stage) (rows []Row) {
	for _, s := range stages {
		figures := fmt.Sprintf("mean %s, p50 %s, p99 %s, in the slowest %s", millis(s.Mean), millis(s.P50), millis(s.P99), millis(s.InSlowest))
		rows = append(rows, Row{class + ": " + s.Name, figures})
	}
	return rows
}

// WriteText writes the summary as two columns.
func (r *Report) WriteText(w io.Writer) error {
	return WriteRows(w, r.Summary())
}

// WriteRows writes two columns.
func WriteRows(w io.Writer, rows []Row) error {
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintf(columns, "%s\t%s\n", row.Label, row.Value)
	}
	return columns.Flush()
}

// WriteBrief writes the figures by which runs are compared, in one line.
func (r *Report) WriteBrief(w io.Writer) error {
	_, err := fmt.Fprintf(w, "%s %.0f/s: worst read %.0f at %d s, write %.0f at %d s; p50 %.1f %.1f; p99 %.0f %.0f; refused %d unknown %d violations %d false %d restore %.0f; "+
		"cores %s; bytes %s, device %.0f; MB %.0f; withheld %.1f%%\n",
		r.Name, r.OpsPerS, r.WorstRead.P99, r.WorstRead.From, r.WorstWrite.P99, r.WorstWrite.From, r.Read.P50, r.Write.P50, r.Read.P99, r.Write.P99,
		r.Refused, r.Unknown, len(r.Violations), r.FalseEjections, r.RestoreMillis,
		r.Cores.format("%.1f"), r.DiskBytesPerOp.format("%.0f"), r.Host.DiskBytesPerOp, r.RSSMegabytes.Total, 100*r.Host.Withheld)
	return err
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %s, p99 %s, p99.9 %s, max %s", millis(p.P50), millis(p.P99), millis(p.P999), millis(p.Max))
}

func (p Point) String() string {
	waits := func(p Percentiles) string {
		return fmt.Sprintf("p50 %8s p99 %8s max %8s", millis(p.P50), millis(p.P99), millis(p.Max))
	}
	return fmt.Sprintf("%4d s %7d/s | reads %s | writes %s | refused %d, unanswered %d, lag %s",
		p.At, p.Answered, waits(p.Read), waits(p.Write), p.Refused, p.Unknown, millis(p.LagP99))
}

func millis(ms float64) string {
	switch {
	case ms >= Infinite:
		return "infinite"
	case ms >= 100:
		return fmt.Sprintf("%.0f ms", ms)
	case ms >= 10:
		return fmt.Sprintf("%.1f ms", ms)
	}
	return fmt.Sprintf("%.2f ms", ms)
}

func (u Usage) format(verb string) string {
	return fmt.Sprintf(verb+" (%s; %s)", u.Total, list(u.ByKind, verb), list(u.ByVariant, verb))
}

func list[T any](amounts map[string]T, verb string) string {
	var items []string
	for _, key := range slices.Sorted(maps.Keys(amounts)) {
		items = append(items, fmt.Sprintf("%s "+verb, key, amounts[key]))
	}
	return strings.Join(items, ", ")
}
