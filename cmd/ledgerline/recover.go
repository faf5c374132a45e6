package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/tools/deploy"
	"ledgerline/internal/tools/recovery"
)

type recoverOptions struct {
	dir, cell string
	dryRun    bool
	asJSON    *bool
	choices   recovery.Choices
}

const cellUsage = "the cell to recover, if the cluster has several"

func init() {
	o := new(recoverOptions)
	cmd := &cobra.Command{
		Use:   "recover --dir DIR [GATHERED...]",
		Short: "Make a cell's log anew from its executors' folders, when the monitors have lost theirs",
		Long: `Make a cell's log anew from its executors' folders, when the monitors have lost theirs
or have only stale ones. It says what it finds, what it will do and what may be lost,
and stops if it needs a choice from you. It deletes nothing, and copies no store.

For a cluster that "ledgerline up" runs, stop that, and then:

  ledgerline recover --dir DIR --dry-run
  ledgerline recover --dir DIR

For a deployment, stop the warden on every machine, and then:

  on each machine:  ledgerline recover gather --machine DIR --data DIR NAME.gathered
  here:             ledgerline recover --dir DEPLOYMENT *.gathered
  on each machine:  ledgerline recover install --machine DIR --data DIR CELL.recovered

Then start the cluster as usual. See docs/operating/RECOVERY.md.`,
		GroupID: operatorGroup,
		Args:    cobra.ArbitraryArgs,
	}
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		out := newPrinter(cmd.OutOrStdout(), *o.asJSON)
		return cmp.Or(o.run(out, files), out.Flush())
	}
	o.asJSON = jsonFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.dir, "dir", "", `the folder that "up" or "deploy" wrote`)
	flags.StringVar(&o.cell, "cell", "", cellUsage)
	flags.BoolVarP(&o.dryRun, "dry-run", "n", false, "only say what it finds and would do")
	flags.StringSliceVar(&o.choices.Without, "without", nil, "leave out this `FOLDER`, and set it aside")
	flags.StringSliceVar(&o.choices.Trust, "trust", nil, "take this `FOLDER`'s word alone; if it lies, its lies become the state")
	flags.StringSliceVar(&o.choices.Restore, "restore", nil, "have its executor run again on this `FOLDER`, which was decommissioned or set aside")
	// This gains a cell that serves again although folders are missing, which is no gain that was measured. It is off because confirmed
	// writes may then be lost. Turn it on only when those folders are gone for good (journal/recovery.md).
	flags.BoolVar(&o.choices.AcceptLoss, "accept-loss", false, "go on although the folders do not show that every confirmed write is in them")
	cmd.MarkFlagRequired("dir")
	cmd.AddCommand(gatherCommand(), installCommand())
	root.AddCommand(cmd)
}

func (o *recoverOptions) run(out *printer, files []string) error {
	layout, err := deploy.Folder(o.dir).Layout()
	if errors.Is(err, fs.ErrNotExist) && len(files) == 0 {
		return o.recoverHere(out)
	}
	if err != nil {
		return err
	}
	if len(files) == 0 {
		return fmt.Errorf(`%s is a deployment: run "ledgerline recover gather" on each machine, and name the files here`, o.dir)
	}
	cell, err := chooseCell(layout, o.cell)
	if err != nil {
		return err
	}
	var gathered []*recovery.Gathered
	for _, file := range files {
		g, err := recovery.ReadGathered(file)
		if err != nil {
			return err
		}
		gathered = append(gathered, g)
	}
	log, err := o.decide(out, cell, gathered...)
	if log == nil {
		return err
	}
	err = log.Bind(layout.Of(cell))
	if err != nil {
		return err
	}
	recoveredAt, err := log.RecoveredAt()
	if err != nil {
		return err
	}
	err = deploy.Folder(o.dir).NoteRecovery(layout, cell.Name, recoveredAt)
	if err != nil {
		return err
	}
	path := recoveredPath(o.dir, cell.Name)
	err = log.Write(path)
	if err != nil {
		return err
	}
	next := fmt.Sprintf("The new log is in %s. Copy it to every machine, and run there:\n"+
		"  ledgerline recover install --machine DIR --data DIR %s\nWhen all have it, start the wardens.", path, filepath.Base(path))
	return out.record(map[string]string{"log": path}, next)
}

// recoverHere takes all three steps for a cluster on one machine.
func (o *recoverOptions) recoverHere(out *printer) error {
	layout, err := cluster.Read(filepath.Join(o.dir, deploy.LocalLayoutName))
	if err != nil {
		return err
	}
	machine := recovery.Machine{Name: layout.Machines[0].Name}
	machine.Cell, err = chooseCell(layout, o.cell)
	if err != nil {
		return err
	}
	machine.Trust, err = deploy.Folder(o.dir).Trust()
	if err != nil {
		return err
	}
	return withStoppedWarden(o.dir, func(dir string) error {
		machine.Dir = dir
		log, err := o.decide(out, machine.Cell, recovery.Gather(machine))
		if log == nil {
			return err
		}
		return installLog(out, machine, log, "Recovered. Start the cluster with: ledgerline up --dir "+o.dir)
	})
}

// installLog says what was done even if it then failed.
func installLog(out *printer, machine recovery.Machine, log *recovery.Log, next string) error {
	steps, err := recovery.Install(machine, log)
	lines := steps
	if err == nil {
		lines = append(lines, next)
	}
	return cmp.Or(err, out.record(map[string]any{"machine": machine.Name, "steps": steps}, strings.Join(lines, "\n")))
}

// decide prints the plan, and returns its log unless there is an error or this is a dry run.
func (o *recoverOptions) decide(out *printer, cell *cluster.Cell, gathered ...*recovery.Gathered) (*recovery.Log, error) {
	trust, err := deploy.Folder(o.dir).Trust()
	if err != nil {
		return nil, err
	}
	o.choices.Revoked, err = deploy.Folder(o.dir).Revoked()
	if err != nil {
		return nil, err
	}
	plan, err := recovery.Decide(cell, trust, gathered, o.choices)
	if err != nil {
		return nil, err
	}
	report := plan.Report()
	err = out.record(report, report.String())
	if err != nil {
		return nil, err
	}
	log, err := plan.Log(time.Now())
	if err == nil && o.dryRun {
		return nil, out.record(map[string]bool{"dry_run": true}, "This was a dry run, and nothing was changed.")
	}
	return log, err
}

func chooseCell(layout *cluster.Layout, name string) (*cluster.Cell, error) {
	if name == "" && len(layout.Cells) > 1 {
		return nil, errors.New("the cluster has several cells: name one with --cell")
	}
	for i := range layout.Cells {
		if name == "" || layout.Cells[i].Name == name {
			return &layout.Cells[i], nil
		}
	}
	return nil, fmt.Errorf("the cluster has no cell %q", name)
}

// withStoppedWarden holds a warden's lock, so that no node runs while use reads or
// writes the folder. It gives use the absolute path, and creates the folder if need be.
func withStoppedWarden(dir string, use func(dir string) error) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	info, err := os.Stat(dir)
	if err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s belongs to another user: run this as that user, or the nodes could not use what it writes", dir)
	}
	w, err := warden.OpenWith(dir, nil)
	if err != nil {
		return fmt.Errorf("%w; stop it first", err)
	}
	defer w.Close()
	return use(dir)
}

// machineOptions name the folders of one machine of a deployment, as they do for its warden.
type machineOptions struct{ machine, data string }

func (o *machineOptions) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.machine, "machine", "", `this machine's folder, which "deploy" wrote`)
	cmd.Flags().StringVar(&o.data, "data", "", "its warden's folder for keys, data and logs")
	cmd.MarkFlagsRequiredTogether("machine", "data")
}

// withCell gives use this machine's part of a cell, while its warden is stopped.
func (o *machineOptions) withCell(name string, use func(recovery.Machine) error) error {
	given, err := orders.Read(o.machine)
	if err != nil {
		return err
	}
	cell, err := chooseCell(given.Layout, name)
	if err != nil {
		return err
	}
	return withStoppedWarden(o.data, func(dir string) error {
		return use(recovery.Machine{Name: given.Machine.Name, Dir: dir, Orders: o.machine, Cell: cell, Layout: given.Layout.Of(cell), Trust: given.Deputy.Trust()})
	})
}

func gatherCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gather --machine DIR --data DIR FILE",
		Short: "Write this machine's journals and certificates to a file, and change nothing",
		Args:  cobra.ExactArgs(1),
	}
	o := new(machineOptions)
	o.addFlags(cmd)
	cmd.MarkFlagRequired("machine")
	cell := cmd.Flags().String("cell", "", cellUsage)
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		_, err := os.Stat(o.data) // a mistyped path must not pass for a lost disk
		if err != nil {
			return err
		}
		return o.withCell(*cell, func(machine recovery.Machine) error {
			gathered := recovery.Gather(machine)
			err := gathered.Write(args[0])
			if err != nil {
				return err
			}
			out := newPrinter(cmd.OutOrStdout(), *asJSON)
			text := fmt.Sprintf("Read %d folders on %s. Copy %s to the administrator's machine, and leave the warden stopped.",
				len(gathered.Folders), machine.Name, args[0])
			return cmp.Or(out.record(map[string]any{"gathered": args[0], "folders": len(gathered.Folders)}, text), out.Flush())
		})
	}
	return cmd
}

func installCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "install --machine DIR --data DIR FILE",
		Short: "Give this machine's monitors the new log, and set their old ones aside",
		Args:  cobra.ExactArgs(1),
	}
	o := new(machineOptions)
	o.addFlags(cmd)
	cmd.MarkFlagRequired("machine")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		log, err := recovery.ReadLog(args[0])
		if err != nil {
			return err
		}
		return o.withCell(log.Origin.Cell, func(machine recovery.Machine) error {
			out := newPrinter(cmd.OutOrStdout(), *asJSON)
			return cmp.Or(installLog(out, machine, log, machine.Name+" is done. When every machine is, start the wardens."), out.Flush())
		})
	}
	return cmd
}
