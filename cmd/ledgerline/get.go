package main

import (
	"github.com/spf13/cobra"

	"ledgerline/client/archive"
)

func init() {
	cmd := &cobra.Command{
		Use:   "get REMOTE LOCAL",
		Short: "Copy a file or tree out of the archive",
		Long: `Copy a file or tree out of the archive, with its attributes and links. LOCAL is the copy's own path.

A file gets its name only once it matches its voted digest. What is there already is left alone, so
running the command again resumes it. A tree replaces files that differ only if REMOTE ends with a slash.
A deposit in a vault that is not finished is named and left out.`,
		SuggestFor:        []string{"cp", "copy", "download"},
		GroupID:           namespaceGroup,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeCopy(0),
	}
	trustTimes, openStore := trustTimesFlag(cmd), storeFlag(cmd)
	progressFlag(cmd)
	root.AddCommand(reading(cmd, func(in *invocation) error {
		store, err := openStore(in.ctx, in.Client)
		if err != nil {
			return err
		}
		r := newReport(in, cmd, "copied")
		retrieval := &archive.Retrieval{Client: in.Client, Store: store, TrustTimes: *trustTimes}
		return r.endCopy(archive.Get(in.ctx, retrieval, in.args[0], in.args[1], r))
	}))
}
