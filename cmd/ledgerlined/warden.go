package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/warden"
)

const (
	wardenUsage = "ledgerlined warden --machine DIR --data DIR"
	wardenHelp  = `Run this machine's nodes, in the foreground, until SIGINT or SIGTERM.
It prints "ready" once every cell of the cluster is whole.

It follows changes to the machine's folder, and when a program is replaced it
restarts the nodes, in turns with the other wardens.

Usage:
  ` + wardenUsage + ` [flags]

Flags:
`
)

type wardenOptions struct {
	machine, data, programs string
	equalShares             bool
}

func runWarden(args []string) error {
	o := new(wardenOptions)
	err := o.parse(args, os.Stdout)
	if errors.Is(err, flag.ErrHelp) {
		return nil
	}
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	return o.run(ctx)
}

// parse returns flag.ErrHelp once it has written the help that was asked for.
func (o *wardenOptions) parse(args []string, help io.Writer) error {
	flags := flag.NewFlagSet("warden", flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.StringVar(&o.machine, "machine", "", `this machine's folder, which "deploy" wrote`)
	flags.StringVar(&o.data, "data", "", "the folder for keys, data and logs")
	flags.StringVar(&o.programs, "programs", "", "the folder of the executors' programs (default this program's)")
	flags.BoolVar(&o.equalShares, "equal-shares", false, warden.EqualSharesUsage)
	err := flags.Parse(args)
	if errors.Is(err, flag.ErrHelp) {
		fmt.Fprint(help, wardenHelp)
		flags.VisitAll(func(f *flag.Flag) { fmt.Fprintf(help, "  --%-14s %s\n", f.Name, f.Usage) })
	}
	if err != nil {
		return err
	}
	// A script's unset variable must not be taken for a default.
	flags.Visit(func(f *flag.Flag) {
		if f.Value.String() == "" {
			err = fmt.Errorf("--%s is empty", f.Name)
		}
	})
	switch {
	case err != nil:
		return err
	case flags.NArg() > 0:
		return fmt.Errorf("%q is no flag; usage: %s", flags.Arg(0), wardenUsage)
	case o.machine == "" || o.data == "":
		return errors.New("--machine and --data are both required")
	}
	return nil
}

func (o *wardenOptions) run(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	given, err := orders.Read(o.machine)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; --machine needs a whole copy of machines/NAME, from the folder that `ledgerline deploy` wrote", err)
	}
	if err != nil {
		return err
	}
	w, err := warden.OpenWith(o.data, given.Deputy)
	if err != nil {
		return err
	}
	defer w.Close()
	programs := warden.Programs{Daemon: self, ExecutorDir: cmp.Or(o.programs, filepath.Dir(self)), EqualShares: o.equalShares}
	return given.Obey(ctx, w, programs, &orders.Announcer{To: os.Stdout, Warnings: os.Stderr, Line: "ready"})
}
