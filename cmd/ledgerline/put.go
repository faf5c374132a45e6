package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgerline/client/archive"
	"ledgerline/internal/tools/evidence"
	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "put LOCAL REMOTE",
		Short: "Copy a local file or tree into the archive",
		Long: `Copy a local file or tree into the archive, with its attributes and links. REMOTE is the copy's own path.

A file gets its name only once it is whole. What is there already is left alone, so running
the command again resumes it. A tree replaces files that differ only if LOCAL ends with a slash.
With --manifest, a BagIt bag is checked whole, and nothing of it is deposited unless it is valid.`,
		SuggestFor:        []string{"cp", "copy", "upload"},
		Example:           "  ledgerline put scans /deeds/1871\n  ledgerline put bag /bags/0042 --manifest bag",
		GroupID:           namespaceGroup,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeCopy(1),
	}
	var manifests repeated
	cmd.Flags().Var(&manifests, "manifest", "deposit only files that match a `FILE` of sha256sum or its kin, and name the others; or check a whole bag first, by its folder")
	receipt := cmd.Flags().String("receipt", "", "then save in a `FILE` two variants' signatures over the digests and retentions of all at REMOTE, for \"evidence\"")
	trustTimes, openStore := trustTimesFlag(cmd), storeFlag(cmd)
	progressFlag(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) (err error) {
		deposit := &archive.Deposit{Session: in.session, TrustTimes: *trustTimes}
		if len(manifests) > 1 {
			return advised{fmt.Errorf("%w: give --manifest once; a bag's folder stands for all of its manifests", meta.Invalid)}
		}
		if len(manifests) == 1 {
			deposit.Manifest, err = archive.ReadManifest(manifests[0], in.args[0])
		}
		var sent evidence.Sent
		if err == nil && *receipt != "" {
			deposit.Placed = sent.Add
			err = checkReceiptPossible(in, *receipt, in.args[1])
		}
		if err == nil {
			deposit.Store, err = openStore(in.ctx, in.Client)
		}
		if err != nil {
			return err
		}
		r := newReport(in, cmd, "copied")
		err = r.endCopy(archive.Put(in.ctx, deposit, in.args[0], in.args[1], r))
		if err != nil || *receipt == "" {
			return err
		}
		err = saveReceipt(in, r, *receipt, in.args[1], &sent)
		if errors.Is(err, evidence.ErrNotAsSent) {
			return advised{fmt.Errorf("no receipt can show the deposit as it is now: %w", err)}
		}
		if err != nil {
			return advised{fmt.Errorf("the deposit is whole, but its receipt failed; run the command again: %w", err)}
		}
		return nil
	}))
}

// trustTimesFlag gains the reading of every file that was copied before, which is most of a second run's time. It is off because a file
// that changed and kept its size and time would be missed. Turn it on to resume a very large copy (journal/archive-tools.md).
func trustTimesFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("trust-times", false, "take a copy that has the right size and time for unchanged, without comparing digests")
}

// completeCopy completes paths of the archive for one argument, and local ones for the other.
func completeCopy(remote int) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(args) == remote {
			return completePath(cmd, args, prefix)
		}
		return nil, cobra.ShellCompDirectiveDefault
	}
}

// endCopy is end, and prints what a copy has done.
func (r *report) endCopy(t archive.Totals, err error) error {
	if err != nil && r.ctx.Err() != nil {
		err = advised{fmt.Errorf("%w; run the command again to resume", r.ctx.Err())}
	}
	err = r.end(err)
	if err != nil && t == (archive.Totals{}) {
		return err
	}
	text := fmt.Sprintf("files copied: %s (%s); unchanged: %s; directories: %s", commas(t.Copied), humanize.IBytes(t.Bytes), commas(t.Unchanged), commas(t.Directories))
	return cmp.Or(err, r.record(t, text))
}
