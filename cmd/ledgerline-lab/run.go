package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/sow"
	"ledgerline/internal/lab/workload"
)

// gcPercent trades memory for fewer collections, which would add to the waits.
const gcPercent = 400

type runOptions struct {
	scope
	site
	output

	noFaults, noVerify, perSecond bool
	noChecker                     bool
	connections                   uint
	rate, warmup, duration        float64
	startAt                       time.Time
	state, record, profiles       string
	sow, locators                 bool
	share, sample                 int
}

func init() {
	o := new(runOptions)
	command := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Run a workload, and report how the cell did",
		Long: `Start a fresh cell, fill its namespace, apply the workload's load and faults, check the
answers, print a report and clean up. The exit status is not 0 if a promise was broken.
A run that fails keeps its logs, and says where.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error { return o.run(command.Context(), args[0]) },
	}
	flags := command.Flags()
	o.scope.addFlags(flags)
	o.site.addFlags(flags)
	o.output.addFlags(flags)
	flags.BoolVar(&o.noFaults, "no-faults", false, "drop the workload's faults")
	flags.BoolVar(&o.noVerify, "no-verify", false, "do not read the whole namespace back at the end")
	flags.BoolVar(&o.noChecker, "no-checker", false, "leave the contended history and the verdict on ejections to another generator; the load's own answers are still checked")
	flags.BoolVar(&o.perSecond, "per-second", false, "print each second's figures on standard error")
	flags.UintVar(&o.connections, "connections", 0, "the connections that the sessions share, at most one each (default one or a few a gateway)")
	flags.Float64Var(&o.rate, "rate", 0, "replace the rate's steps by so many operations a second, whatever the scale")
	flags.Float64Var(&o.warmup, "warmup", 0, "replace warmup_s")
	flags.Float64Var(&o.duration, "duration", 0, "replace duration_s")
	flags.TimeVar(&o.startAt, "start-at", time.Time{}, []string{time.RFC3339}, "begin the load at this RFC 3339 time")
	flags.StringVar(&o.state, "state", "", "use the namespace that \"fill\" described in this `file`, and update the file")
	flags.BoolVar(&o.sow, "sow", false, "have the stores computed from the seed, and not filled; with --config, use a cluster that was sown")
	flags.BoolVar(&o.locators, "locators", false, locatorsUsage)
	flags.IntVar(&o.share, "share", 0, "use this share of a sown cluster, from 1 (default: the I of --part)")
	flags.IntVar(&o.sample, "sample", load.MostSampled, "with --sow, read back about so many of the files that the run has left alone")
	flags.StringVar(&o.profiles, "profiles", "", "write each local node's processor and allocation profiles, of the 10 s after the warm-up, to this `folder`")
	flags.StringVar(&o.record, "record", "", recordUsage)
	root.AddCommand(command)
}

func (o *runOptions) run(ctx context.Context, path string) error {
	w, err := o.workload(path)
	if err != nil {
		return err
	}
	if o.sample < 1 || o.sample > load.MostSampled {
		return fmt.Errorf("--sample must be from 1 to %d", load.MostSampled)
	}
	if o.isFresh() && (o.state != "" || o.part.count > 1 || o.record != "") {
		return errors.New("--state, --part and --record need --config")
	}
	err = o.planSowing(w)
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	t := newTrial(o, w)
	o.volumes = cell.NeedsVolumes(cell.Schedule(w.Faults))
	o.faultless = len(w.Faults) == 0 && !o.sow
	o.unjudged = o.noChecker && o.record == ""
	return o.with(ctx, w.Seed, func(s *service) error {
		if o.record != "" {
			return keepRecord(ctx, s, o.record, func(r *record) (time.Time, error) {
				err := t.run(ctx, s)
				t.report.Timeline = nil
				r.Report = t.report
				return t.report.StartedAt, err
			})
		}
		err := t.run(ctx, s)
		if t.report.Series == nil {
			return err
		}
		if !o.scope.flags.Changed("part") {
			t.report.Timeline = nil
		}
		return errors.Join(o.write(t.report), err)
	})
}

// planSowing checks the flags of sowing, and has a fresh cell sown if they ask for that.
func (o *runOptions) planSowing(w *workload.Workload) error {
	hasShare := o.scope.flags.Changed("share")
	switch {
	case o.sow && o.state != "":
		return errors.New("a sown namespace has no --state")
	case hasShare && (!o.sow || o.isFresh()):
		return errors.New("--share needs --sow and --config")
	case o.locators && (!o.sow || !o.isFresh()):
		return errors.New("--locators is for a fresh cell with --sow")
	case !hasShare:
		o.share = o.part.index
	}
	if !o.sow || !o.isFresh() {
		return nil
	}
	plan, err := sow.NewPlan(w, o.cells, 1, o.locators)
	o.sowing = &plan
	return err
}

// workload reads a workload and applies the flags to it.
func (o *runOptions) workload(path string) (*workload.Workload, error) {
	w, err := o.load(path)
	if err != nil {
		return nil, err
	}
	changed := o.scope.flags.Changed
	if changed("rate") {
		w.Rate = []workload.RateStep{{OpsPerS: o.rate / float64(o.part.count)}}
	}
	if changed("warmup") {
		w.Warmup = workload.Seconds(o.warmup)
	}
	if changed("duration") {
		w.Duration = workload.Seconds(o.duration)
	}
	if o.noFaults || !o.isFresh() {
		w.Faults = nil
	}
	if err := w.Check(); err != nil {
		return nil, fmt.Errorf("%s, with these flags: %w", path, err)
	}
	return w, nil
}
