package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

func TestMain(m *testing.M) {
	if os.Getenv(memberVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

func startForTest(t *testing.T) service {
	s, err := startEtcd(t.Context(), t.TempDir())
	must(t, err)
	t.Cleanup(func() { must(t, s.stop()) })
	return s
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The generator judges etcd as it does a cell, on mixes that avoid what the
// mapping leaves out: links, leases on renamed files, and renewals to a new TTL.
func TestMappingGivesTheRightAnswers(t *testing.T) {
	for name, mix := range map[string]string{
		"tree": `"stat": 4, "stat_missing": 1, "list": 2, "getxattr": 1, "create": 2, "unlink": 1, "mkdir": 1, "rmdir": 1,
			"setattr": 1, "setxattr": 1, "rename_same_dir": 1, "rename_cross_dir": 1, "rename_dir": 1`,
		"leases": `"lease_acquire": 4, "lease_renew": 1, "open_read": 1, "open_write": 1, "close": 2`,
	} {
		t.Run(name, func(t *testing.T) {
			w, err := workload.Parse(fmt.Appendf(nil, `{"name": "test", "seed": 1, "sessions": 8, "duration_s": 3,
				"namespace": {"files": 500, "depth": [3, 5], "files_per_dir": {"median": 10, "max": 150}, "name_len": [10, 20]},
				"rate": [{"ops_per_s": 200}], "mix": {%s}, "skew": {"zipf": 0.9, "shift_every_s": 20},
				"leases": {"ttl_ms": [2000, 2000], "abandon_share": 0.5}}`, mix))
			must(t, err)
			s := startForTest(t)
			ns, err := fill(t.Context(), s, w)
			must(t, err)
			r, err := offer(t.Context(), s, ns, w)
			must(t, err)
			conns, hangUp, err := s.dial(t.Context(), 1)
			must(t, err)
			defer hangUp()
			must(t, ns.Verify(t.Context(), conns, func(int) {}))
			if wrong := ns.Violations(); len(wrong) > 0 || ns.Checked() < 500 || r.Refused+r.Unknown > 0 {
				t.Errorf("checked %d, refused %d, unknown %d, wrong: %q", ns.Checked(), r.Refused, r.Unknown, wrong)
			}
		})
	}
}

func TestAnExpiryCountsAndAReleaseDoesNot(t *testing.T) {
	s := startForTest(t)
	conns, hangUp, err := s.dial(t.Context(), 1)
	must(t, err)
	defer hangUp()
	holder, err := conns[0].OpenSession(t.Context(), time.Minute)
	must(t, err)
	_, err = do(holder, meta.Request{Op: meta.OpCreate, Path: "/file"})
	must(t, err)

	watching, stop := context.WithCancel(t.Context())
	defer stop()
	counted := make(chan float64, 1)
	go func() {
		began := time.Now()
		rate, _ := s.expiryRate(watching) // a failure counts none
		counted <- rate * time.Since(began).Seconds()
	}()
	acquire := meta.Request{Op: meta.OpAcquire, Path: "/file", LeaseMode: meta.Exclusive, TTL: 3000}
	_, err = do(holder, acquire)
	must(t, err)
	acquire.TTL = 60_000
	second, err := do(holder, acquire)
	for ; errors.Is(err, meta.Conflict); second, err = do(holder, acquire) {
		time.Sleep(200 * time.Millisecond)
	}
	must(t, err)
	_, err = do(holder, meta.Request{Op: meta.OpRelease, Lease: second.Lease.ID})
	must(t, err)
	time.Sleep(2 * time.Second)
	stop()
	if count := <-counted; count < 0.9 || count > 1.9 {
		t.Errorf("counted %.1f expiries, want 1", count)
	}
}

func do(s load.Sender, request meta.Request) (reply *meta.Reply, err error) {
	answered := make(chan struct{})
	s.Go(&request, func(r *meta.Reply, failure error) {
		reply, err = r, failure
		close(answered)
	})
	<-answered
	return reply, err
}

func TestTableNamesTheHighestRateHeld(t *testing.T) {
	kept := &report.Report{OfferedPerS: 100, OpsPerS: 100, WorstWindowP99: 2, ExpiriesPerS: 40}
	behind := &report.Report{OfferedPerS: 200, OpsPerS: 150, WorstWindowP99: 900}
	refusing := &report.Report{OfferedPerS: 100, OpsPerS: 100, Refused: 1}
	columns := []column{{"a", []*report.Report{kept, behind}}, {"b", []*report.Report{refusing}}}
	var printed strings.Builder
	must(t, table{&workload.Workload{}, []int{100, 200}, columns}.write(&printed))
	const want = "200 ! 150 900.0 ms 0 - - - highest held 100 2.0 ms 40 none - -"
	if !strings.Contains(strings.Join(strings.Fields(printed.String()), " "), want) {
		t.Errorf("the table lacks %q:\n%s", want, &printed)
	}
}
