package main

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/spf13/pflag"

	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/workload"
)

// scope is the flags that say which workload, or share of one, a command works on.
type scope struct {
	flags *pflag.FlagSet
	scale float64
	seed  int64
	part  part
}

func (s *scope) addWorkloadFlags(flags *pflag.FlagSet) {
	s.flags, s.part = flags, part{1, 1}
	flags.Float64Var(&s.scale, "scale", 1, "multiply the files, sessions and rates")
	flags.Int64Var(&s.seed, "seed", 0, "replace the workload's seed")
}

func (s *scope) addFlags(flags *pflag.FlagSet) {
	s.addWorkloadFlags(flags)
	flags.Var(&s.part, "part", "be generator I of N, from 1, with its own subtree and share of the sessions and rate")
}

// load reads a workload and cuts it to the scope.
func (s *scope) load(path string) (*workload.Workload, error) {
	if !(s.scale > 0) {
		return nil, errors.New("--scale must be positive")
	}
	w, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	if s.flags.Changed("seed") {
		w.Seed = s.seed
	}
	w = w.Scaled(s.scale / float64(s.part.count))
	// Together the parts have as many hot directories as the whole, no smaller.
	w.Namespace.FilesPerDir.Max *= s.part.count
	w.Skew.HotDirs = (w.Skew.HotDirs + s.part.count - 1) / s.part.count
	w.Seed += int64(s.part.index-1) << 32
	return w, nil
}

// planOf gives a workload's namespace top-level directories that no other has.
func planOf(w *workload.Workload) load.Plan {
	return load.Plan{Namespace: w.Namespace, Seed: w.Seed, Prefix: fmt.Sprintf("lab-%08x", rand.Uint32())}
}

// part is one generator among several.
type part struct{ index, count int }

func (p *part) String() string { return fmt.Sprintf("%d/%d", p.index, p.count) }

func (p *part) Type() string { return "I/N" }

func (p *part) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &p.index, &p.count); err != nil || p.index < 1 || p.index > p.count {
		return errors.New("want I/N, with I from 1 to N")
	}
	return nil
}
