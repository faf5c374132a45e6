package main

import (
	"errors"

	"github.com/spf13/cobra"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
)

type judgeOptions struct {
	output
	plan string
}

func init() {
	o := new(judgeOptions)
	command := &cobra.Command{
		Use:   "judge RECORD [FAULT-LOG...]",
		Short: "Give the verdict on a run whose faults were done elsewhere",
		Long: `Join what "run --record" or "faults --record" saw with the logs of the faults, and judge them
as a local run is judged. An ejection that no logged fault explains is false. The exit status
is not 0 if a promise or a limit was broken, a machine's log is missing, or the clocks disagreed.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return o.run(args[0], args[1:]) },
	}
	o.output.addFlags(command.Flags())
	command.Flags().StringVar(&o.plan, "plan", "", "the `file` of the plan that was played, unless all faults were done by other means")
	root.AddCommand(command)
}

func (o *judgeOptions) run(recordPath string, logPaths []string) error {
	var r record
	err := readJSON(recordPath, &r)
	logs := make([]cell.FaultLog, len(logPaths))
	for i, path := range logPaths {
		err = errors.Join(err, readJSON(path, &logs[i]))
	}
	var plan *cell.Plan
	if o.plan != "" {
		err = errors.Join(err, readJSON(o.plan, &plan))
	}
	if err != nil {
		return err
	}
	if r.Recording == nil || r.Report == nil && r.Drill == nil {
		return errors.New(recordPath + " is no record of a load")
	}
	account, err := cell.Judge(plan, r.Recording, logs)
	if err != nil {
		return err
	}
	if r.Drill != nil {
		r.Drill.AddAccount(account)
		return printVerdict(r.Seed, *r.Drill, o.json)
	}
	var limits workload.Limits
	if plan != nil {
		limits = plan.Limits
	}
	addAccount(r.Report, account, limits)
	return o.write(r.Report)
}
