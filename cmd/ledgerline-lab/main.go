// Command ledgerline-lab loads a cell, does faults to it, and checks its answers.
// docs/LAB.md is its manual. Each command is one file, which adds it to root in
// its init function.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var root = &cobra.Command{
	Use:           "ledgerline-lab",
	Short:         "Load a Ledgerline cell, do faults to it, and check its answers",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "ledgerline-lab:", err)
		os.Exit(1)
	}
}
