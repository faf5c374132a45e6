package main

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
)

// site is the flags that say which service a command works on.
type site struct {
	config string
	dir    string
	upArgs string
	cells  int
	// volumes readies a fresh cell for power loss.
	volumes bool
	// quiet leaves the telling of a fresh cell's faults and ejections to the command.
	quiet bool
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
	flags.StringVar(&s.upArgs, "up", "", "`flags` for the fresh cell's \"ledgerline up\", such as \"--gateways 4\"")
}

func (s *site) isFresh() bool { return s.config == "" }

// with does some work on the service, and then cleans up.
func (s *site) with(ctx context.Context, seed int64, work func(*service) error) error {
	if s.isFresh() {
		return s.withFresh(ctx, seed, work)
	}
	if s.dir != "" || s.upArgs != "" || s.cells != 1 {
		return errors.New("--dir, --cells and --up are for a fresh cell, not for --config")
	}
	c, err := cell.Observe(ctx, s.config, os.Stderr)
	if err != nil {
		return err
	}
	return serve(c, work)
}

func (s *site) withFresh(ctx context.Context, seed int64, work func(*service) error) (err error) {
	dir := s.dir
	if dir != "" {
		err = os.Mkdir(dir, 0o755)
	} else if dir, err = os.MkdirTemp("", "ledgerline-lab-"); err == nil {
		defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	}
	if err != nil {
		return err
	}
	say("starting a cell in %s", dir)
	args := append([]string{"--cells", strconv.Itoa(s.cells)}, strings.Fields(s.upArgs)...)
	options := cell.Options{Dir: dir, Args: args, Seed: seed, Volumes: s.volumes}
	if !s.quiet {
		options.Progress = os.Stderr
	}
	c, err := cell.Start(ctx, options)
	if err != nil {
		return err
	}
	return serve(c, work)
}

func serve(c *cell.Cell, work func(*service) error) error {
	config, err := client.LoadConfig(c.Config())
	if err == nil {
		err = work(&service{c, config})
	}
	return errors.Join(err, c.Stop())
}
