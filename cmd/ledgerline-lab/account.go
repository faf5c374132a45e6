package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

// awaitVotes gives a fault at the very end its full time to be mended.
func (t *trial) awaitVotes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cell.RestoreLimit+time.Second)
	defer cancel()
	_, _ = t.service.Await(ctx, func(s cell.Status) bool { return s.Voting == 3 })
}

// addAccount puts the faults and ejections into a report, the fill's included, and holds it to some limits.
func addAccount(r *report.Report, a cell.Account, limits workload.Limits) {
	r.Ejections = len(a.Ejections)
	r.FalseEjections = a.FalseEjections
	r.RestoreMillis = report.Millis(a.Restore)
	r.Violations = append(r.Violations, slices.Concat(a.Violations, a.SlowRestores, brokenLimits(r, a, limits))...)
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

func brokenLimits(r *report.Report, a cell.Account, limits workload.Limits) (broken []string) {
	if limits == (workload.Limits{}) {
		return nil
	}
	breaks := func(format string, args ...any) { broken = append(broken, "limit: "+fmt.Sprintf(format, args...)) }
	if limits.GapMillis != nil && r.LongestGapMillis > *limits.GapMillis {
		breaks("there was a gap of %g ms in the replies, and %g are allowed", r.LongestGapMillis, *limits.GapMillis)
	}
	if limits.Errors != nil && r.Refused+r.Unknown > *limits.Errors {
		breaks("clients saw %d refusals and %d unknown outcomes, and %d are allowed", r.Refused, r.Unknown, *limits.Errors)
	}
	if limits.Ejections != nil && r.Ejections > *limits.Ejections {
		breaks("there were %d ejections, and %d are allowed", r.Ejections, *limits.Ejections)
	}
	if limits.FullPool && a.ShortPool != "" {
		breaks("the pool was not full %s", a.ShortPool)
	}
	if limits.FullPool && slices.ContainsFunc(a.Ejections, func(e cell.Ejection) bool { return e.Rebuilt }) {
		breaks("an executor was rebuilt")
	}
	// Limits that were kept prove nothing about a fault that did not happen.
	for _, f := range a.Skipped {
		breaks("%v was left out", f)
	}
	for _, in := range a.Incidents {
		if in.Effect.IsZero() {
			breaks("%v had no effect", in.Fault)
		}
	}
	return broken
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
