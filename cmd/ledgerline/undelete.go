package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/blob"
	"ledgerline/client/archive"
	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "undelete PATH",
		Short: "Bring back a removed file or tree, or a file's former contents",
		Long: `Bring back a removed file or tree from the trash, or a file's last former contents.

For a directory, removed or not, every name beneath it that is missing comes back as it last was.
What is there already is left alone, so running the command again resumes it.
Whatever cannot come back is named, as when a more open directory has taken the name of its own.

If a directory above a file has been opened, given away or moved since, the file comes back for
its owner alone, with a warning, and only by its own path or with --to if more users could read
its name. A part of a deposit comes back as a part, and fails the run.`,
		SuggestFor: []string{"restore"},
		Example:    "  ledgerline undelete /deeds/1871\n  ledgerline undelete /deeds/index.csv --to /deeds/index.old.csv\n  ledgerline undelete /deeds --since 2h --replace",
		GroupID:    namespaceGroup,
		Args:       cobra.ExactArgs(1),
	}
	to := cmd.Flags().String("to", "", "bring it back at this `PATH`, and leave its own alone")
	since := sinceFlag(cmd, "bring back only what was removed or overwritten since a `TIME`, such as 2h or 2026-01-01, and as it was then")
	replace := cmd.Flags().Bool("replace", false, "with --since, also undo the overwriting of the files that a tree still has")
	openStore := storeFlag(cmd)
	progressFlag(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) (err error) {
		how := &archive.Restoration{Session: in.session, Replace: *replace}
		how.OpenStore = func() (*blob.Store, error) { return openStore(in.ctx, in.Client) }
		how.Since, err = since()
		switch {
		case err != nil:
			return err
		case *replace && how.Since.IsZero():
			return fmt.Errorf("%w: --replace needs --since, to say how far back to go", meta.Invalid)
		}
		r := newReport(in, cmd, "restored")
		return r.endCopy(archive.Undelete(in.ctx, how, in.args[0], *to, r))
	}))
}
