package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/check"
	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/meter"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

// checkerPatience is how long the checker's last checks wait for a cell that refuses.
const checkerPatience = time.Minute

// A trial is one run of a workload on a service.
type trial struct {
	options  *runOptions
	workload *workload.Workload
	report   *report.Report
	// narrate, unless nil, runs beside the load.
	narrate func(ctx context.Context, recorder report.Recorder, start time.Time)

	service *service
	ns      *load.Namespace
}

func newTrial(o *runOptions, w *workload.Workload) *trial {
	return &trial{options: o, workload: w, report: &report.Report{
		Name: w.Name, Seed: w.Seed, Scale: o.scale, Sessions: w.Sessions, WarmupSeconds: float64(w.Warmup),
		Violations: []string{}, Warnings: []string{}, Events: []report.Event{},
	}}
}

// run leaves a report if the load began, even when it then fails.
func (t *trial) run(ctx context.Context, s *service) error {
	t.service = s
	if err := t.prepareNamespace(ctx); err != nil {
		return err
	}
	drained, err := t.load(ctx)
	if t.report.Series == nil {
		return err
	}
	if !drained {
		t.report.Violations = append(t.report.Violations, "some requests ended with neither an answer nor an error")
	}
	t.report.AddChecks("load", t.ns.Checked(), nil)
	if drained && t.options.state != "" {
		err = errors.Join(err, t.ns.Save(t.options.state))
	}
	if drained && ctx.Err() == nil && !t.options.noVerify {
		t.verify(ctx)
	}
	t.report.Violations = append(t.report.Violations, t.ns.Violations()...)
	t.awaitVotes(ctx)
	if t.options.record == "" && !t.options.noChecker {
		addAccount(t.report, t.service.Account(), t.workload.Limits)
	}
	return errors.Join(err, context.Cause(ctx))
}

func (t *trial) prepareNamespace(ctx context.Context) (err error) {
	switch {
	case t.options.sow:
		t.ns, err = openShare(ctx, t.service.config, t.options.share, t.options.sample)
	case t.options.state != "":
		t.ns, err = load.Restore(t.options.state)
	default:
		t.ns = load.NewNamespace(planOf(t.workload))
		t.report.FillPerS, err = fill(ctx, t.ns, t.service.config, "")
	}
	if err != nil {
		return err
	}
	if filled := t.ns.Plan().Namespace; filled != t.workload.Namespace {
		t.report.Warnings = append(t.report.Warnings, fmt.Sprintf("the namespace is not the workload's, but %+v", filled))
	}
	return nil
}

// load opens the sessions and offers the load, with the checker beside it.
func (t *trial) load(ctx context.Context) (drained bool, err error) {
	w, config := t.workload, t.service.config
	count := t.connections()
	say("opening %d sessions on %d connections", w.Sessions, count)
	conns, hangUp, err := load.Dial(ctx, config, count, t.ns.Volumes()...)
	if err != nil {
		return false, err
	}
	defer hangUp()
	observer, err := client.Dial(ctx, config, client.Options{})
	if err != nil {
		return false, err
	}
	defer observer.Close()
	if w.TrashPeriod > 0 {
		err = observer.SetTrashPeriod(ctx, w.TrashPeriod.Duration())
	}
	if err != nil {
		return false, fmt.Errorf("setting the trash's period: %w", err)
	}
	generator, err := load.NewGenerator(ctx, t.ns, w, conns)
	if err != nil {
		return false, err
	}
	defer generator.Close()
	defer steady(w, count)()
	if !t.options.startAt.IsZero() && time.Now().After(t.options.startAt) {
		return false, fmt.Errorf("--start-at passed %s before the load could begin", time.Since(t.options.startAt).Round(time.Second))
	}
	if !t.options.noChecker {
		checker, err := check.Start(ctx, config, w.Seed)
		if err != nil {
			return false, fmt.Errorf("starting the checker: %w", err)
		}
		defer t.finishChecker(ctx, checker)
		checker.WatchTrash()
	}
	if t.options.state != "" {
		// If this run is killed, a stale state would blame the cell for its writes.
		if err := os.Remove(t.options.state); err != nil {
			return false, err
		}
	}
	if t.options.sow {
		err = t.ns.TakeShare(ctx, conns[0])
	}
	if err != nil {
		return false, fmt.Errorf("taking --share %d: %w", t.options.share, err)
	}
	return t.offer(ctx, generator, observer)
}

// connections is by default the fewest that give each gateway the same, and each
// pacer one. Every further one costs both ends a thousand more frames a second.
func (t *trial) connections() int {
	gateways := len(t.service.config.Cells[0].Gateways)
	each := (load.Pacers(t.workload) + gateways - 1) / gateways
	return min(int(cmp.Or(t.options.connections, uint(each*gateways))), t.workload.Sessions)
}

// offer runs the load, the faults and the meter by one clock.
func (t *trial) offer(ctx context.Context, generator *load.Generator, observer *client.Client) (drained bool, err error) {
	w := t.workload
	t.report.StartedAt = cmp.Or(t.options.startAt, time.Now().Truncate(time.Second).Add(time.Second)).UTC()
	start := time.Now().Add(time.Until(t.report.StartedAt)) // on the monotonic clock
	say("offering %s from %s, for %g s after %g s of warm-up", w.Name, start.Format(time.TimeOnly), w.Duration, w.Warmup)

	loading, stop := context.WithDeadline(ctx, start.Add(w.Total()))
	defer stop()
	printing, stopPrinting := context.WithCancel(context.WithoutCancel(ctx))
	var beside sync.WaitGroup
	var measured *meter.Meter
	beside.Go(func() {
		sleepUntil(loading, start.Add(w.Warmup.Duration()))
		measured = meter.Measure(loading, observer)
	})
	beside.Go(func() {
		if failure := t.service.Play(loading, start, cell.Schedule(w.EachFault())); loading.Err() == nil {
			err = failure
		}
	})
	if t.options.profiles != "" {
		beside.Go(func() {
			sleepUntil(loading, start.Add(w.Warmup.Duration()))
			failure := meter.Profile(loading, observer, t.options.profiles)
			if failure != nil {
				say("some profiles are missing: %v", failure)
			}
		})
	}
	if t.options.perSecond {
		beside.Go(func() { printSeconds(printing, generator.Recorder(), start, w.Total()) })
	}
	if t.narrate != nil {
		beside.Go(func() { t.narrate(printing, generator.Recorder(), start) })
	}
	drained = generator.Run(ctx, start)
	stopPrinting()
	beside.Wait()

	generator.Recorder().Finish(t.report, max(time.Since(start), 0))
	t.report.Files = t.ns.Files()
	measured.Report(t.report)
	return drained, err
}

func (t *trial) finishChecker(ctx context.Context, checker *check.Checker) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkerPatience)
	defer cancel()
	found := checker.Finish(ctx)
	say("checker: %s", found)
	t.report.AddChecks("porcupine", uint64(found.Linearized), nil)
	t.report.AddChecks("checker", uint64(found.Checked-found.Linearized), found.Violations)
	if found.Undecided > 0 {
		t.report.Warnings = append(t.report.Warnings, fmt.Sprintf("Porcupine ran out of time on %d histories", found.Undecided))
	}
}

// verify reads the namespace back. If that cannot be done, the writes are as good as lost.
func (t *trial) verify(ctx context.Context) {
	before := t.ns.Checked()
	conns, hangUp, err := load.Dial(ctx, t.service.config, fewConnections(t.service.config))
	if err == nil {
		defer hangUp()
		_, err = withProgress("reading back directories", t.ns.Dirs(), func(progress load.Progress) error {
			return t.ns.Verify(ctx, conns, progress)
		})
	}
	t.report.AddChecks("read_back", t.ns.Checked()-before, nil)
	if err != nil && ctx.Err() == nil {
		t.report.Violations = append(t.report.Violations, fmt.Sprintf("the namespace could not be read back: %v", err))
	}
}
