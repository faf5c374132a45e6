package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/lab/cell"
)

// faultLogName is the file, among a machine's logs, that "judge" reads.
const faultLogName = "faults.json"

// settlingTime is left before the start for reaching the cell and comparing clocks.
const settlingTime = 20 * time.Second

type injectOptions struct {
	plan, deployment, machine, dir string
	backup                         string
	startAt                        time.Time
	stay                           time.Duration
	again                          bool
}

func init() {
	o := new(injectOptions)
	command := &cobra.Command{
		Use:   "inject --plan FILE --deployment DIR --machine NAME --dir DIR --start-at TIME",
		Short: "Run one machine of a cell, and do its part of a plan's faults",
		Long: `Run this machine's warden, from the programs with faults, and do those of the plan's faults
that fall to it. It takes no orders once it has started, and listens on no port of its own.

After the plan the machine serves on for --stay, or until SIGINT or SIGTERM. What was done,
and when, is then in logs/` + faultLogName + ` under --dir.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return o.run(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&o.plan, "plan", "", "the `file` that \"plan\" printed")
	flags.StringVar(&o.deployment, "deployment", "", "a copy of the `folder` that \"ledgerline deploy\" wrote")
	flags.StringVar(&o.machine, "machine", "", "this machine's `name` in the deployment")
	flags.StringVar(&o.dir, "dir", "", "a new `folder` for its data and logs")
	flags.StringVar(&o.backup, "backup", "", "the `file` that the deployment was imported from, such as one that \"sow\" wrote")
	flags.TimeVar(&o.startAt, "start-at", time.Time{}, []string{time.RFC3339}, "the RFC 3339 time at which the plan and the load begin")
	flags.DurationVar(&o.stay, "stay", 5*time.Minute, "how long to serve after the plan, for the load's last checks")
	flags.BoolVar(&o.again, "again", false, "go on with the data that an earlier inject left in --dir, if there is one, and import nothing then")
	for _, name := range []string{"plan", "deployment", "machine", "dir", "start-at"} {
		command.MarkFlagRequired(name)
	}
	root.AddCommand(command)
}

func (o *injectOptions) run(ctx context.Context) error {
	var plan cell.Plan
	err := readJSON(o.plan, &plan)
	if err != nil {
		return err
	}
	if !slices.Contains(plan.Machines, o.machine) {
		return fmt.Errorf("the plan is for the machines %v", plan.Machines)
	}
	err = os.Mkdir(o.dir, 0o755)
	if errors.Is(err, fs.ErrExist) && o.again {
		o.backup, err = "", nil
	}
	if err != nil {
		return err
	}
	starting, cancel := context.WithDeadline(ctx, o.startAt)
	defer cancel()
	c, err := cell.Start(starting, cell.Options{
		Dir: o.dir, Part: o.machine, Deployment: o.deployment, Backup: o.backup, WholeBy: o.startAt.Add(-settlingTime),
		Seed: plan.Seed, Volumes: cell.NeedsVolumes(plan.Faults), Progress: os.Stderr,
	})
	if err != nil {
		return err
	}
	log := cell.FaultLog{Machine: o.machine, Plan: plan.Digest(), Start: o.startAt}
	log.ClockLead, err = c.ClockLead(starting)
	if err == nil {
		say("ready")
		err = o.play(ctx, c, &plan)
	}
	log.Incidents = c.Account().Incidents
	err = errors.Join(err, c.Stop())
	if err != nil {
		return err // with no log, so that the run cannot pass
	}
	return writeJSON(filepath.Join(cell.Logs(o.dir), faultLogName), log)
}

func (o *injectOptions) play(ctx context.Context, c *cell.Cell, plan *cell.Plan) error {
	err := c.PlayPart(ctx, o.startAt, plan)
	if err != nil {
		return err
	}
	end := o.startAt.Add(plan.Duration)
	sleepUntil(ctx, end.Add(o.stay))
	if time.Now().Before(end) {
		return errors.New("the plan was interrupted")
	}
	return nil
}
