package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

func init() {
	o := new(backupOptions)
	cmd := &cobra.Command{
		Use:   "fsck [FILE]",
		Short: "Check the tree of the running cluster, or of a backup",
		Long: `Check the tree of the running cluster, as an administrator, or of the backup in FILE, which
needs no cluster. It looks for cycles, orphans and entries that lead nowhere, and for wrong
link counts, sizes, backlinks, xattrs, vaults and feeds. It changes nothing, and fails if it finds any.`,
		Args: cobra.MaximumNArgs(1),
	}
	o.addScratch(cmd, "FILE's, or $TMPDIR")
	o.addRate(cmd)
	live := reading(cmd, func(in *invocation) error {
		return o.withCells(in, func(cells []backup.Live) error { return checkCells(in, o.job(cmd, os.TempDir()), cells) })
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return live(cmd, args)
		}
		asJSON, _ := cmd.Flags().GetBool("json")
		out := newPrinter(cmd.OutOrStdout(), asJSON)
		return cmp.Or(withBackup(args[0], func(file *io.SectionReader) error {
			reports, _, err := o.job(cmd, filepath.Dir(args[0])).CheckFile(cmd.Context(), file)
			if err != nil {
				return err
			}
			return printReports(out, reports)
		}), out.Flush())
	}
	root.AddCommand(cmd)
}

func checkCells(in *invocation, job backup.Job, cells []backup.Live) error {
	var reports []backup.Report
	for _, cell := range cells {
		report, err := job.CheckLive(in.ctx, cell)
		if err != nil {
			return err
		}
		reports = append(reports, report)
	}
	return printReports(in.out, reports)
}

// printReports fails if any has a problem.
func printReports(out *printer, reports []backup.Report) error {
	var problems uint64
	for _, r := range reports {
		text := fmt.Sprintf("%s at checkpoint %d: %d inodes, %d of them directories; %d problems", printable(r.Cell), r.Checkpoint, r.Inodes, r.Directories, r.Problems)
		if r.Converted {
			text += "\n  it is of the first specification, which an import converts"
		}
		if r.RootLocked {
			text += "\n  the root has a hold or a retention; while that is in force, `ledgerline store set` is refused, and an imported cluster needs it to reach any contents"
		}
		text += describeDirectories(r.Unwatched, "lose their watches and their events, and must be watched again")
		text += describeDirectories(r.Deep, fmt.Sprintf("are %d or more deep, so their entries cannot be reached until a directory above is moved up", meta.MaxSteps))
		for _, problem := range r.Listed {
			text += "\n  " + problem
		}
		if err := out.record(r, text); err != nil {
			return err
		}
		problems += r.Problems
	}
	if problems > 0 {
		return fmt.Errorf("the tree has %d problems; docs/BACKUP.md says what to do", problems)
	}
	return nil
}

func describeDirectories(directories backup.Directories, what string) (text string) {
	if directories.Count == 0 {
		return ""
	}
	text = fmt.Sprintf("\n  %d directories %s:", directories.Count, what)
	for _, d := range directories.Listed {
		text += fmt.Sprintf("\n    inode %d, %s", d.Inode, printable(d.Path))
	}
	return text
}
