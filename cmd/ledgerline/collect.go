package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/blob"
)

func init() {
	cmd := &cobra.Command{
		Use:   "collect",
		Short: "Remove the stored contents that no file points at",
		Long: `Remove the stored contents that no file points at.

It is safe while files are being written, renamed or held open. It spares what the trash
can still bring back, and what a backup names until that backup's mark is released
(see "ledgerline store marks").

In a large store it examines only what has expired from the trash. It sweeps the whole
store once a month, and whenever trash has lapsed because no run came for a whole period.
Lapsed contents go a period after a run has first found them.

It also spares what a clone, or a write that a rollback undid, may point at, and what older
releases stored, since nothing shows in which history that was.`,
		GroupID: operatorGroup,
		Args:    cobra.NoArgs,
	}
	openStore := storeFlag(cmd)
	progressFlag(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "count, and remove nothing")
	// This gains the room of what crashed writers left, up to a month sooner. It is off because it examines every blob.
	// Turn it on after many saves have been cut off (journal/trash.md).
	sweep := cmd.Flags().Bool("sweep", false, "examine every blob now, which also finds what crashed writers left")
	// This gains the room of blobs that only another history names; how much was not measured. It is off because that history may still
	// need them. Turn it on once no clone uses the store and no rollback is to be undone
	// (journal/bugs/R18c-collect-in-another-history.md).
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "also remove what is spared for other histories, and lapsed trash at once; a clone that uses the store, or writes that were rolled back, lose their contents")
	root.AddCommand(reading(cmd, func(in *invocation) error {
		store, err := openStore(in.ctx, in.Client)
		if err != nil {
			return err
		}
		r := newReport(in, cmd, "went through")
		result, err := store.CollectWith(in.ctx, in.Client, blob.CollectOptions{DryRun: *dryRun, Sweep: *sweep, AcceptLoss: *acceptLoss, Progress: func() { r.Add(0) }})
		err = r.end(err)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("removed %d of %d blobs", result.Unreferenced, result.Examined)
		if *dryRun {
			text = fmt.Sprintf("would remove %d of %d blobs", result.Unreferenced, result.Examined)
		}
		if result.FromTrash {
			text += " that have left the trash"
		}
		if result.Trashed > 0 {
			text += fmt.Sprintf("; kept %d that are in the trash (see `ledgerline trash`)", result.Trashed)
		}
		if result.Unrecorded > 0 {
			text += fmt.Sprintf("; kept %d for one period of the trash, since no record shows when their files ended (see --accept-loss)", result.Unrecorded)
		}
		if result.Spared > 0 {
			text += fmt.Sprintf("; spared %d that another history of the cluster may point at (see --accept-loss)", result.Spared)
		}
		if result.Spared > 0 && result.Stranger != "" {
			text += "; one has left " + result.Stranger
		}
		if result.Unguarded > 0 {
			text += fmt.Sprintf("; %d could not be taken from the users who stored them, who can still change them (`ledgerline store set` says why)", result.Unguarded)
		}
		if result.Unchecked > 0 {
			text += fmt.Sprintf("; kept %d whose files the cell was too busy to find", result.Unchecked)
		}
		if result.Locked > 0 {
			text += fmt.Sprintf("; the bucket keeps the versions of %d, by Object Lock or by its policy", result.Locked)
		}
		if result.Uploads > 0 {
			text += fmt.Sprintf("; %d unfinished uploads go too", result.Uploads)
		}
		if result.UploadsRefused != "" {
			text += "; unfinished uploads may be left: " + printable(result.UploadsRefused)
		}
		if result.Full {
			text += "; the store is still full, so the next run examines these again"
		}
		if result.More {
			text += "; run it again for the rest"
		}
		if result.Marked != nil {
			text += fmt.Sprintf("; kept %d for backups (see `ledgerline store release`)", result.Marked.Blobs)
			for _, sparing := range result.Marked.By {
				text += "\n" + describeSparing(sparing)
			}
		}
		return in.out.record(result, text)
	}))
}
