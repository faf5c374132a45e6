package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"ledgerline/client"
)

// ordering makes cmd an administrator's order about the executor that is its argument, if it has one.
func ordering(cmd *cobra.Command, give func(admin client.Admin, ctx context.Context, executor string) error) *cobra.Command {
	cell := cmd.Flags().String("cell", "", "the `NAME` of the cell, if there are several")
	cmd.GroupID = operatorGroup
	if cmd.Args == nil {
		cmd.Args, cmd.ValidArgsFunction = cobra.ExactArgs(1), completeExecutor
	}
	return reading(cmd, func(in *invocation) error {
		admin, err := in.Admin(*cell)
		if err != nil {
			return err
		}
		executor := strings.Join(in.args, "")
		if err := give(admin, in.ctx, executor); err != nil {
			return err
		}
		return in.out.record(map[string]string{"accepted": cmd.Name(), "executor": executor}, "accepted; `ledgerline status` shows its progress")
	})
}
