package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// varying matches the times, rounds and random numbers in the output.
var varying = regexp.MustCompile(`\d{4}-\d\d-\d\d(T\d\d:\d\d:\d\d(\.\d+)?Z| \d\d:\d\d)|round("?:| )[\d,]*\d|[0-9a-f]{64}`)

// TestCommands runs each transcript against a fresh cell. "run" takes command
// lines, as an administrator unless it says "user"; "outage" ends the majority.
func TestCommands(t *testing.T) {
	datadriven.Walk(t, "testdata/commands", func(t *testing.T, path string) {
		cell := gatewaytest.Start(t, 1)
		cell.Decide(refuseKeepalives)
		admin, user := cell.Config(gatewaytest.Admin), cell.Config(gatewaytest.User)
		store := t.TempDir()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "outage" {
				cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.NoMajority })
				return ""
			}
			if t.Setenv(configVariable, admin); d.HasArg("user") {
				t.Setenv(configVariable, user)
			}
			var output strings.Builder
			root.SetOut(&output)
			root.SetErr(new(strings.Builder))
			for line := range strings.Lines(d.Input) {
				resetFlags(root)
				root.SetArgs(strings.Fields(strings.ReplaceAll(line, "STORE", store)))
				if err := root.ExecuteContext(t.Context()); err != nil {
					output.WriteString("ledgerline: " + err.Error() + "\n")
				}
			}
			return varying.ReplaceAllString(strings.ReplaceAll(output.String(), store, "STORE"), "…")
		})
	})
}

// refuseKeepalives keeps the transcripts' inodes and versions the same in every run.
// A session's first keepalive comes at a random time, and like every write it takes a number.
func refuseKeepalives(_ int, calls []meta.Call) gatewaytest.Fate {
	if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op != meta.OpKeepAlive }) {
		return gatewaytest.Answered
	}
	return gatewaytest.Overloaded
}

// resetFlags undoes what one command line leaves behind for the next in the same process.
func resetFlags(cmd *cobra.Command) {
	//lint:ignore SA1012 cobra gives a command the new context only if it has none
	cmd.SetContext(nil)
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if f.Changed {
			_, f.Changed = f.Value.Set(f.DefValue), false
		}
	})
	for _, child := range cmd.Commands() {
		resetFlags(child)
	}
}
