package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:     "open PATH",
		Short:   "Keep a file open until interrupted, so that it outlives its name",
		GroupID: archiveGroup,
		Args:    cobra.ExactArgs(1),
	}
	write := cmd.Flags().Bool("write", false, "open it for writing as well")
	root.AddCommand(writing(cmd, func(in *invocation) error {
		access := meta.Read
		if *write {
			access |= meta.Write
		}
		return about(in.args[0], keepOpen(in, access))
	}))
}

func keepOpen(in *invocation, access meta.Access) error {
	handle, err := in.session.Open(in.ctx, in.args[0], access)
	if err != nil {
		return err
	}
	record := map[string]any{"handle": handle.ID, "inode": handle.Attr.Inode, "session": in.session.ID()}
	text := fmt.Sprintf("handle %d: on inode %d, held by session %d", handle.ID, handle.Attr.Inode, in.session.ID())
	if err := cmp.Or(in.out.record(record, text), in.out.Flush()); err != nil {
		return err
	}
	select {
	case <-handle.Lost():
		return meta.SessionEnded
	case <-in.ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(in.ctx), farewellTime)
	defer cancel()
	return handle.Close(ctx)
}
