package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/sow"
)

// site is the flags that say which service a command works on.
type site struct {
	config string
	dir    string
	upArgs string
	cells  int
	// machines is how many a fresh cell is deployed to. If it is 0, "up" runs the cell.
	machines uint
	// volumes readies a fresh cell for power loss.
	volumes bool
	// quiet leaves the telling of a fresh cell's faults and ejections to the command.
	quiet bool
	// faultless says that no fault will be done, so that a release's programs can run a fresh cell.
	faultless bool
	// unjudged says that another lab gives the verdict on a running cluster's ejections.
	unjudged bool
	// sowing, unless nil, is what a fresh cell begins with.
	sowing *sow.Plan
}

// service is a running service, whoever started it.
type service struct {
	*cell.Cell
	config *client.Config
}

func (s *site) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.config, "config", "", "use the running cluster of this client configuration `file`, not a fresh cell")
	flags.StringVar(&s.dir, "dir", "", "start the fresh cell in this new `folder`, and keep it with its logs")
	flags.IntVar(&s.cells, "cells", 1, "spread the namespace over so many fresh cells; faults are done to the first")
	flags.UintVar(&s.machines, "machines", 0, "deploy the fresh cell to so many machines, each a warden on a loopback address")
	flags.StringVar(&s.upArgs, "up", "", "`flags` for the fresh cell's \"ledgerline up\", such as \"--gateways 4\"")
}

func (s *site) isFresh() bool { return s.config == "" }

// with does some work on the service, and then cleans up.
func (s *site) with(ctx context.Context, seed int64, work func(*service) error) error {
	if s.machines != 0 && (s.upArgs != "" || s.cells != 1) {
		return errors.New("--cells and --up are not for --machines")
	}
	if s.isFresh() {
		return s.withFresh(ctx, seed, work)
	}
	if s.dir != "" || s.upArgs != "" || s.cells != 1 || s.machines != 0 {
		return errors.New("--dir, --cells, --machines and --up are for a fresh cell, not for --config")
	}
	var c *cell.Cell
	var err error
	if s.unjudged {
		c, err = cell.Glance(ctx, s.config)
	} else {
		c, err = cell.Observe(ctx, s.config, os.Stderr)
	}
	if err != nil {
		return err
	}
	return serve(c, work)
}

// withFresh keeps the logs if the work fails, unless it was interrupted.
func (s *site) withFresh(ctx context.Context, seed int64, work func(*service) error) (err error) {
	programs, err := s.programs()
	if err != nil {
		return err
	}
	dir := s.dir
	if dir != "" {
		err = os.Mkdir(dir, 0o755)
	} else {
		dir, err = os.MkdirTemp("", "ledgerline-lab-")
	}
	if err != nil {
		return err
	}
	err = s.workIn(ctx, dir, programs, seed, work)
	failed := err != nil && ctx.Err() == nil
	if failed {
		say("the logs are in %s", cell.Logs(dir))
	}
	switch {
	case s.dir != "":
		return err
	case failed:
		return errors.Join(err, removeAllButLogs(dir))
	}
	return errors.Join(err, os.RemoveAll(dir))
}

func removeAllButLogs(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if path != cell.Logs(dir) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func (s *site) workIn(ctx context.Context, dir, programs string, seed int64, work func(*service) error) error {
	say("starting a cell in %s", dir)
	options := cell.Options{Dir: dir, Programs: programs, Seed: seed, Volumes: s.volumes, Machines: int(s.machines)}
	options.Args = strings.Fields(s.upArgs)
	switch {
	case s.sowing != nil:
		say("sowing %d files", s.sowing.Namespace.Files)
		options.Backup = filepath.Join(dir, "sowing.backup") // which says how many cells there are
		err := writeSowing(options.Backup, *s.sowing)
		if err != nil {
			return err
		}
	case s.machines == 0:
		options.Args = append([]string{"--cells", strconv.Itoa(s.cells)}, options.Args...)
	}
	if !s.quiet {
		options.Progress = os.Stderr
	}
	c, err := cell.Start(ctx, options)
	if err != nil {
		return err
	}
	return serve(c, work)
}

// programs returns the folder of a fresh cell's programs. An installed lab has no test builds beside it.
func (s *site) programs() (string, error) {
	dir, err := cell.FindPrograms()
	if err == nil || !s.faultless {
		return dir, err
	}
	self, err := os.Executable()
	return filepath.Dir(self), err
}

func serve(c *cell.Cell, work func(*service) error) error {
	config, err := client.LoadConfig(c.Config())
	if err == nil {
		err = work(&service{c, config})
	}
	return errors.Join(err, c.Stop())
}
