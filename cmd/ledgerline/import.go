package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/deploy"
	"ledgerline/internal/tools/planner"
)

type importOptions struct {
	upOptions
	backupOptions
	machineOptions
	clusterFile string
	digest      string
	asJSON      bool
}

func init() {
	o := new(importOptions)
	cmd := &cobra.Command{
		Use:   "import FILE --dir DIR",
		Short: "Make a new cluster from a backup",
		Long: `Make a new cluster from a backup, which "ledgerline up --dir DIR" then runs. DIR must be
empty or absent, and stays so unless every checksum and every tree in FILE is sound.

For a deployment of several machines, this takes the place of the first "deploy":

  here:             ledgerline import FILE --cluster CLUSTER.toml --dir DEPLOYMENT
  on each machine:  ledgerline import FILE --machine DIR --data DIR

Inode numbers, versions, xattrs, retention, holds, vaults, quotas and feeds are kept. Sessions,
handles and leases end, and the cluster has a new authority. A backup of the first
specification is converted, and loses its feeds. See docs/operating/BACKUP.md.`,
		SuggestFor: []string{"restore"},
		Args:       cobra.ExactArgs(1),
		RunE:       func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	o.upOptions.addFlags(cmd)
	o.machineOptions.addFlags(cmd)
	o.addScratch(cmd, "DIR, or the one that is to hold it")
	cmd.Flags().StringVar(&o.clusterFile, "cluster", "", "make a deployment from this cluster `FILE`")
	cmd.Flags().StringVar(&o.digest, "sha256", "", "refuse a file without this `DIGEST`, which export printed")
	cmd.Flags().BoolVar(&o.asJSON, "json", false, "print JSON, one object a line")
	cmd.MarkFlagsOneRequired("dir", "machine")
	cmd.MarkFlagsMutuallyExclusive("dir", "machine")
	cmd.MarkFlagsMutuallyExclusive("sha256", "machine")
	for _, ofUp := range []string{"gateways", "standbys", "variants", "executor-memory", "rated-load", "rotate-every"} {
		cmd.MarkFlagsMutuallyExclusive(ofUp, "cluster", "machine")
	}
	root.AddCommand(cmd)
}

func (o *importOptions) run(cmd *cobra.Command, path string) error {
	out := newPrinter(cmd.OutOrStdout(), o.asJSON)
	if o.machine != "" {
		return cmp.Or(o.seedMachine(cmd, out, path), out.Flush())
	}
	return cmp.Or(o.makeCluster(cmd, out, path), out.Flush())
}

func (o *importOptions) makeCluster(cmd *cobra.Command, out *printer, path string) error {
	dir, err := filepath.Abs(o.dir)
	if err != nil {
		return err
	}
	held, err := os.ReadDir(dir)
	if slices.ContainsFunc(held, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" }) {
		return fmt.Errorf("%s is not empty; a backup is only ever imported into a new folder", o.dir)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A folder that exists may be a disk of its own, or a symlink to one.
	build, beside := fillFolder, dir
	if err != nil {
		build, beside = buildFolder, filepath.Dir(dir)
	}
	deployed, err := o.place()
	if err != nil {
		return err
	}
	job := o.job(cmd, beside)
	return withBackup(path, func(file *io.SectionReader) error {
		reports, digest, err := job.CheckFile(cmd.Context(), file)
		if err != nil {
			return err
		}
		if o.digest != "" && !strings.EqualFold(o.digest, digest) {
			return fmt.Errorf("its SHA-256 is %s, so it is not the backup that you expect", digest)
		}
		err = printReports(out, reports)
		if err != nil {
			return err
		}
		next := "start it with: ledgerline up --dir " + o.dir
		fill := func(draft string) error { return o.fillLocal(cmd, job, file, digest, reports, draft) }
		if deployed != nil {
			next = "copy each machine its folder and the backup, and before its warden first starts, run there:\n" +
				"  ledgerline import " + filepath.Base(path) + " --machine DIR --data DIR"
			fill = func(draft string) error { return fillDeployment(deployed, digest, reports, draft) }
		}
		if o.digest == "" {
			next = "first compare its SHA-256, " + digest + ", with what export printed, and then " + next
		}
		err = build(dir, fill)
		if err != nil {
			return err
		}
		if deployed != nil && !o.asJSON {
			printLayout(out, deployed, nil)
		}
		return out.record(map[string]string{"imported": o.dir, "sha256": digest}, "imported; "+next)
	})
}

// place returns the layout of the deployment that is asked for, if one is.
func (o *importOptions) place() (*cluster.Layout, error) {
	if o.clusterFile == "" {
		return nil, nil
	}
	plan, err := planner.ReadPlan(o.clusterFile)
	if err != nil {
		return nil, err
	}
	layout, _, err := plan.Place(nil)
	return layout, err
}

// buildFolder has the cluster's folder filled under another name, so that nobody finds half of one.
func buildFolder(dir string, fill func(draft string) error) error {
	draft, err := os.MkdirTemp(filepath.Dir(dir), filepath.Base(dir)+".partial-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	err = fill(draft)
	if err != nil {
		return err
	}
	err = os.Rename(draft, dir)
	if err != nil {
		return err
	}
	return syncFolder(filepath.Dir(dir))
}

// fillFolder is buildFolder within an empty folder. The layout comes last, since it is what makes that a cluster's.
func fillFolder(dir string, fill func(draft string) error) error {
	err := os.Chmod(dir, 0o700)
	if err != nil {
		return err
	}
	draft, err := os.MkdirTemp(dir, "import.partial-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	err = fill(draft)
	if err != nil {
		return err
	}
	made, err := os.ReadDir(draft)
	if err != nil {
		return err
	}
	var layouts, others []string
	for _, entry := range made {
		if filepath.Ext(entry.Name()) == filepath.Ext(deploy.LocalLayoutName) {
			layouts = append(layouts, entry.Name())
		} else {
			others = append(others, entry.Name())
		}
	}
	for _, name := range slices.Concat(others, layouts) {
		err = osdisk.Dir(dir).Rename(filepath.Join(filepath.Base(draft), name), name)
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitNextSecond returns a time that no earlier import was given, and that lies after all that an earlier cluster did.
func awaitNextSecond() time.Time {
	next := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(next))
	return next
}

func markImported(layout *cluster.Layout, digest string, cells []backup.Report) {
	layout.Backup = digest
	layout.SeedsAreMigrated = true
	layout.ImportedAt = awaitNextSecond().Unix()
	for i, cell := range cells {
		layout.Cells[i].Imported = true
		layout.Cells[i].FirstLeaseMillis = cell.LeaseMillis
	}
	for i := len(cells); i < len(layout.Cells); i++ {
		layout.Cells[i].Added = true
	}
}

func (o *importOptions) fillLocal(cmd *cobra.Command, job backup.Job, file *io.SectionReader, digest string, cells []backup.Report, draft string) error {
	o.shape.Cells = len(cells)
	layoutPath := filepath.Join(draft, deploy.LocalLayoutName)
	layout, err := o.layOut(cmd, layoutPath)
	if err != nil {
		return err
	}
	markImported(layout, digest, cells)
	err = job.Seed(cmd.Context(), file, digest, time.Unix(layout.ImportedAt, 0), foldersToSeed(layout, layout.Machines[0], draft))
	if err != nil {
		return err
	}
	return layout.Write(layoutPath)
}

func fillDeployment(layout *cluster.Layout, digest string, cells []backup.Report, draft string) error {
	if len(layout.Cells) < len(cells) {
		return fmt.Errorf("it holds %d cells, but the cluster file asks for %d", len(cells), len(layout.Cells))
	}
	markImported(layout, digest, cells)
	return deploy.Folder(draft).Write(layout)
}

// foldersToSeed lists, for each imported cell, the folders of its executors on one machine.
func foldersToSeed(layout *cluster.Layout, machine cluster.Machine, dir string) (folders [][]string) {
	for _, cell := range layout.Cells {
		var own []string
		for _, n := range cell.Nodes {
			if n.Kind == node.Executor && n.Machine == machine.Name {
				own = append(own, warden.DataDir(dir, cell.Name, n.ID))
			}
		}
		if cell.Imported {
			folders = append(folders, own)
		}
	}
	return folders
}

// seedMachine needs to check no trees, since the layout names the one file whose trees were checked.
func (o *importOptions) seedMachine(cmd *cobra.Command, out *printer, path string) error {
	given, err := orders.Read(o.machine)
	if err != nil {
		return err
	}
	digest := given.Layout.Backup
	if digest == "" {
		return fmt.Errorf(`the cluster of %s was not made from a backup: make one with "import --cluster"`, o.machine)
	}
	return withStoppedWarden(o.data, func(dir string) error {
		folders := foldersToSeed(given.Layout, given.Machine, dir)
		for _, cell := range folders {
			for _, folder := range cell {
				err := checkUnused(folder)
				if err != nil {
					return err
				}
			}
		}
		err := warden.BeginSeeding(dir, given.Layout)
		if err != nil {
			return err
		}
		err = withBackup(path, func(file *io.SectionReader) error {
			return o.job(cmd, dir).Seed(cmd.Context(), file, digest, time.Unix(given.Layout.ImportedAt, 0), folders)
		})
		if err != nil {
			return err
		}
		return out.record(map[string]string{"imported": o.data, "sha256": digest}, "imported on "+given.Machine.Name+"; start its warden")
	})
}

// checkUnused allows only what an earlier attempt may have left in an executor's folder.
func checkUnused(folder string) error {
	held, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range held {
		name := entry.Name()
		if name != checkpoint.SeedFile && name != backup.SeedDraft && name != "lost+found" {
			return fmt.Errorf("%s has been used; a backup is only ever imported into a new folder", folder)
		}
	}
	return nil
}
