// Command ledgerline-lab loads a cell, does faults to it, and checks its answers.
// docs/developing/LAB.md is its manual. Each command is one file, which adds it to root in
// its init function.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/hugepage"
	"ledgerline/internal/daemon/release"
)

var root = &cobra.Command{
	Use:           "ledgerline-lab",
	Short:         "Load a Ledgerline cell, do faults to it, and check its answers",
	Version:       release.Name,
	SilenceUsage:  true,
	SilenceErrors: true,
}

// heapBytes is about what the generator needs for ten million files.
const heapBytes = 2 << 30

func main() {
	hugepage.Reserve(heapBytes)
	root.SetVersionTemplate(release.Own().Describe(root.Use))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "ledgerline-lab:", err)
		os.Exit(1)
	}
}
