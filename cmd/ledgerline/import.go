package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/deploy"
)

type importOptions struct {
	upOptions
	backupOptions
	digest string
	asJSON bool
}

func init() {
	o := new(importOptions)
	cmd := &cobra.Command{
		Use:   "import FILE --dir DIR",
		Short: "Make a new cluster from a backup",
		Long: `Make a new cluster from a backup, which "ledgerline up --dir DIR" then runs. DIR must be
empty or absent, and stays so unless every checksum and every tree in FILE is sound.

Inode numbers, versions, xattrs, retention, holds and the change feed are kept. Sessions,
handles and leases are not, and the cluster has a new authority. See docs/BACKUP.md.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	o.addFlags(cmd)
	o.addScratch(cmd, "the one that holds DIR")
	cmd.Flags().StringVar(&o.digest, "sha256", "", "refuse a file without this `DIGEST`, which export printed")
	cmd.Flags().BoolVar(&o.asJSON, "json", false, "print JSON, one object a line")
	root.AddCommand(cmd)
}

func (o *importOptions) run(cmd *cobra.Command, path string) error {
	dir, err := filepath.Abs(o.dir)
	if err != nil {
		return err
	}
	if held, err := os.ReadDir(dir); len(held) > 0 {
		return fmt.Errorf("%s is not empty; a backup is only ever imported into a new folder", o.dir)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	job, out := o.job(cmd, filepath.Dir(dir)), newPrinter(cmd.OutOrStdout(), o.asJSON)
	return cmp.Or(withBackup(path, func(file *io.SectionReader) error {
		reports, digest, err := job.CheckFile(cmd.Context(), file)
		if err != nil {
			return err
		}
		if o.digest != "" && !strings.EqualFold(o.digest, digest) {
			return fmt.Errorf("its SHA-256 is %s, so it is not the backup that you expect", digest)
		}
		if err := printReports(out, reports); err != nil {
			return err
		}
		o.shape.Cells = len(reports)
		if err := o.build(cmd.Context(), job, file, digest, dir); err != nil {
			return err
		}
		return out.record(map[string]string{"imported": o.dir, "sha256": digest}, "imported; start it with: ledgerline up --dir "+o.dir)
	}), out.Flush())
}

// build makes the cluster's folder under another name, so that up never finds half of one.
func (o *importOptions) build(ctx context.Context, job backup.Job, file *io.SectionReader, digest, dir string) error {
	draft, err := os.MkdirTemp(filepath.Dir(dir), filepath.Base(dir)+".partial-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	layoutPath := filepath.Join(draft, deploy.LocalLayoutName)
	layout, err := o.layOut(layoutPath)
	if err != nil {
		return err
	}
	folders := make([][]string, len(layout.Cells))
	for i := range layout.Cells {
		cell := &layout.Cells[i]
		cell.Imported = true
		for _, executor := range cell.Describe().Executors {
			folders[i] = append(folders[i], warden.DataDir(draft, cell.Name, executor.ID))
		}
	}
	if err := errors.Join(job.Seed(ctx, file, digest, folders), layout.Write(layoutPath)); err != nil {
		return err
	}
	// Unlike os.Rename, this replaces an empty folder.
	if err := syscall.Rename(draft, dir); err != nil {
		return &os.LinkError{Op: "rename", Old: draft, New: dir, Err: err}
	}
	return syncFolder(filepath.Dir(dir))
}
