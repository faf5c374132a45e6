// Package drill puts a cell under a checked load and a checker for as long as
// its caller does faults to it. It is what the tests on real processes and
// "ledgerline-lab faults" share. Unlike a run of a workload, it measures no speed.
package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/check"
	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

// Longest bounds a drill's load.
const Longest = 2 * time.Hour

// Load is the size of a drill's load.
type Load struct {
	Files, Sessions int
	OpsPerS         float64
	// Mix is Everything unless it is set.
	Mix  workload.Mix
	Seed int64
}

// Everything is a mix with every operation, of which half are writes.
var Everything = workload.Mix{
	workload.Stat: 35, workload.StatMissing: 5, workload.List: 5, workload.GetXattr: 5,
	workload.OpenRead: 3, workload.OpenWrite: 1, workload.Close: 4, workload.Create: 8, workload.Mkdir: 1,
	workload.SetAttr: 3, workload.SetXattr: 3, workload.RenameSameDir: 2, workload.RenameCrossDir: 2, workload.RenameDir: 0.1,
	workload.Link: 1, workload.Unlink: 6, workload.Rmdir: 0.9, workload.LeaseAcquire: 12, workload.LeaseRenew: 3,
}

func (l Load) workload() *workload.Workload {
	if l.Mix == (workload.Mix{}) {
		l.Mix = Everything
	}
	return &workload.Workload{
		Name: "drill", Seed: l.Seed, Sessions: l.Sessions, Duration: workload.Seconds(Longest.Seconds()),
		Namespace: workload.Namespace{
			Files: l.Files, Depth: workload.Range{2, 5}, NameLen: workload.Range{10, 40},
			FilesPerDir: workload.FilesPerDir{Median: 20, Max: max(20, l.Files/10)},
		},
		Rate: []workload.RateStep{{OpsPerS: l.OpsPerS}}, Mix: l.Mix, Skew: workload.Skew{Zipf: 0.9},
		Leases: workload.Leases{TTLMillis: workload.Range{1500, 3000}, AbandonShare: 0.75},
	}
}

// Drill is a load and a checker at work on a cell.
type Drill struct {
	cell      *cell.Cell
	conns     []load.Conn
	hangUp    func()
	namespace *load.Namespace
	generator *load.Generator
	checker   *check.Checker

	began    time.Time
	stopLoad context.CancelFunc
	drained  chan bool
}

// Result is what a drill saw.
type Result struct {
	// Checked, Refused and Unknown count the requests of the load and the checker together.
	Checked int `json:"checked"`
	Refused int `json:"refused"`
	Unknown int `json:"unknown"`
	// Misses describe the first of those that were refused or unknown.
	Misses []string `json:"misses,omitempty"`

	Checker    check.Report `json:"checker"`
	Account    cell.Account `json:"-"`
	Violations []string     `json:"violations"`
}

// Start fills a namespace in a cell, and returns once the load is running.
func Start(ctx context.Context, c *cell.Cell, size Load) (*Drill, error) {
	d := &Drill{cell: c, drained: make(chan bool, 1)}
	if err := d.prepare(ctx, size.workload()); err != nil {
		return nil, err
	}
	var loading context.Context
	loading, d.stopLoad = context.WithCancel(context.Background())
	d.began = time.Now()
	go func() { d.drained <- d.generator.Run(loading, d.began) }()
	return d, nil
}

func (d *Drill) prepare(ctx context.Context, w *workload.Workload) (err error) {
	config, err := client.LoadConfig(d.cell.Config())
	if err := errors.Join(err, w.Check()); err != nil {
		return err
	}
	if d.conns, d.hangUp, err = load.Dial(ctx, config, len(config.Cells[0].Gateways)); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			d.hangUp()
		}
	}()
	d.namespace = load.NewNamespace(load.Plan{Namespace: w.Namespace, Seed: w.Seed, Prefix: fmt.Sprintf("%08x-", rand.Uint32())})
	if err := d.namespace.Fill(ctx, d.conns, func(int) {}); err != nil {
		return fmt.Errorf("filling the namespace: %w", err)
	}
	if d.generator, err = load.NewGenerator(ctx, d.namespace, w, d.conns); err != nil {
		return err
	}
	d.checker, err = check.Start(ctx, config, w.Seed)
	return err
}

// Progress is what the checker has seen so far.
func (d *Drill) Progress() check.Report { return d.checker.Report() }

// Finish ends the load and makes the final checks, which need a cell that
// serves. Those that cannot be made before ctx ends are violations.
func (d *Drill) Finish(ctx context.Context) Result {
	result := d.FinishLoad(ctx)
	result.AddAccount(d.cell.Account())
	return result
}

// AddAccount completes the result of FinishLoad.
func (r *Result) AddAccount(a cell.Account) {
	r.Account = a
	r.Violations = append(r.Violations, a.Violations...)
}

// FinishLoad is Finish without the account of the faults and ejections.
func (d *Drill) FinishLoad(ctx context.Context) Result {
	defer d.hangUp()
	d.stopLoad()
	var measured report.Report
	ran := time.Since(d.began)
	result := Result{Checker: d.checker.Finish(ctx)}
	if !<-d.drained {
		result.Violations = append(result.Violations, "some requests of the load got neither an answer nor an error")
	}
	d.generator.Recorder().Finish(&measured, ran+time.Second)
	if ctx.Err() == nil {
		d.generator.Close()
	}
	if err := d.namespace.Verify(ctx, d.conns, func(int) {}); err != nil {
		result.Violations = append(result.Violations, fmt.Sprintf("the namespace could not be read back: %v", err))
	}
	result.Checked = result.Checker.Checked + int(d.namespace.Checked())
	result.Refused = result.Checker.Refused + int(measured.Refused)
	result.Unknown = result.Checker.Unknown + int(measured.Unknown)
	result.Misses = append(d.namespace.Misses.List(), d.checker.Misses.List()...)
	result.Violations = slices.Concat([]string{}, result.Violations, result.Checker.Violations, d.namespace.Violations())
	return result
}
