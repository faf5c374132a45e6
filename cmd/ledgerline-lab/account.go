package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/report"
)

// account puts the faults and ejections into the report, the fill's included.
func (t *trial) account(ctx context.Context) {
	// A fault at the very end gets its full time to be mended.
	ctx, cancel := context.WithTimeout(ctx, cell.RestoreLimit+time.Second)
	defer cancel()
	_, _ = t.service.Await(ctx, func(s cell.Status) bool { return s.Voting == 3 })

	r, a := t.report, t.service.Account()
	r.Ejections, r.FalseEjections, r.RestoreMillis = len(a.Ejections), a.FalseEjections, report.Millis(a.Restore)
	r.Violations = append(r.Violations, a.Violations...)
	if t.options.isFresh() {
		r.Violations = append(r.Violations, a.SlowRestores...)
	} else {
		// Faults from outside may have left no standby to take the seat.
		r.Warnings = append(r.Warnings, a.SlowRestores...)
	}
	for _, fault := range a.Skipped {
		r.Warnings = append(r.Warnings, fmt.Sprintf("no node fitted the fault %s", fault))
	}
	event := func(at time.Time, kind report.EventKind, what string) {
		r.Events = append(r.Events, report.Event{At: report.Millis(at.Sub(r.StartedAt)) / 1000, Kind: kind, What: what})
	}
	for _, incident := range a.Incidents {
		event(incident.Began, report.Fault, describeIncident(incident))
	}
	for _, ejection := range a.Ejections {
		event(ejection.Seen, report.Ejection, describeEjection(ejection))
	}
	slices.SortStableFunc(r.Events, func(a, b report.Event) int { return cmp.Compare(a.At, b.At) })
}

func describeIncident(in cell.Incident) string {
	switch {
	case in.Restore == cell.Never:
		return fmt.Sprintf("%s; three-way voting did not return", in.Fault)
	case in.Restore > 0:
		return fmt.Sprintf("%s; three-way voting again after %s", in.Fault, in.Restore.Round(time.Millisecond))
	}
	return in.Fault.String()
}

func describeEjection(e cell.Ejection) string {
	text := fmt.Sprintf("%s (%s) as %s", e.Node, e.Variant, e.Reason)
	if e.False {
		text += ", falsely"
	}
	return text
}
