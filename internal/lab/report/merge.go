package report

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Merge joins the reports of generators that ran side by side on one service.
// Their waits and counts add up. What they all saw of the service is taken from
// the first, or is the worst that any saw.
func Merge(parts []*Report) (*Report, error) {
	first := parts[0]
	m := &Report{
		Name: first.Name, Seed: first.Seed, Scale: first.Scale, StartedAt: first.StartedAt,
		Seconds: first.Seconds, WarmupSeconds: first.WarmupSeconds, Events: first.Events,
		Host: first.Host, ReadStages: first.ReadStages, WriteStages: first.WriteStages,
		Timeline: make(Timeline, len(first.Timeline)), Sent: map[string]int64{},
		Violations: []string{}, Warnings: []string{},
	}
	for _, part := range parts {
		switch {
		case len(part.Timeline) == 0:
			return nil, errors.New("a report has no timeline: it is not from a run with --part")
		case !part.StartedAt.Equal(first.StartedAt) || len(part.Timeline) != len(first.Timeline):
			return nil, fmt.Errorf("a run of %.0f s from %s cannot join one of %.0f s from %s",
				part.Seconds, part.StartedAt, first.Seconds, first.StartedAt)
		}
		m.add(part)
	}
	m.Cores = mergeUsage(parts, func(r *Report) Usage { return r.Cores })
	m.RSSMegabytes = mergeUsage(parts, func(r *Report) Usage { return r.RSSMegabytes })
	// The first part divided the whole service's bytes by its own files.
	m.BytesPerFile = first.BytesPerFile.times(float64(first.Files) / float64(max(m.Files, 1)))
	m.summarize()
	m.DiskBytesPerOp = first.DiskBytesPerOp.times(first.OpsPerS / max(m.OpsPerS, 1))
	m.Timeline = nil
	return m, nil
}

func (r *Report) add(part *Report) {
	r.addLoad(part.Timeline, part.Sent, part.StandIns)
	r.Files += part.Files
	r.Sessions += part.Sessions
	r.FillPerS += part.FillPerS
	for kind, count := range part.CheckedBy {
		r.AddChecks(kind, count, nil)
	}
	r.Violations = append(r.Violations, part.Violations...)
	for _, warning := range part.Warnings {
		if warning != part.lagWarning() && !slices.Contains(r.Warnings, warning) {
			r.Warnings = append(r.Warnings, warning)
		}
	}
	r.ExpiriesPerS = max(r.ExpiriesPerS, part.ExpiriesPerS)
	r.ExpiryLateP99 = max(r.ExpiryLateP99, part.ExpiryLateP99)
	r.Ejections = max(r.Ejections, part.Ejections)
	r.FalseEjections = max(r.FalseEjections, part.FalseEjections)
	r.RestoreMillis = max(r.RestoreMillis, part.RestoreMillis)
}

func mergeUsage(parts []*Report, of func(*Report) Usage) Usage {
	merged := of(parts[0]).times(1)
	for _, part := range parts[1:] {
		merged.Add(Generator, "", of(part).ByKind[Generator])
	}
	return merged
}

func (u Usage) times(factor float64) Usage {
	scaled := Usage{u.Total * factor, maps.Clone(u.ByKind), maps.Clone(u.ByVariant)}
	for _, amounts := range []map[string]float64{scaled.ByKind, scaled.ByVariant} {
		for key := range amounts {
			amounts[key] *= factor
		}
	}
	return scaled
}
