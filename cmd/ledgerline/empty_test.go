package main

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// runLine runs a command line in this process. A pair of quotes stands for an empty argument.
func runLine(t *testing.T, out io.Writer, line string) error {
	args := strings.Fields(line)
	for i := range args {
		args[i] = strings.ReplaceAll(args[i], `""`, "")
	}
	resetFlags(root)
	defer resetFlags(root)
	root.SetOut(out)
	root.SetErr(io.Discard)
	root.SetArgs(args)
	return root.ExecuteContext(t.Context())
}

func TestAnEmptyArgumentIsRefusedBeforeAnythingIsSent(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	t.Setenv(configVariable, cell.Config(gatewaytest.Admin))
	t.Chdir(t.TempDir())
	for _, line := range []string{
		"touch /f", `xattr set /f name ""`, `lease hold /f -- true ""`, cobra.ShellCompRequestCmd + ` ls ""`,
		`point /f --size 0 --locator "" --digest ` + strings.Repeat("0", 64),
	} {
		if err := runLine(t, io.Discard, line); err != nil {
			t.Errorf("%s: %v", line, err)
		}
	}
	var sent atomic.Int64
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		sent.Add(1)
		return gatewaytest.Answered
	})
	for _, line := range []string{
		`chmod 700 ""`, `chmod 700 /f ""`, `chown 5 ""`, `touch ""`, `ls ""`, `stat ""`, `mkdir -p ""`, `rm -r ""`, `mv /f ""`, `ln /f ""`,
		`retain -r --mode compliance --until 2100-01-01T00:00:00Z ""`, `hold -r case ""`, `xattr set "" name value`,
		`lease hold "" -- true`, `quota recount ""`, `vault create "" --mode none`, `store set ""`, `fsck ""`,
		`rm --config "" /f`, `cert list --dir ""`,
	} {
		err := runLine(t, io.Discard, line)
		if !errors.Is(err, meta.Invalid) || !strings.Contains(err.Error(), "is empty") || sent.Swap(0) > 0 {
			t.Errorf("%s: %v", line, err)
		}
	}
}
