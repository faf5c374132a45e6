package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{
		Use:   "collect",
		Short: "Remove the stored contents that no file points at",
		Long: `Remove the stored contents that no file points at.

It is safe while files are being written, renamed or held open. A backup is not a
reference: copy the store with it if you may want its contents back.`,
		GroupID: operatorGroup,
		Args:    cobra.NoArgs,
	}
	openStore := storeFlag(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "count, and remove nothing")
	root.AddCommand(reading(cmd, func(in *invocation) error {
		store, err := openStore(in.ctx, in.Client)
		if err != nil {
			return err
		}
		result, err := store.Collect(in.ctx, in.Client, *dryRun)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("removed %d of %d blobs", result.Unreferenced, result.Examined)
		if *dryRun {
			text = fmt.Sprintf("would remove %d of %d blobs", result.Unreferenced, result.Examined)
		}
		if result.More {
			text += "; run it again for the rest"
		}
		return in.out.record(result, text)
	}))
}
