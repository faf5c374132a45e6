package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/drill"
	"ledgerline/internal/lab/report"
)

// recoveryPatience is how long a cell has to become whole after its last fault.
const recoveryPatience = 2 * time.Minute

type faultsOptions struct {
	site
	load     drill.Load
	duration time.Duration
	json     bool
	startAt  time.Time
	record   string
}

// verdict is the report of the command "faults".
type verdict struct {
	Seed int64 `json:"seed"`
	drill.Result
	Faults         int     `json:"faults"`
	Ejections      int     `json:"ejections"`
	FalseEjections int     `json:"false_ejections"`
	RestoreMillis  float64 `json:"restore_ms"`
	// LongOutages are the times without three votes that were longer than P5 allows for one ejection.
	LongOutages []string `json:"long_outages,omitempty"`
}

func init() {
	o := new(faultsOptions)
	command := &cobra.Command{
		Use:   "faults",
		Short: "Do random, overlapping faults to a loaded cell, and check every promise",
		Long: `Start a fresh cell, load it, and do random faults of every kind to it, several at a time.
The seed fixes the faults. Afterwards the cell must become whole with no operator, and the
checker must have seen no promise broken; otherwise the exit status is not 0.

With --machines 3 the cell is deployed, and whole machines fail beside a variant that lies in
every copy. A run that fails keeps its logs, with the list of its faults, and says where.

With --config the load and the checks are the same, and the faults must come from outside.
Every ejection is then false, unless --record leaves the verdict to "judge".
Overlapping faults may leave no standby for a seat, so restore times are shown but not judged.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return o.with(command.Context(), o.load.Seed, func(s *service) error { return o.run(command.Context(), s) })
		},
	}
	flags := command.Flags()
	o.site.addFlags(flags)
	flags.BoolVar(&o.volumes, "power-loss", false, "cut the power too, which needs root and loop devices")
	flags.Int64Var(&o.load.Seed, "seed", 1, "the seed of the faults and the load")
	flags.DurationVar(&o.duration, "duration", time.Minute, "how long the faults go on")
	flags.Float64Var(&o.load.OpsPerS, "rate", 2000, "the load's operations a second")
	flags.IntVar(&o.load.Files, "files", 20_000, "the files that the load works on")
	flags.IntVar(&o.load.Sessions, "sessions", 200, "the load's sessions")
	flags.BoolVar(&o.json, "json", false, "print the verdict as JSON")
	flags.TimeVar(&o.startAt, "start-at", time.Time{}, []string{time.RFC3339}, "count --duration from this RFC 3339 time")
	flags.StringVar(&o.record, "record", "", recordUsage)
	root.AddCommand(command)
}

func (o *faultsOptions) run(ctx context.Context, s *service) error {
	if o.duration > drill.Longest-2*recoveryPatience {
		return fmt.Errorf("--duration is at most %v", drill.Longest-2*recoveryPatience)
	}
	if o.record == "" {
		result, err := o.drill(ctx, s)
		if ctx.Err() != nil || result == nil {
			return cmp.Or(err, context.Cause(ctx))
		}
		result.AddAccount(s.Account())
		return errors.Join(err, printVerdict(o.load.Seed, *result, o.json))
	}
	if o.isFresh() {
		return errors.New("--record needs --config")
	}
	return keepRecord(ctx, s, o.record, func(r *record) (_ time.Time, err error) {
		r.Seed = o.load.Seed
		r.Drill, err = o.drill(ctx, s)
		return o.startAt, cmp.Or(err, context.Cause(ctx))
	})
}

// drill returns a result without its account, or nil if the load did not begin. It sets startAt.
func (o *faultsOptions) drill(ctx context.Context, s *service) (*drill.Result, error) {
	d, err := drill.Start(ctx, s.Cell, o.load)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	o.startAt = cmp.Or(o.startAt, now)
	if o.startAt.Before(now) {
		return nil, fmt.Errorf("--start-at passed %s before the load could begin", now.Sub(o.startAt).Round(time.Second))
	}
	say("the load is running; faults may come for %v", o.duration)
	if o.isFresh() {
		err = s.Play(ctx, o.startAt, s.RandomFaults(o.duration))
	}
	sleepUntil(ctx, o.startAt.Add(o.duration))

	recovering, cancel := context.WithTimeout(ctx, recoveryPatience)
	defer cancel()
	_, unwell := s.Await(recovering, cell.Status.Whole)
	checking, cancel := context.WithTimeout(ctx, recoveryPatience)
	defer cancel()
	result := d.FinishLoad(checking)
	if unwell != nil {
		result.Violations = append(result.Violations, fmt.Sprintf("the cell did not become whole: %v", unwell))
	}
	return &result, err
}

func printVerdict(seed int64, result drill.Result, asJSON bool) (err error) {
	a := result.Account
	v := verdict{seed, result, len(a.Incidents), len(a.Ejections), a.FalseEjections, report.Millis(a.Restore), a.LongOutages}
	if asJSON {
		err = json.NewEncoder(os.Stdout).Encode(v)
	} else {
		fmt.Printf("seed %d: %d faults; %d ejections, %d of them false; three-way voting missed for %.0f ms at most\n",
			v.Seed, v.Faults, v.Ejections, v.FalseEjections, v.RestoreMillis)
		fmt.Printf("requests: %d answers checked, %d refused, %d unknown\nchecker:  %v\n", v.Checked, v.Refused, v.Unknown, v.Checker)
		for _, outage := range v.LongOutages {
			fmt.Println("outage:", outage)
		}
		for _, violation := range v.Violations {
			fmt.Println("violation:", violation)
		}
	}
	if len(v.Violations) > 0 {
		return errors.Join(err, fmt.Errorf("a promise was broken: %s", v.Violations[0]))
	}
	return err
}
