package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/input"
	"ledgerline/internal/tools/deploy"
	"ledgerline/internal/tools/planner"
)

type upOptions struct {
	dir, programs  string
	daemon         string
	console        string
	equalShares    bool
	servesS3       bool
	s3             *localS3
	shape          planner.Shape
	executorMemory input.Bytes
	ratedLoad      int
	rotateEvery    time.Duration
	flags          *pflag.FlagSet
}

func init() {
	o := new(upOptions)
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on this machine, in the foreground, until SIGINT or SIGTERM.

Every node is its own process on free loopback ports, and is restarted if it dies.
Of four variants three have a seat, and the other takes that of one who is ejected.
It serves the console on loopback, and prints its address. It archives the audit log, once that is started.
DIR/client.toml is an administrator's configuration, and DIR/logs holds the logs.
DIR/contents becomes the store of files' contents, unless the cluster names another.
The same DIR again resumes the cluster, with the nodes and settings in DIR/cluster.toml;
a higher --cells adds cells to it. Its gateways keep their ports, and it waits 30 s for one that is taken.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			o.daemon, err = findDaemon()
			if err == nil && o.servesS3 {
				o.s3, err = findS3(o.dir, filepath.Dir(o.daemon), command.ErrOrStderr())
			}
			if err != nil {
				return err
			}
			return o.run(command)
		},
	}
	o.addFlags(command)
	o.flags.IntVar(&o.shape.Cells, "cells", 1, "the number of cells")
	o.flags.StringVar(&o.programs, "programs", "", "the folder of the executors' programs (default this program's)")
	o.flags.StringVar(&o.console, "console", "", "the loopback `ADDRESS` of the console (default a free port, which DIR/"+consolePortName+" keeps for the next start)")
	o.flags.BoolVar(&o.servesS3, "s3", false, "also serve S3 on loopback, as an ordinary user; DIR/s3.env has the address and the key")
	// The comment on warden.EqualSharesUsage says what this gains, why it is off and when to turn it on (journal/containment.md).
	o.flags.BoolVar(&o.equalShares, "equal-shares", false, warden.EqualSharesUsage)
	command.MarkFlagRequired("dir")
	root.AddCommand(command)
}

// addFlags adds those that import has too.
func (o *upOptions) addFlags(command *cobra.Command) {
	usual := planner.DefaultPlan()
	o.flags = command.Flags()
	o.flags.StringVar(&o.dir, "dir", "", "the folder for keys, data and logs")
	o.flags.IntVar(&o.shape.Gateways, "gateways", usual.Gateways, "the gateways of each cell")
	o.flags.IntVar(&o.shape.Standbys, "standbys", usual.Standbys, "the standbys of each cell")
	o.flags.StringSliceVar(&o.shape.Variants, "variants", usual.Variants, "the variants, dealt to the executors in turn; three have a seat")
	o.flags.Var(&o.executorMemory, "executor-memory", "the memory of each executor; at 0 they divide half of the machine's")
	o.flags.IntVar(&o.ratedLoad, "rated-load", 0, "each cell's rated operations a second (default 4,000 a core, shared among the cells, and at most 128,000)")
	o.rotateEvery = time.Duration(usual.RotateEvery)
	o.flags.Var((*input.Duration)(&o.rotateEvery), "rotate-every", "the mean time between rotations of a healthy active; 0 turns them off")
}

func (o *upOptions) run(command *cobra.Command) error {
	// A folder that this release cannot run must stay as it is, and a warden would write to it.
	kept, err := cluster.Read(filepath.Join(o.dir, deploy.LocalLayoutName))
	if err == nil {
		err = warden.CheckData(o.dir, kept)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = deploy.Folder(o.dir).CheckLocalIntact()
	if err != nil {
		return err
	}
	err = renewPermits(o.dir, kept)
	if err != nil {
		return err
	}
	w, err := warden.Open(o.dir)
	if err != nil {
		return err
	}
	defer w.Close()
	if kept != nil && len(kept.Machines) == 1 {
		err = w.CheckRules(command.Context(), kept, kept.Machines[0])
	}
	if err != nil {
		return err
	}
	layout, err := o.layOut(command, filepath.Join(o.dir, deploy.LocalLayoutName))
	if err != nil {
		return err
	}
	if err := deploy.WriteClientConfig(o.dir, layout, w.Authority()); err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "starting %d nodes; their logs are in %s\n", len(layout.Cells)*len(layout.Cells[0].Nodes), filepath.Join(o.dir, "logs"))
	if err := o.serveConsole(command); err != nil {
		return err
	}
	if err := startLocalArchiver(command, filepath.Join(o.dir, deploy.ClientConfigName)); err != nil {
		return err
	}
	go renewAdministrator(command, deploy.Folder(o.dir))
	go revokeSupersededOnceUp(command.Context(), deploy.Folder(o.dir))
	announcer := &orders.Announcer{
		To:       command.OutOrStdout(),
		Warnings: command.ErrOrStderr(),
		Line:     "ready: export LEDGERLINE_CONFIG=" + filepath.Join(o.dir, deploy.ClientConfigName),
		Prepare:  func() error { return provideStore(command.Context(), o.dir) },
	}
	ctx, stop := context.WithCancelCause(command.Context())
	defer stop(nil)
	if o.s3 != nil {
		announcer.Prepare = func() error { return o.prepareWithS3(ctx, stop) }
		defer o.s3.running.Wait()
	}
	programs := warden.Programs{Daemon: o.daemon, ExecutorDir: cmp.Or(o.programs, filepath.Dir(o.daemon)), EqualShares: o.equalShares}
	err = deploy.Folder(o.dir).LocalOrders(layout, w.Authority()).Obey(ctx, w, programs, announcer)
	if command.Context().Err() == nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	stop(nil)
	return err
}

// prepareWithS3 ends the cluster if the front end cannot start. It then never returns, so that nothing says "ready".
func (o *upOptions) prepareWithS3(ctx context.Context, stop func(error)) error {
	warning := provideStore(ctx, o.dir)
	err := o.s3.start(ctx)
	if err != nil {
		stop(fmt.Errorf("--s3: %w", cmp.Or(warning, err)))
		select {}
	}
	return warning
}

// renewPermits lets the cells of a layout, which may be nil, begin however long ago an import or a start that failed laid them out.
// The folder is not copied to machines, so a permit that it still has was never used.
func renewPermits(dir string, layout *cluster.Layout) (err error) {
	if layout == nil {
		return nil
	}
	for _, cell := range layout.Cells {
		if !warden.PermittedUntil(dir, cell.Name).IsZero() || !warden.HasAuthority(dir) {
			err = errors.Join(err, warden.Permit(dir, cell.Name, time.Now().Add(warden.PermitLasts)))
		}
	}
	return err
}

// renewAdministrator keeps the folder's certificate good, however long the cluster runs.
func renewAdministrator(command *cobra.Command, folder deploy.Folder) {
	for now := range time.Tick(time.Hour) {
		err := folder.RenewAdministrator(now)
		if err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "warning: the administrator's certificate was not renewed:", err)
		}
	}
}

// layOut makes or resumes the layout, and keeps it at path.
func (o *upOptions) layOut(command *cobra.Command, path string) (*cluster.Layout, error) {
	layout, err := cluster.Read(path)
	fresh := errors.Is(err, fs.ErrNotExist)
	if fresh {
		layout, err = planner.Local(o.shape)
	} else if err == nil {
		err = o.checkShape(layout)
	}
	old := 0
	if err == nil && !fresh {
		old = len(layout.Cells)
		planner.Grow(layout, o.shape.Cells)
		layout.Secret = cmp.Or(layout.Secret, rand.Text())
	}
	if err != nil {
		return nil, err
	}
	for i := range layout.Cells {
		cell := &layout.Cells[i]
		if fresh || o.flags.Changed("executor-memory") {
			cell.ExecutorMemory = o.executorMemory
		}
		if fresh || o.flags.Changed("rotate-every") {
			cell.RotateEvery = o.rotateEvery
		}
		if fresh || o.flags.Changed("rated-load") {
			cell.RatedLoad = cmp.Or(o.ratedLoad, planner.DefaultRatedLoad(runtime.GOMAXPROCS(0), len(layout.Cells)))
		}
	}
	err = awaitPorts(command, layout)
	for _, cell := range layout.Cells[old:] {
		if err == nil {
			err = warden.Permit(filepath.Dir(path), cell.Name, time.Now().Add(warden.PermitLasts))
		}
	}
	if err != nil {
		return nil, err
	}
	return layout, layout.Write(path)
}

// portPatience is far longer than the gateways of an earlier start take to die.
var portPatience = 30 * time.Second

// awaitPorts chooses the layout's ports, and waits for any of its gateways' that is taken.
func awaitPorts(command *cobra.Command, layout *cluster.Layout) error {
	err := planner.ChoosePorts(layout)
	if errors.Is(err, planner.ErrPortTaken) {
		fmt.Fprintln(command.ErrOrStderr(), "waiting, since", planner.ErrPortTaken)
	}
	for began := time.Now(); errors.Is(err, planner.ErrPortTaken); err = planner.ChoosePorts(layout) {
		if time.Since(began) > portPatience || command.Context().Err() != nil {
			return fmt.Errorf("%w; clients know that address, so end what holds it, such as a copy of this cluster, "+
				"or else change it in %s and in every client's configuration", err, deploy.LocalLayoutName)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

// checkShape refuses a flag that asks for other nodes than the cluster has.
func (o *upOptions) checkShape(layout *cluster.Layout) error {
	if len(layout.Machines) != 1 {
		return fmt.Errorf("the cluster in %s spans several machines", o.dir)
	}
	cell := layout.Cells[0].Describe()
	sameVariants := len(o.shape.Variants) > 0
	for i, executor := range cell.Executors {
		sameVariants = sameVariants && quorum.SameVariant(executor.Variant, o.shape.Variants[i%len(o.shape.Variants)])
	}
	for flag, same := range map[string]bool{
		"cells":    o.shape.Cells >= len(layout.Cells),
		"gateways": o.shape.Gateways == len(cell.Gateways),
		"standbys": o.shape.Standbys == len(cell.Executors)-wire.SeatCount,
		"variants": sameVariants,
	} {
		if o.flags.Changed(flag) && !same {
			return fmt.Errorf("the cluster in %s was made with another --%s", o.dir, flag)
		}
	}
	return nil
}
