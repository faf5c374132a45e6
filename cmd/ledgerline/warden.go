package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/tools/deploy"
)

type wardenOptions struct {
	machine, data, programs string
	equalShares             bool
}

// With --equal-shares, one thread beside a neighbour's sixteen got half of a core, where without it it got 3 to 4%. The effect on a
// cell at full load was not measured. It is off because all of a terminal's programs, clients among them, then weigh as much as one
// node. Turn it on where a machine runs only nodes, as the systemd unit does (journal/containment.md).
const equalSharesUsage = "give each node as much of a busy processor as any other session of the machine"

func init() {
	o := new(wardenOptions)
	command := &cobra.Command{
		Use:   "warden --machine DIR --data DIR",
		Short: "Run this machine's part of a cluster",
		Long: `Run this machine's nodes, in the foreground, until SIGINT or SIGTERM.
It prints "ready" once every cell of the cluster is whole.

It follows changes to the machine's folder, and when a program is replaced it
restarts the nodes, in turns with the other wardens.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return o.run(command) },
	}
	command.Flags().StringVar(&o.machine, "machine", "", `this machine's folder, which "deploy" wrote`)
	command.Flags().StringVar(&o.data, "data", "", "the folder for keys, data and logs")
	command.Flags().StringVar(&o.programs, "programs", "", "the folder of the executors' programs (default this program's)")
	command.Flags().BoolVar(&o.equalShares, "equal-shares", false, equalSharesUsage)
	command.MarkFlagRequired("machine")
	command.MarkFlagRequired("data")
	root.AddCommand(command)
}

func (o *wardenOptions) run(command *cobra.Command) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	orders, err := deploy.ReadOrders(o.machine)
	if err != nil {
		return err
	}
	w, err := warden.OpenWith(o.data, orders.Deputy)
	if err != nil {
		return err
	}
	defer w.Close()
	announcer := &announcer{to: command.OutOrStdout(), warnings: command.ErrOrStderr(), line: "ready", cells: len(orders.Layout.Cells), whole: map[string]bool{}}
	programs := warden.Programs{Ledgerline: self, ExecutorDir: cmp.Or(o.programs, filepath.Dir(self)), EqualShares: o.equalShares}
	return obey(command, w, orders, programs, announcer)
}

// obey runs a warden, and has it follow the folder that its orders are from.
func obey(command *cobra.Command, w *warden.Warden, orders *deploy.Orders, programs warden.Programs, announcer *announcer) error {
	err := w.NoteFoundingsIn(orders.Dir)
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", err)
	}
	go orders.Watch(command.Context(), func(next *deploy.Orders, err error) {
		if err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "keeping the present layout and keys:", err)
			return
		}
		w.Follow(command.Context(), next.Layout, next.Machine, next.Deputy)
	})
	return w.Run(command.Context(), orders.Layout, orders.Machine, programs, announcer.observe)
}
