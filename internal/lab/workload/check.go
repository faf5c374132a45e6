package workload

import (
	"errors"
	"fmt"
	"slices"

	"ledgerline/meta"
)

// Check returns everything that is wrong with w.
func (w *Workload) Check() error {
	var problems problemList
	need := problems.need
	need(w.Sessions >= 1, "sessions must be at least 1")
	need(w.Warmup >= 0 && w.Duration > 0, "warmup_s must not be negative, and duration_s must be positive")
	problems = append(problems, w.Namespace.Check())

	need(w.PeakRate() > 0, "rate needs a step above 0")
	for _, step := range w.Rate {
		need(step.At >= 0 && step.OpsPerS >= 0, "rate: a step is negative")
	}
	need(slices.Min(w.Mix[:]) >= 0 && w.Mix.total() > 0, "mix needs a positive weight, and no negative one")

	need(w.Skew.Zipf >= 0 && w.Skew.HotDirs >= 0 && w.Skew.ShiftEvery >= 0, "skew: a field is negative")
	need(isShare(w.Skew.HotDirShare), "skew.hot_dir_share must lie between 0 and 1")

	if w.Mix[OpenWrite]+w.Mix[LeaseAcquire]+w.Mix[LeaseRenew] > 0 {
		need(w.Leases.TTLMillis.within(meta.MinTTLMillis, meta.MaxTTLMillis),
			"leases.ttl_ms must ascend, from %d to at most %d", meta.MinTTLMillis, meta.MaxTTLMillis)
	}
	need(isShare(w.Leases.AbandonShare), "leases.abandon_share must lie between 0 and 1")
	need(w.Leases.AlignMillis >= 0, "leases.align_ms is negative")

	for _, churn := range w.SessionChurn {
		need(churn.At >= 0 && churn.ReconnectAfter >= 0, "session_churn: a time is negative")
		need(isShare(churn.DropShare), "session_churn: drop_share must lie between 0 and 1")
	}
	problems = append(problems, checkFaults(w.Faults)...)
	return errors.Join(problems...)
}

// Check returns everything that is wrong with n.
func (n Namespace) Check() error {
	var problems problemList
	need := problems.need
	need(n.Files >= 1, "namespace.files must be at least 1")
	need(n.Depth.within(0, meta.MaxDepth), "namespace.depth must ascend, from 0 to at most %d", meta.MaxDepth)
	need(n.NameLen.within(1, meta.MaxName), "namespace.name_len must ascend, from 1 to at most %d", meta.MaxName)
	need((n.Depth.Max()+2)*(n.NameLen.Max()+1) <= meta.MaxPath, "namespace: a path could exceed %d bytes", meta.MaxPath)
	need(Range{n.FilesPerDir.Median, n.FilesPerDir.Max}.within(1, n.FilesPerDir.Max),
		"namespace.files_per_dir needs 1 <= median <= max")
	return errors.Join(problems...)
}

type problemList []error

func (l *problemList) need(holds bool, format string, args ...any) {
	if !holds {
		*l = append(*l, fmt.Errorf(format, args...))
	}
}

func (r Range) within(least, most int) bool {
	return least <= r.Min() && r.Min() <= r.Max() && r.Max() <= most
}

func isShare(x float64) bool { return x >= 0 && x <= 1 }
