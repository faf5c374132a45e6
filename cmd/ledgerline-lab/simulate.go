package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/lab/sim"
)

func init() {
	var seed, seeds uint64
	var slow string
	var machines, moreMonitors, evasions bool
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run a whole cell through a seed's faults in simulated time, and check every promise",
		Long: "With one seed, simulate prints a trace of the faults and of the nodes' logs.\n" +
			"With several, it runs them on every core and prints only those that fail.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if slow != "" {
				return simulateSlow(command.Context(), slow, seed, seeds)
			}
			run := sim.Run
			if machines {
				run = sim.RunMachines
			}
			if moreMonitors {
				run = sim.RunMoreMonitors
			}
			if evasions {
				run = sim.RunEvasions
			}
			if seeds > 1 {
				return simulateMany(command.Context(), run, seed, seeds)
			}
			result, err := run(seed, os.Stdout)
			printSimulated(result)
			return err
		},
	}
	command.Flags().Uint64Var(&seed, "seed", 1, "the first seed")
	command.Flags().Uint64Var(&seeds, "seeds", 1, "how many seeds to run")
	command.Flags().BoolVar(&machines, "machines", false, "deploy the cell to three machines, and fail them as wholes beside a lying variant")
	command.Flags().BoolVar(&moreMonitors, "more-monitors", false, "give the cell four monitors for an even seed, and five for an odd one")
	command.Flags().BoolVar(&evasions, "ruses", false, "begin with a variant that shirks its obligations, or with a round that takes 30 s")
	command.Flags().StringVar(&slow, "slow", "", "run the cases of slow machines whose names match this pattern (\".\" for all), and print what each cost")
	command.MarkFlagsMutuallyExclusive("machines", "more-monitors", "ruses", "slow")
	root.AddCommand(command)
}

func simulateMany(ctx context.Context, run sim.Runner, first, count uint64) error {
	debug.SetGCPercent(800) // a run keeps little and discards much
	var total sim.Result
	ran, failed := 0, 0
	sim.Sweep(ctx, run, first, count, func(result sim.Result, err error) {
		total.Add(result)
		if ran++; err != nil {
			failed++
			fmt.Println(err)
		}
	})
	printSimulated(total)
	if failed > 0 {
		return fmt.Errorf("%d of %d seeds failed; without --seeds, --seed prints a seed's trace", failed, ran)
	}
	fmt.Printf("all %d seeds passed\n", ran)
	return nil
}

func printSimulated(result sim.Result) {
	fmt.Printf("\n%v simulated\n", result.Simulated.Round(time.Second))
	for _, what := range slices.Sorted(maps.Keys(result.Counts)) {
		fmt.Printf("%10d %s\n", result.Counts[what], what)
	}
}
