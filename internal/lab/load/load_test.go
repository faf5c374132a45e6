package load

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

// everything is a small workload with every operation, on few enough files for
// requests to race all the time.
func everything() *workload.Workload {
	w := &workload.Workload{
		Seed: 1, Sessions: 40, Duration: 1,
		Namespace: workload.Namespace{
			Files: 1500, Depth: workload.Range{2, 5}, NameLen: workload.Range{10, 40},
			FilesPerDir: workload.FilesPerDir{Median: 8, Max: 300},
		},
		Rate:   []workload.RateStep{{OpsPerS: 4000}},
		Skew:   workload.Skew{Zipf: 0.99, HotDirs: 3, HotDirShare: 0.3, ShiftEvery: 0.4},
		Leases: workload.Leases{TTLMillis: workload.Range{300, 600}, AbandonShare: 0.5},
	}
	for op := range w.Mix {
		w.Mix[op] = 1
	}
	return w
}

func filled(t testing.TB, s *modelService, w *workload.Workload) *Namespace {
	ns := NewNamespace(Plan{w.Namespace, w.Seed, "lab"})
	if err := ns.Fill(t.Context(), s.conns(), func(int) {}); err != nil {
		t.Fatal(err)
	}
	return ns
}

// offer runs a load under a defect, and reads the namespace back without it.
func offer(t testing.TB, s *modelService, ns *Namespace, w *workload.Workload, d defect) *report.Report {
	g, err := NewGenerator(t.Context(), ns, w, s.conns())
	if err != nil {
		t.Fatal(err)
	}
	s.setDefect(d)
	if !g.Run(t.Context(), time.Now()) {
		t.Fatal("requests are still in flight")
	}
	s.setDefect(defect{})
	g.Close()
	if err := ns.Verify(t.Context(), s.conns(), func(int) {}); err != nil {
		t.Fatal(err)
	}
	r := &report.Report{Violations: ns.Violations()}
	g.Recorder().Finish(r, w.Total())
	return r
}

func wantClean(t *testing.T, r *report.Report) {
	t.Helper()
	if len(r.Violations) > 0 {
		t.Errorf("an honest service was blamed:\n%s", strings.Join(r.Violations, "\n"))
	}
}

func TestAnHonestServicePasses(t *testing.T) {
	for name, change := range map[string]func(*workload.Workload){
		"every operation": func(*workload.Workload) {},
		"uniform":         func(w *workload.Workload) { w.Skew = workload.Skew{} },
		"one hot file":    func(w *workload.Workload) { w.Skew = workload.Skew{Zipf: 2.5} },
		"one file":        func(w *workload.Workload) { w.Namespace.Files, w.Sessions = 1, 1 },
		"flat, short names": func(w *workload.Workload) {
			w.Namespace.Depth, w.Namespace.NameLen = workload.Range{0, 1}, workload.Range{1, 3}
		},
		"several pacers": func(w *workload.Workload) {
			w.Rate = append(w.Rate, workload.RateStep{At: 0.95, OpsPerS: 3 * opsPerPacer})
		},
		"aligned deadlines": func(w *workload.Workload) { w.Leases.AlignMillis = 250 },
		"churn": func(w *workload.Workload) {
			w.SessionChurn = []workload.Churn{{At: 0.2, DropShare: 0.5, ReconnectAfter: 0.1}, {At: 0.5, DropShare: 1, ReconnectAfter: 0.2}}
		},
		"nothing but undoing": func(w *workload.Workload) {
			w.Mix = workload.Mix{workload.Unlink: 9, workload.Rmdir: 1, workload.Close: 1, workload.LeaseRenew: 1, workload.GetXattr: 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, s := everything(), startService(t)
			change(w)
			ns := filled(t, s, w)
			r := offer(t, s, ns, w, defect{})
			wantClean(t, r)
			if ns.Checked() == 0 {
				t.Error("nothing was checked")
			}
		})
	}
}

func TestAnHonestServiceWithLinksBesideTheirFilesPasses(t *testing.T) {
	w, s := everything(), startService(t)
	w.Skew = workload.Skew{}
	// In so few directories a link often lies beside its file.
	w.Namespace.FilesPerDir = workload.FilesPerDir{Median: 700, Max: 800}
	w.Mix = workload.Mix{workload.Link: 4, workload.Unlink: 3, workload.Stat: 4, workload.RenameSameDir: 1, workload.RenameCrossDir: 1}
	ns := filled(t, s, w)
	wantClean(t, offer(t, s, ns, w, defect{}))
}

func TestAMissingParentIsFound(t *testing.T) {
	w, s := everything(), startService(t)
	ns := filled(t, s, w)
	orphaning := altering(meta.OpStat, func(reply *meta.Reply) { reply.Attr.Parent = 0 })
	r := offer(t, s, ns, w, orphaning)
	if !strings.Contains(strings.Join(r.Violations, "\n"), "has parent 0") {
		t.Errorf("the violations are %q", r.Violations)
	}
}

// manyLinks has links made and removed in so few directories that they often lie beside their file.
func manyLinks() *workload.Workload {
	w := everything()
	w.Skew = workload.Skew{}
	w.Namespace.Files = 300
	w.Namespace.FilesPerDir = workload.FilesPerDir{Median: 40, Max: 50}
	w.Mix = workload.Mix{workload.Link: 5, workload.Unlink: 3, workload.Create: 1, workload.Stat: 4, workload.RenameCrossDir: 2}
	return w
}

func TestAnHonestServiceWithManyLinksPasses(t *testing.T) {
	w, s := manyLinks(), startService(t)
	wantClean(t, offer(t, s, filled(t, s, w), w, defect{}))
}

func TestAPageMayEndEarlyOnlyAfterManyLinkedFiles(t *testing.T) {
	w, s := manyLinks(), startService(t)
	w.Namespace.FilesPerDir = workload.FilesPerDir{Median: 150, Max: 200}
	ns := filled(t, s, w)
	w.Mix = workload.Mix{workload.Link: 1}
	wantClean(t, offer(t, s, ns, w, defect{}))
	w.Mix, w.Rate[0].OpsPerS = workload.Mix{workload.List: 1}, 100
	wantClean(t, offer(t, s, ns, w, defect{}))

	s = startService(t)
	shortening := rewriting(meta.OpList, func(e *exchange) { e.call.Limit = meta.MaxStubs })
	r := offer(t, s, filled(t, s, w), w, shortening)
	if !strings.Contains(strings.Join(r.Violations, "\n"), "stops after 64 entries") {
		t.Errorf("with no links, the violations are %q", r.Violations)
	}
}

func TestAWrongParentOfAFileWithSeveralLinksIsFound(t *testing.T) {
	w, s := manyLinks(), startService(t)
	misplacing := altering(meta.OpStat, func(reply *meta.Reply) {
		if reply.Attr.Type == meta.TypeFile && reply.Attr.Nlink > 2 {
			reply.Attr.Parent = meta.Root
		}
	})
	ns := filled(t, s, w)
	wantClean(t, offer(t, s, ns, w, defect{}))
	// A parent is judged only while no write races for the file, and on a starved machine one always does.
	w.Mix = workload.Mix{workload.Stat: 1}
	r := offer(t, s, ns, w, misplacing)
	if !strings.Contains(strings.Join(r.Violations, "\n"), "has parent 1,") {
		t.Errorf("the violations are %q", r.Violations)
	}
}

func TestAFillIsCompleteOnlyAfterItsLastWrite(t *testing.T) {
	w, s := everything(), startService(t)
	var written, reported atomic.Int64
	s.setDefect(defect{after: func(*exchange) { written.Add(1) }})
	ns := NewNamespace(Plan{w.Namespace, w.Seed, "lab"})
	if err := ns.Fill(t.Context(), s.conns(), func(count int) { reported.Add(int64(count)) }); err != nil {
		t.Fatal(err)
	}
	if reported.Load() != written.Load() || int(reported.Load()) != ns.FillWrites() {
		t.Errorf("%d writes were reported as %d of %d", written.Load(), reported.Load(), ns.FillWrites())
	}
}

func TestTheMixIsSent(t *testing.T) {
	w, s := everything(), startService(t)
	r := offer(t, s, filled(t, s, w), w, defect{})
	for op := range workload.OpCount {
		if r.Sent[op.String()] == 0 {
			t.Errorf("no %s was sent", op)
		}
	}
	if r.OfferedPerS < 3700 || r.OfferedPerS > 4300 {
		t.Errorf("%.0f operations were offered, not about 4000", r.OfferedPerS)
	}
}

// troubled refuses some requests, and hides the outcome of others, half of which ran.
var troubled = defect{
	before: func(e *exchange) {
		if n := e.random.IntN(100); n < 6 {
			e.skip, e.reply.Code = true, []meta.Code{meta.Overloaded, meta.NoMajority, meta.OutcomeUnknown}[n%3]
		}
	},
	after: func(e *exchange) {
		if e.random.IntN(50) == 0 {
			e.reply.Code = meta.OutcomeUnknown
		}
	},
}

func TestRefusalsAndUnknownOutcomesAreInfiniteButNoViolation(t *testing.T) {
	w, s := everything(), startService(t)
	s.setDefect(troubled)
	r := offer(t, s, filled(t, s, w), w, troubled)
	wantClean(t, r)
	if r.Refused == 0 || r.Unknown == 0 || r.WorstWindowP99 != report.Infinite {
		t.Errorf("%d refused, %d unknown, p99 %v", r.Refused, r.Unknown, r.WorstWindowP99)
	}
}

func TestABacklogDoesNotProlongAPeak(t *testing.T) {
	w, s := everything(), startService(t)
	w.Rate = []workload.RateStep{{OpsPerS: 4000}, {At: 0.5, OpsPerS: 1000}}
	g, err := NewGenerator(t.Context(), filled(t, s, w), w, s.conns())
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	g.Run(t.Context(), time.Now().Add(-2*time.Second))
	r := new(report.Report)
	g.Recorder().Finish(r, w.Total())
	var sent int64
	for _, count := range r.Sent {
		sent += count
	}
	if r.Unsent < 1700 || sent < 400 || sent > 600 || r.Refused > 0 || r.WorstWindowP99 != report.Infinite {
		t.Errorf("%d unsent, %d sent, %d refused, p99 %v", r.Unsent, sent, r.Refused, r.WorstWindowP99)
	}
}

func TestASavedNamespaceServesAnotherRun(t *testing.T) {
	w, s, path := everything(), startService(t), filepath.Join(t.TempDir(), "state")
	ns := filled(t, s, w)
	wantClean(t, offer(t, s, ns, w, defect{}))
	if err := ns.Save(path); err != nil {
		t.Fatal(err)
	}
	restored, err := Restore(path)
	if err != nil || restored.Files() != ns.Files() {
		t.Fatal("the namespace did not come back:", err)
	}
	wantClean(t, offer(t, s, restored, w, defect{}))
}

// altering changes every successful answer to an operation.
func altering(op meta.Op, alter func(*meta.Reply)) defect {
	return defect{after: func(e *exchange) {
		if e.call.Op == op && e.reply.Code == meta.OK {
			alter(&e.reply)
		}
	}}
}

// rewriting changes every request of an operation.
func rewriting(op meta.Op, rewrite func(*exchange)) defect {
	return defect{before: func(e *exchange) {
		if e.call.Op == op {
			rewrite(e)
		}
	}}
}

// staleStats answers each Stat of a path as the first was.
func staleStats() defect {
	first := map[string]meta.Reply{}
	return defect{after: func(e *exchange) {
		if old, seen := first[e.call.Path]; e.call.Op == meta.OpStat && seen {
			e.reply = old
		} else if e.call.Op == meta.OpStat {
			first[e.call.Path] = e.reply
		}
	}}
}

// carelessLocks makes every lease a shared one, and says that it is what was asked for.
func carelessLocks() defect {
	asked := map[*exchange]meta.LeaseMode{}
	return defect{
		before: func(e *exchange) {
			if e.call.LeaseMode == meta.Exclusive {
				asked[e], e.call.LeaseMode = meta.Exclusive, meta.Shared
			}
		},
		after: func(e *exchange) { e.reply.Lease.Mode = max(e.reply.Lease.Mode, asked[e]) },
	}
}

func TestADefectIsCaught(t *testing.T) {
	catchDefects(t, func(t *testing.T, w *workload.Workload) (*modelService, *Namespace) {
		s := startService(t)
		return s, filled(t, s, w)
	})
}

func catchDefects(t *testing.T, prepare func(*testing.T, *workload.Workload) (*modelService, *Namespace)) {
	only := func(weights workload.Mix) func(*workload.Workload) {
		return func(w *workload.Workload) { w.Mix = weights }
	}
	longLeases := func(weights workload.Mix) func(*workload.Workload) {
		return func(w *workload.Workload) {
			w.Mix, w.Namespace.Files = weights, 5
			w.Leases = workload.Leases{TTLMillis: workload.Range{60_000, 60_000}, AbandonShare: 1}
		}
	}
	refuse := func(r *meta.Reply) { r.Code = meta.NoMajority }
	for name, c := range map[string]struct {
		change func(*workload.Workload)
		defect defect
		want   string
	}{
		"wrong size":   {only(workload.Mix{workload.Stat: 1}), altering(meta.OpStat, func(r *meta.Reply) { r.Attr.Size++ }), "nobody gave it"},
		"wrong inode":  {only(workload.Mix{workload.Stat: 1}), altering(meta.OpStat, func(r *meta.Reply) { r.Attr.Inode-- }), "has inode"},
		"hidden file":  {only(workload.Mix{workload.Stat: 1}), altering(meta.OpStat, func(r *meta.Reply) { r.Code = meta.NotFound }), "NOT_FOUND"},
		"phantom file": {only(workload.Mix{workload.StatMissing: 1}), rewriting(meta.OpStat, func(e *exchange) { e.skip = true }), "never created"},
		"wrong xattr":  {only(workload.Mix{workload.GetXattr: 1}), altering(meta.OpGetXattr, func(r *meta.Reply) { r.Value += "x" }), "nobody gave it"},
		"stale read":   {only(workload.Mix{workload.Stat: 3, workload.SetAttr: 1}), staleStats(), "was acknowledged"},
		"listing with a hole": {only(workload.Mix{workload.List: 1}),
			rewriting(meta.OpList, func(e *exchange) { e.call.Name = max(e.call.Name, "9") }), "entries, not"},
		"lost unlink":        {only(workload.Mix{workload.Unlink: 1, workload.Stat: 50}), rewriting(meta.OpUnlink, func(e *exchange) { e.skip = true }), "removed"},
		"lost rename":        {only(workload.Mix{workload.RenameCrossDir: 1}), rewriting(meta.OpRename, func(e *exchange) { e.skip = true }), "removed or renamed"},
		"refused create ran": {only(workload.Mix{workload.Create: 1}), altering(meta.OpCreate, refuse), "was refused"},
		"refused xattr ran":  {only(workload.Mix{workload.SetXattr: 1}), altering(meta.OpSetXattr, refuse), "extended attributes"},
		"one handle for all": {only(workload.Mix{workload.OpenRead: 1}), altering(meta.OpOpen, func(r *meta.Reply) { r.Handle = 7 }), "in use"},
		"falling tokens": {longLeases(workload.Mix{workload.LeaseAcquire: 1}),
			altering(meta.OpAcquire, func(r *meta.Reply) { r.Lease.ID = 1<<40 - r.Lease.ID }), "fencing token"},
		"two holders": {longLeases(workload.Mix{workload.OpenWrite: 1}), carelessLocks(), "conflicting one"},
		"early expiry": {longLeases(workload.Mix{workload.LeaseAcquire: 9, workload.LeaseRenew: 1}),
			rewriting(meta.OpAcquire, func(e *exchange) { e.call.TTL = meta.MinTTLMillis }), "ms early"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := everything()
			w.Rate[0].OpsPerS = 1000
			c.change(w)
			s, ns := prepare(t, w)
			// A starved pacer would send the whole run before any answer came, and races excuse most defects.
			s.mostWaiting = 8
			found := strings.Join(offer(t, s, ns, w, c.defect).Violations, "\n")
			if !strings.Contains(found, c.want) {
				t.Errorf("want a violation with %q, got:\n%s", c.want, found)
			}
		})
	}
}
