package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"ledgerline/blob"
	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

func listMarksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "marks",
		Short: "List the marks that keep the contents of backups from collection",
		Args:  cobra.NoArgs,
	}
	openStore := storeFlag(cmd)
	return reading(cmd, func(in *invocation) error {
		store, err := openStore(in.ctx, in.Client)
		if err != nil {
			return err
		}
		marks, err := store.Marks(in.ctx)
		for _, m := range marks {
			state := "unfinished"
			if m.Missing {
				state = "missing from the store"
			}
			if m.Cold {
				state = "in a cold storage class"
			}
			if m.IsFinished() {
				state = fmt.Sprintf("%d blobs, sha256 %s", m.Blobs, printable(m.SHA256))
			}
			err = errors.Join(err, in.out.record(m, fmt.Sprintf("%s  %s  %s", m.ID, printable(m.Backup), state)))
		}
		return err
	})
}

func releaseMarksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release MARK...",
		Short: "Let collection remove the contents that only a backup names",
		Long: `Let collection remove the contents that only a backup names, as an administrator.

Release a backup's mark once you have copied the store for it, or no longer want it.
"ledgerline store marks" lists them. An export whose mark is released fails.`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	openStore := storeFlag(cmd)
	return reading(cmd, func(in *invocation) error {
		store, err := openStore(in.ctx, in.Client)
		for _, id := range in.args {
			if err == nil {
				err = store.ReleaseMark(in.ctx, id)
			}
			if err == nil {
				err = in.out.record(map[string]string{"released": id}, "")
			}
		}
		return err
	})
}

// describeSparing says what a mark has kept from a collection.
func describeSparing(s blob.Sparing) string {
	text := fmt.Sprintf("mark %s of %s spares %d", s.ID, printable(s.Backup), s.Spared)
	switch {
	case s.Missing:
		return fmt.Sprintf("mark %s spares %d, which is all, since it is missing from the store; copy it there, or release it", s.ID, s.Spared)
	case s.Cold:
		return fmt.Sprintf("mark %s spares %d, which is all, since it is in a cold storage class; restore its objects, or release it", s.ID, s.Spared)
	case s.Damaged:
		return text + ", which is all, since it is damaged; export again, and then release it"
	case !s.IsFinished():
		return text + ", which is all, since its export has not finished; release it if that was killed"
	}
	return text
}

// exportMark is the mark of one export. Without a store it does nothing.
type exportMark struct {
	blob.Mark
	store *blob.Store
	// kept says that the backup exists, whatever else fails.
	kept bool
}

// markFlags adds --store and --no-mark, and returns the way to begin the mark of an export to a path.
func markFlags(cmd *cobra.Command) func(in *invocation, path string) (*exportMark, error) {
	openStore := storeFlag(cmd)
	// This gains a backup of the metadata without the store, which is no gain that was measured. It is off because a collection may then
	// destroy what the backup names. Turn it on where the store cannot be reached, and run no collection while the backup is kept
	// (journal/backup-marks.md).
	unmarked := cmd.Flags().Bool("no-mark", false, "leave no mark in the store, so that a collection may remove contents that the backup names")
	return func(in *invocation, path string) (*exportMark, error) {
		m := new(exportMark)
		if *unmarked {
			return m, nil
		}
		path, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		m.store, err = openStore(in.ctx, in.Client)
		if errors.Is(err, blob.ErrNoStore) {
			return m, nil // such a cluster has stored nothing that it could collect
		}
		if err == nil {
			host, _ := os.Hostname() // it is only for people
			m.Mark, err = m.store.BeginMark(in.ctx, host+":"+path)
		}
		if err != nil {
			return nil, fmt.Errorf("marking the store (see --store and --no-mark): %w", err)
		}
		return m, nil
	}
}

// finish narrows the mark to what the backup at a path names.
func (m *exportMark) finish(ctx context.Context, job backup.Job, path, digest string) error {
	if m.store == nil {
		return nil
	}
	return m.store.FinishMarkOf(ctx, m.Mark, digest, func(visit func(*meta.Attr)) error {
		return withBackup(path, func(file *io.SectionReader) error { return job.Contents(ctx, file, visit) })
	})
}

// settle takes the outcome of the export, and releases the mark of one that left no backup.
func (m *exportMark) settle(ctx context.Context, outcome error) error {
	if m.store == nil || m.kept {
		return outcome
	}
	err := m.store.AbandonMark(context.WithoutCancel(ctx), m.Mark)
	if err != nil {
		return fmt.Errorf("%w; its mark is left, so run `ledgerline store release %s`", outcome, m.ID)
	}
	return outcome
}

// line is what the export prints of its mark.
func (m *exportMark) line() string {
	if m.store == nil {
		return ""
	}
	return fmt.Sprintf("mark %s keeps its contents in the store until `ledgerline store release`\n", m.ID)
}
