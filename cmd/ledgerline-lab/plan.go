package main

import (
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
)

type planOptions struct {
	deployment string
	seed       int64
	duration   time.Duration
	powerLoss  bool
}

func init() {
	o := new(planOptions)
	command := &cobra.Command{
		Use:   "plan [WORKLOAD.json] --deployment DIR",
		Short: "Print the timed faults for a cell on separate machines",
		Long: `Print a workload's faults and limits, or else the random faults of a seed, as a plan.
Each machine plays its part with "inject", and "judge" gives the verdict.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error { return o.run(command, args) },
	}
	flags := command.Flags()
	flags.StringVar(&o.deployment, "deployment", "", "the `folder` that \"ledgerline deploy\" wrote")
	flags.Int64Var(&o.seed, "seed", 1, "the seed of random faults, or one to replace the workload's")
	flags.DurationVar(&o.duration, "duration", time.Minute, "how long random faults go on")
	flags.BoolVar(&o.powerLoss, "power-loss", false, "have random faults cut the power too")
	command.MarkFlagRequired("deployment")
	root.AddCommand(command)
}

func (o *planOptions) run(command *cobra.Command, args []string) error {
	plan, err := o.plan(command.Flags().Changed, args)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", " ")
	return encoder.Encode(plan)
}

func (o *planOptions) plan(changed func(flag string) bool, args []string) (*cell.Plan, error) {
	if len(args) == 0 {
		return cell.PlanRandom(o.deployment, o.seed, o.duration, o.powerLoss)
	}
	if changed("duration") || changed("power-loss") {
		return nil, errors.New("--duration and --power-loss are for random faults, not for a workload")
	}
	w, err := workload.Load(args[0])
	if err != nil {
		return nil, err
	}
	if changed("seed") {
		w.Seed = o.seed
	}
	return cell.PlanWorkload(o.deployment, w)
}
