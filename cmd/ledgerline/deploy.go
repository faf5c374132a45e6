package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/tools/deploy"
	"ledgerline/internal/tools/planner"
)

type deployOptions struct {
	dir                  string
	dryRun, apply, watch bool
	replaceAfter         *time.Duration
}

func init() {
	o := new(deployOptions)
	command := &cobra.Command{
		Use:   "deploy CLUSTER.toml --dir DIR",
		Short: "Place a cluster's nodes, and write each machine's folder",
		Long: `Check a cluster file, place the nodes, and write DIR/machines/NAME for each machine
and DIR/client.toml for an administrator. Copy each machine its folder, and run
"ledgerline warden" there. DIR holds the cluster's authority: keep it safe.

To change a running cluster, edit the file and add --apply. That plans the whole
change, sends the wardens their folders, and returns when every node has arrived.
If it is interrupted, run it again. Without --apply, each run writes as many moves
as the cells can afford at once, and you copy the folders.

--watch stays in the foreground, and moves the nodes of each machine that is lost.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error { return o.run(command, args[0]) },
	}
	command.Flags().StringVar(&o.dir, "dir", "", "the deployment's folder")
	command.Flags().BoolVarP(&o.dryRun, "dry-run", "n", false, "check and print, but write nothing")
	command.Flags().BoolVar(&o.apply, "apply", false, "carry the whole change out on the running cluster")
	command.Flags().BoolVar(&o.watch, "watch", false, "replace lost machines, until interrupted")
	o.replaceAfter = durationFlag(command, "replace-after", 10*time.Minute, "how long --watch lets a machine be silent")
	command.MarkFlagRequired("dir")
	command.MarkFlagsMutuallyExclusive("watch", "apply")
	command.MarkFlagsMutuallyExclusive("watch", "dry-run")
	root.AddCommand(command)
}

func (o *deployOptions) run(command *cobra.Command, path string) error {
	switch {
	case command.Flags().Changed("replace-after") && !o.watch:
		return errors.New("--replace-after needs --watch")
	case o.watch && *o.replaceAfter < time.Second:
		return errors.New("--replace-after must be at least 1s")
	}
	folder := deploy.Folder(o.dir)
	running, err := folder.Layout()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	plan, err := planner.ReadPlanFor(path, running)
	if err != nil {
		return err
	}
	err = folder.CheckIntact()
	if err != nil {
		return err
	}
	if running == nil && (o.apply || o.watch) {
		return fmt.Errorf("%s holds no cluster to change or watch: check --dir, or make a new one without --apply and --watch", o.dir)
	}
	if running != nil && !o.dryRun {
		defer tryToRevokeSuperseded(command.Context(), folder)
	}
	if !o.apply && !o.watch {
		return o.place(command, plan, running)
	}
	if o.watch {
		fmt.Fprintf(command.OutOrStdout(), "watching %d machines: one that is silent for %v is replaced\n", len(running.Machines), *o.replaceAfter)
		return folder.Watch(command.Context(), path, *o.replaceAfter, command.OutOrStdout())
	}
	running, err = folder.Running(command.Context(), running)
	if err != nil {
		return err
	}
	plan, err = planner.ReadPlanFor(path, running) // another copy of the folder may have added machines
	if err != nil {
		return err
	}
	layout, moves, err := deploy.Foresee(plan, running)
	if err == nil && !o.dryRun {
		moves = nil // each is printed when it is made
		layout, err = folder.Apply(command.Context(), plan, command.OutOrStdout())
	}
	if err == nil {
		describeLayout(command, running, layout, moves)
	}
	return err
}

func describeLayout(command *cobra.Command, running, layout *cluster.Layout, moves []planner.Move) {
	printLayout(command.OutOrStdout(), layout, moves)
	for _, warning := range planner.Warnings(layout) {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
	}
	for i, cell := range layout.Cells {
		isNew := running == nil || i >= len(running.Cells)
		if isNew && planner.Advice(&cell) != "" {
			fmt.Fprintln(command.ErrOrStderr(), "advice:", planner.Advice(&cell))
		}
	}
}

// place writes the folders of a new cluster, or those of a running one's next step.
func (o *deployOptions) place(command *cobra.Command, plan *planner.Plan, running *cluster.Layout) (err error) {
	if running != nil && !o.dryRun {
		return o.step(command, plan)
	}
	if running != nil {
		running, err = deploy.Folder(o.dir).Running(command.Context(), running)
		if err != nil {
			return err
		}
	}
	layout, moves, err := plan.Place(running)
	if err != nil {
		return err
	}
	describeLayout(command, running, layout, moves)
	if o.dryRun {
		return nil
	}
	return deploy.Folder(o.dir).Write(layout)
}

func (o *deployOptions) step(command *cobra.Command, plan *planner.Plan) error {
	folder := deploy.Folder(o.dir)
	unlock, err := folder.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	written, err := folder.Layout() // a --watch may have changed it just before the lock was taken
	if err != nil {
		return err
	}
	_, moves, _ := plan.Place(written) // only the layout in force can show that the plan is wrong
	state, err := stateOf(command.Context(), folder, written, len(moves) > 0, command.OutOrStdout())
	if err != nil {
		return err
	}
	running, isBarred := state.layout, state.isSpent
	if plan.Cells > len(running.Cells) {
		// A cell begins only with all its monitors, and until then the root cannot be listed.
		isBarred = state.isOff
		plan = plan.Avoiding(isBarred)
	}
	layout, moves, err := plan.Place(running)
	if err != nil {
		return err
	}
	var obstacle error
	if state.survey == nil && len(moves) > 0 {
		obstacle = fmt.Errorf("nothing was written, because nodes move only while a warden says that the others are ready, and none answers. "+
			"Keep %s, and start the wardens, or open their port", folder)
	}
	if len(moves) > 0 && obstacle == nil {
		layout, moves, err = plan.Avoiding(state.isOff).Place(running)
		if err != nil || len(moves) == 0 {
			// A machine whose nodes are down may only be starting, so its moves are refused and not left out.
			layout, moves, err = plan.Avoiding(isBarred).Place(running)
		}
		if err != nil {
			return err
		}
		obstacle = state.checkAffordable(moves)
	}
	describeLayout(command, running, layout, moves)
	obstacle = cmp.Or(o.checkMajorities(command.Context(), running, layout), obstacle)
	switch {
	case obstacle == nil:
		keepLineages(layout, written, len(running.Cells))
		return folder.Write(layout)
	case len(moves) == 0:
		return obstacle
	}
	return o.writeWithoutMoves(command, plan, written, running, obstacle)
}

// keepLineages keeps a step from becoming the rival of the same one, which was written before and may be on its way to the machines.
// The first cell's lineage claims the cells that follow the running ones, so those must all be the same.
func keepLineages(layout, written *cluster.Layout, running int) {
	if len(layout.Cells) != len(written.Cells) || !slices.EqualFunc(layout.Cells[running:], written.Cells[running:], sameNodes) {
		return
	}
	for i, c := range written.Cells {
		if sameNodes(c, layout.Cells[i]) {
			layout.Cells[i].Lineage = c.Lineage
		}
	}
}

func sameNodes(a, b cluster.Cell) bool { return slices.Equal(a.Nodes, b.Nodes) }

// writeWithoutMoves writes what a node that is not ready may be waiting for: a corrected host,
// or the folders that the last run did not get to. With nothing of the kind, the obstacle stands.
func (o *deployOptions) writeWithoutMoves(command *cobra.Command, plan *planner.Plan, written, running *cluster.Layout, obstacle error) error {
	folder := deploy.Folder(o.dir)
	layout, err := plan.Standstill(running)
	if err == nil {
		err = o.checkMajorities(command.Context(), running, layout)
	}
	if err != nil || slices.EqualFunc(layout.Cells, running.Cells, sameNodes) {
		if folder.IsWritten(written) {
			return obstacle
		}
		layout = written
	}
	err = folder.Write(layout)
	if err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), "The folders were written without those moves, which cannot be afforded yet. Copy them, and run this again.")
	return nil
}

// checkMajorities refuses to replace more of a cell's monitors than the rest can record, unless it is to get a new log.
func (o *deployOptions) checkMajorities(ctx context.Context, running, layout *cluster.Layout) error {
	for i := range running.Cells {
		cell := &layout.Cells[i]
		if !planner.KeepsAMajority(cell, &running.Cells[i]) && !o.isBeingRecovered(ctx, &running.Cells[i]) {
			return fmt.Errorf("nothing was written, because too many monitors of %s would get a new host at once: change one machine at a time while "+
				"the cell is healthy, or stop its wardens and run `ledgerline recover` first, on the same day", cell.Name)
		}
	}
	return nil
}

const (
	// recoveryLasts is how long after `ledgerline recover` its file shows that a recovery is under way.
	recoveryLasts = 24 * time.Hour
	// knockPatience is how long a gateway is given to accept a connection.
	knockPatience = 2 * time.Second
)

// isBeingRecovered reports whether a cell has a new log to come. The file outlasts its recovery, so it must be
// fresh, and the cell must be seen to have no leader or to be stopped. A status can fail for many other reasons.
func (o *deployOptions) isBeingRecovered(ctx context.Context, cell *cluster.Cell) bool {
	file, err := os.Stat(recoveredPath(o.dir, cell.Name))
	if err != nil || time.Since(file.ModTime()).Abs() > recoveryLasts {
		return false
	}
	status, err := statusOfFolder(ctx, deploy.Folder(o.dir))
	if err != nil {
		return !slices.ContainsFunc(cell.Nodes, func(n cluster.Node) bool { return n.Clients != "" && listens(n.Clients) })
	}
	return !slices.ContainsFunc(status.Cells, func(c client.CellStatus) bool { return c.Name == cell.Name && !c.Stale })
}

// listens reports whether an address accepts a connection, which takes no certificate.
func listens(address string) bool {
	conn, err := net.DialTimeout("tcp", address, knockPatience)
	if err != nil {
		return false
	}
	conn.Close()
	return true
}

// recoveredPath is where `ledgerline recover` leaves a cell's new log.
func recoveredPath(dir, cell string) string { return filepath.Join(dir, cell+".recovered") }

// statusOfFolder asks a folder's cluster, as its own administrator or as the one that --config names.
// The environment is not heeded, since it may well name an ordinary user, or another cluster.
func statusOfFolder(ctx context.Context, folder deploy.Folder) (*client.Status, error) {
	trust, err := folder.Trust()
	if err != nil {
		return nil, err
	}
	_ = folder.RenewAdministrator(time.Now()) // if that was needed, the call below says so
	path := cmp.Or(clientConfigPath, folder.ClientConfig())
	config, err := client.LoadConfig(path)
	if err != nil {
		return nil, err
	}
	identity, err := pki.ReadCredentials(config.Authority, config.Certificate, config.Key)
	if err != nil {
		return nil, err
	}
	if !trust.SameCluster(identity.Trust) {
		return nil, fmt.Errorf("%s is for another cluster than that of %s", path, folder)
	}
	status, err := statusOf(ctx, path)
	if err != nil {
		return nil, fmt.Errorf("with %s, in whose place --config may name another administrator's: %w", path, err)
	}
	return status, nil
}

func statusOf(ctx context.Context, path string) (*client.Status, error) {
	config, err := client.LoadConfig(path)
	if err != nil {
		return nil, err
	}
	c, err := client.Dial(ctx, config, client.Options{})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return awaitLeaders(func() (*client.Status, error) { return c.Status(ctx) })
}

// electionPatience is far longer than an election or a hand-over takes.
const electionPatience = 3 * time.Second

// awaitLeaders asks for the status until every cell has a leader, or has had time to
// elect one. The move of a monitor is itself a cause for the lead to change hands.
func awaitLeaders(ask func() (*client.Status, error)) (*client.Status, error) {
	leaderless := func(cell client.CellStatus) bool { return cell.Stale }
	began := time.Now()
	for {
		status, err := ask()
		if err != nil || !slices.ContainsFunc(status.Cells, leaderless) || time.Since(began) > electionPatience {
			return status, err
		}
		time.Sleep(electionPatience / 30)
	}
}

func printLayout(to io.Writer, layout *cluster.Layout, moves []planner.Move) {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MACHINE\tSITE\tCELL\tNODES")
	for _, m := range layout.Machines {
		for _, c := range layout.Cells {
			var nodes []string
			for _, n := range c.Nodes {
				if n.Machine == m.Name {
					nodes = append(nodes, strings.TrimSuffix(n.ID+":"+n.Variant, ":"))
				}
			}
			if len(nodes) > 0 {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", m.Name, m.Site, c.Name, strings.Join(nodes, " "))
			}
		}
	}
	table.Flush()
	for _, m := range moves {
		fmt.Fprintln(to, m)
	}
}
