// Command ledgerline starts a cluster, administers it and uses its namespace.
// Each command is one file, which adds it to root in its init function.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// root's commands get a context that SIGINT, SIGTERM and SIGHUP cancel. An error that
// one returns becomes a line on standard error and a non-zero exit.
var root = &cobra.Command{
	Use:           "ledgerline",
	Short:         "A file-metadata service whose every answer is voted on",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(untilHangup(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	if isMountHelper(os.Args[0]) {
		os.Exit(runMountHelper(ctx))
	}
	root.SetOut(guarded(os.Stdout))
	root.SetErr(guarded(os.Stderr))
	err := root.ExecuteContext(ctx)
	if err == nil {
		err = os.Stdout.Close() // a mount or a network share may save, and fail, only now
	}
	if err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "ledgerline:", inPlainWords(err))
		os.Exit(1)
	}
}

// untilHangup lets a command tidy up when its terminal goes. That often brings two signals, so only one that comes a second later ends it at once.
func untilHangup() context.Context {
	if signal.Ignored(syscall.SIGHUP) { // as by nohup
		return context.Background()
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGHUP)
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	return ctx
}

// inPlainWords gives an error's text without Go's name for what a signal does.
func inPlainWords(err error) string {
	if !errors.Is(err, context.Canceled) {
		return err.Error()
	}
	return strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted")
}
