package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ledgerline/client"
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
	reports, err := job.CheckLive(in.ctx, cells, in.isLost)
	if err != nil {
		return err
	}
	return printReports(in.out, reports)
}

// isLost implements backup.Lost. An inode that moves is stamped, so one that keeps its version was there throughout.
func (in *invocation) isLost(name string, inode uint64) (bool, error) {
	byNumber := &meta.Request{Op: meta.OpStat, At: inode, HintAt: meta.Root, HintName: name}
	before, err := in.Do(in.ctx, byNumber)
	if err != nil {
		return false, unlessAbsent(err)
	}
	isThere, err := in.hasTopName(&before.Attr, name)
	if !isThere {
		return false, err
	}
	found, err := in.Lstat(in.ctx, "/"+name)
	if errors.Is(err, client.ErrUndecided) {
		return true, nil
	}
	if err == nil && found.Inode == inode || unlessAbsent(err) != nil {
		return false, err
	}
	after, err := in.Do(in.ctx, byNumber)
	if err != nil {
		return false, unlessAbsent(err)
	}
	return after.Attr.Version == before.Attr.Version, nil
}

func unlessAbsent(err error) error {
	if errors.Is(err, meta.NotFound) || errors.Is(err, meta.Loop) {
		return nil
	}
	return err
}

func (in *invocation) hasTopName(attr *meta.Attr, name string) (bool, error) {
	if attr.Type == meta.TypeDirectory {
		return attr.Parent == meta.Root && attr.Text == name, nil
	}
	reply, err := in.Do(in.ctx, &meta.Request{Op: meta.OpPlaces, At: attr.Inode})
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(reply.Places, func(p meta.Place) bool {
		prefix, short := strings.CutSuffix(p.Name, "/")
		return p.Directory == meta.Root && (p.Name == name || short && strings.HasPrefix(name, prefix))
	}), nil
}

// printReports fails if any has a problem.
func printReports(out *printer, reports []backup.Report) error {
	var problems uint64
	for _, r := range reports {
		text := fmt.Sprintf("%s at checkpoint %d: %d inodes, %d of them directories; %d problems", printable(r.Cell), r.Checkpoint, r.Inodes, r.Directories, r.Problems)
		if r.Converted {
			text += "\n  it is of the first specification, which an import converts"
		}
		text += describeDirectories(r.Unwatched, "lose their watches and their events, and must be watched again")
		text += describeDirectories(r.Deep, fmt.Sprintf("are %d or more deep, so their entries cannot be reached until a directory above is moved up", meta.MaxSteps))
		text += describeDefaults(r.Defaults)
		text += describeStrays(r.Strays)
		for _, problem := range r.Listed {
			text += "\n  " + problem
		}
		if err := out.record(r, text); err != nil {
			return err
		}
		problems += r.Problems
	}
	if problems > 0 {
		return fmt.Errorf("the tree has %d problems; docs/operating/BACKUP.md says what to do", problems)
	}
	return nil
}

func describeDirectories(directories backup.Inodes, what string) string {
	return describeInodes(directories, "directories "+what)
}

func describeInodes(inodes backup.Inodes, what string) (text string) {
	if inodes.Count == 0 {
		return ""
	}
	text = fmt.Sprintf("\n  %d %s:", inodes.Count, what)
	for _, d := range inodes.Listed {
		text += fmt.Sprintf("\n    inode %d, %s", d.Inode, printable(d.Path))
	}
	return text
}

func describeDefaults(left backup.Defaults) string {
	return describeDirectories(left.Directories, "have a default retention, and take no new entries until "+clearDefaults+" clears it") +
		describeInodes(left.Files, "empty files have a default retention, and take no contents until "+clearDefaults+" clears it")
}

func describeStrays(strays backup.Strays) (text string) {
	if strays.Count == 0 {
		return ""
	}
	text = fmt.Sprintf("\n  %d top-level entries cannot be reached as they were copied, which an import mends:", strays.Count)
	for _, stray := range strays.Listed {
		text += "\n    /" + printable(stray.Name)
		if stray.RestoredAs != stray.Name {
			text += " becomes /" + printable(stray.RestoredAs) + ", since another cell has that name too"
		}
	}
	return text
}
