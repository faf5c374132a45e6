package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/lab/attack"
)

// mostSlowdown is what one hostile user may do to a bystander's p99.
const mostSlowdown = 2

func init() {
	var where site
	var trial attack.Trial
	var asJSON bool
	limits := attack.Limits{Slowdown: mostSlowdown}
	command := &cobra.Command{
		Use:   "attack [ATTACK...]",
		Short: "Measure a bystander beside hostile users",
		Long:  "Measure a bystander in a calm cell, and then beside each of these attacks, or those that are named.\n\n" + listAttacks(),
		RunE: func(command *cobra.Command, names []string) error {
			attacks, err := attack.Named(names...)
			if err != nil {
				return err
			}
			if trial.Names < 1 {
				return errors.New("--names must be at least 1")
			}
			trial.Scratch, err = os.MkdirTemp("", "ledgerline-users-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(trial.Scratch)
			limits.Names = trial.Names
			where.faultless = true
			return where.with(command.Context(), 0, func(s *service) error {
				trial.Cell = s.Cell
				var calm attack.Outcome
				var broken []error
				err := trial.Run(command.Context(), attacks, func(outcome attack.Outcome) {
					if outcome.Attack == attack.Calm {
						calm = outcome
					}
					broken = append(broken, printOutcome(outcome, calm, asJSON))
					for _, violation := range outcome.Violations(calm, limits) {
						broken = append(broken, errors.New(violation))
					}
				})
				return errors.Join(append(broken, err)...)
			})
		},
	}
	flags := command.Flags()
	where.addFlags(flags)
	flags.IntVar(&trial.Names, "names", 1, "the users who make each attack together")
	flags.Float64Var(&trial.BystanderPerS, "rate", 1000, "the bystander's requests a second; at 0 the attackers are alone")
	flags.DurationVar(&trial.Duration, "duration", 10*time.Second, "how long each attack lasts")
	flags.Float64Var(&trial.Scale, "scale", 1, "multiplies what the attacks build, and their connections")
	flags.BoolVar(&trial.Ambush, "ambush", false, "begin each attack while the bystander is away")
	flags.IntVar(&limits.ExecutorMiB, "executor-mib", 2048, "the most memory that an executor may hold")
	flags.BoolVar(&asJSON, "json", false, "print JSON, one object a line")
	root.AddCommand(command)
}

func listAttacks() string {
	var list strings.Builder
	all, _ := attack.Named()
	for _, a := range all {
		fmt.Fprintf(&list, "  %-16s %s\n", a.Name, a.What)
	}
	return list.String()
}

func printOutcome(outcome, calm attack.Outcome, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(os.Stdout).Encode(outcome)
	}
	if outcome.Attack == attack.Calm {
		fmt.Println(attack.Heading)
	}
	_, err := fmt.Println(outcome.Line(calm))
	return err
}
