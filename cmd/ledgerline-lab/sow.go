package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/sow"
	"ledgerline/meta"
)

const locatorsUsage = `give sown files locators and whole backlinks, as "put" does`

func init() {
	var s scope
	var cells, shares, files int
	var locators bool
	command := &cobra.Command{
		Use:   "sow WORKLOAD.json FILE",
		Short: "Write a small backup from which the programs with faults compute a full cluster",
		Long: `Write a backup of empty cells that holds a plan of the workload's namespace. Make a cluster from
it with "ledgerline import", and start that with the programs in bin/faults: each executor then
computes its own store. A release's programs start empty. Load it with "run --sow --config".`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			w, err := s.load(args[0])
			if err != nil {
				return err
			}
			if command.Flags().Changed("files") {
				w.Namespace.Files = files
			}
			plan, err := sow.NewPlan(w, cells, shares, locators)
			if err != nil {
				return err
			}
			say("planning %d files in each of %d shares, over %d cells", plan.Namespace.Files, plan.Shares, plan.Cells)
			return writeSowing(args[1], plan)
		},
	}
	flags := command.Flags()
	s.addWorkloadFlags(flags)
	flags.IntVar(&files, "files", 0, "replace the number of files, of all shares together")
	flags.IntVar(&cells, "cells", 1, "the cells of the cluster")
	flags.IntVar(&shares, "shares", 1, "the shares of the namespace, each of which serves one generator for one run")
	flags.BoolVar(&locators, "locators", false, locatorsUsage)
	root.AddCommand(command)
}

// writeSowing replaces no file, since that could be a true backup.
func writeSowing(path string, plan sow.Plan) error {
	var backup bytes.Buffer
	err := plan.WriteBackup(&backup)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = backup.WriteTo(file)
	return errors.Join(err, file.Close())
}

// openShare returns a share, counted from 1, of the plan that a cluster was sown by.
func openShare(ctx context.Context, config *client.Config, share, sampled int) (*load.Namespace, error) {
	c, err := client.Dial(ctx, config, client.Options{})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	text, err := c.GetXattr(ctx, "/", sow.PlanXattr)
	if errors.Is(err, meta.NoAttribute) {
		return nil, errors.New(`the cluster is not sown: import what "sow" writes, and start it with the programs in bin/faults`)
	}
	if err != nil {
		return nil, fmt.Errorf("asking how the cluster was sown: %w", err)
	}
	plan, err := sow.ParsePlan([]byte(text))
	if err != nil {
		return nil, err
	}
	if share < 1 || share > plan.Shares {
		return nil, fmt.Errorf("there is no share %d: the cluster was sown with %d", share, plan.Shares)
	}
	say("using share %d of %d, with %d files", share, plan.Shares, plan.Namespace.Files)
	return load.NewSown(plan, share-1, sampled), nil
}
