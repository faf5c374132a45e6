package main

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// tour reaches every operation. A command that would run for ever is interrupted
// once the cell has seen the operation that is named beside it, or else once it prints.
var tour = []struct {
	line  string
	until meta.Op
}{
	{line: "mkdir /d"}, {line: "touch /d/f"}, {line: "mknod /d/p p"}, {line: "ln /d/f /d/g"}, {line: "ln -s f /d/s"},
	{line: "readlink /d/s"}, {line: "ls /d"}, {line: "stat /d"}, {line: "mv /d/g /d/h"}, {line: "rm /d/h"},
	{line: "mkdir /e"}, {line: "rmdir /e"}, {line: "nonce"},
	{line: "point /d/f --size 1 --locator here --digest " + strings.Repeat("ab", 32)},
	{line: "xattr set /d/f user.a b"}, {line: "xattr get /d/f user.a"}, {line: "xattr list /d/f"}, {line: "xattr rm /d/f user.a"},
	{line: "hold case /d/f"}, {line: "retain --repeat /d"}, {line: "hold --lift case /d/f"}, {line: "retain --mode none /d"},
	{line: "lease hold --ttl 3s /d/f", until: meta.OpRenew}, {line: "lease show 1", until: meta.OpGetLease},
	{line: "open /d/f"}, {line: "open /d/f", until: meta.OpKeepAlive},
	{line: "watch /d", until: meta.OpChanges}, {line: "watch --stop /d"},
	{line: "vault create /v --mode compliance --period 1h"}, {line: "quota /d"}, {line: "quota set /d --files 100"},
	{line: "touch /d/t"}, {line: "xattr set /d/t user.a " + strings.Repeat("v", meta.SmallXattrBytes)}, {line: "rm /d/t"},
	{line: "undelete /d/t"}, {line: "trash drop /d"}, {line: "trash period 1d"},
	{line: "quota shares ada 2"}, {line: "quota longest-term 30d"}, {line: "revoke ada"},
	{line: "store set STORE"}, {line: "audit start"}, {line: "audit archiver --wait 100ms", until: meta.OpTrimAudit},
}

type onWrite func()

func (do onWrite) Write(p []byte) (int, error) {
	do()
	return len(p), nil
}

func TestEveryOperationIsReachable(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	t.Setenv(configVariable, cell.Config(gatewaytest.Admin))
	store := t.TempDir()
	var seen sync.Map
	for _, step := range tour {
		ctx, interrupt := context.WithCancel(t.Context())
		cell.Decide(func(_ int, calls []meta.Call) (fate gatewaytest.Fate) {
			for _, call := range calls {
				if seen.Store(call.Op, true); call.Op == step.until {
					interrupt()
				}
			}
			return fate
		})
		resetFlags(root)
		if root.SetOut(io.Discard); step.until == 0 {
			root.SetOut(onWrite(interrupt))
		}
		args := strings.Fields(strings.ReplaceAll(step.line, "STORE", store))
		if step.until != meta.OpTrimAudit { // the archiver prints nothing
			args = append(args, "--json")
		}
		root.SetArgs(args)
		if err := root.ExecuteContext(ctx); err != nil && step.until == 0 {
			t.Errorf("%s: %v", step.line, err)
		}
		interrupt()
	}
	for op := meta.Op(1); op <= meta.LastOp; op++ {
		if _, ok := seen.Load(op); !ok && op != meta.OpPlaces && op != meta.OpMoves && !op.IsCaching() { // those are for gateways and mounts
			t.Errorf("no command sent %v", op)
		}
	}
}

func TestEveryCommandHasHelpAndJSON(t *testing.T) {
	// These serve until they are stopped, or print for people alone.
	withoutJSON := []string{"up", "warden", "mount", "console", "archiver", "deploy", "inspect", "completion", "help"}
	var visit func(*cobra.Command)
	visit = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			switch {
			case cmd.Hidden:
			case cmd.Short == "":
				t.Errorf("%s has no help", cmd.CommandPath())
			case slices.Contains(withoutJSON, cmd.Name()):
			case cmd.HasSubCommands():
				visit(cmd)
			case cmd.Flags().Lookup("json") == nil:
				t.Errorf("%s has no --json", cmd.CommandPath())
			}
		}
	}
	visit(root)
}
