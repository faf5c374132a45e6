// Command etcd offers one workload to a three-member etcd and then to a
// Ledgerline cell, at rising rates, and prints a table of the two. README.md
// says how the operations become keys and leases, and what that leaves out.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"

	"github.com/spf13/pflag"

	"ledgerline/internal/lab/workload"
)

// gcPercent is that of the lab's generator. The members of etcd get it too.
const gcPercent = 400

func main() {
	debug.SetGCPercent(gcPercent)
	run := compare
	if os.Getenv(memberVariable) != "" {
		run = serveMember
	}
	if err := run(); err != nil {
		say("%v", err)
		os.Exit(1)
	}
}

func compare() error {
	w, rates, err := parseFlags()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	t := table{workload: w, rates: rates}
	for _, c := range []contender{{"etcd", startEtcd}, {"Ledgerline", startLedgerline}} {
		reports, failure := c.climb(ctx, w, rates)
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", c.name, failure))
		}
		t.columns = append(t.columns, column{c.name, reports})
	}
	return errors.Join(err, t.write(os.Stdout))
}

func parseFlags() (*workload.Workload, []int, error) {
	path := pflag.String("workload", "workloads/leases.json", "the `file` that gives the mix, the skew and the leases")
	files := pflag.Int("files", 200_000, "the files in the namespace")
	sessions := pflag.Int("sessions", 40_000, "the sessions that share the load")
	warmup := pflag.Float64("warmup", 8, "the seconds at each rate that do not count; expiries level off after the longest TTL")
	seconds := pflag.Float64("seconds", 5, "the seconds measured at each rate")
	rates := pflag.IntSlice("rates", []int{2_000, 5_000, 10_000, 20_000, 60_000, 120_000, 240_000},
		"operations a second; a service stops at the first that it does not hold")
	pflag.Parse()

	w, err := workload.Load(*path)
	if err != nil {
		return nil, nil, err
	}
	w = w.Scaled(float64(*files) / float64(w.Namespace.Files))
	w.Sessions, w.Warmup, w.Duration = *sessions, workload.Seconds(*warmup), workload.Seconds(*seconds)
	w.Faults, w.SessionChurn = nil, nil
	if slices.Sort(*rates); (*rates)[0] <= 0 {
		return nil, nil, errors.New("a rate must be positive")
	}
	return w, *rates, atRate(w, (*rates)[0]).Check()
}

func say(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }
