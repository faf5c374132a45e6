package main

import (
	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "End all the sessions and watches of a client's name",
		Long: `End all the sessions and watches of a client's name, in every cell. It needs an administrator
with uid 0. The name can open new ones until "ledgerline cert revoke" bars its certificates.

A session that has a lease answers nothing more, but lasts until its deadline, since its
holder may still rely on the lease.`,
		GroupID:           operatorGroup,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	override := cmd.Flags().Bool("override", false, "end the sessions that have leases at once, too")
	root.AddCommand(reading(cmd, func(in *invocation) error {
		var flags meta.Flags
		if *override {
			flags = meta.Override
		}
		name := in.args[0]
		err := in.EndSessions(in.ctx, name, flags)
		if err != nil {
			return err
		}
		return in.out.record(map[string]string{"ended": name}, "ended the sessions and watches of "+printable(name))
	}))
}
