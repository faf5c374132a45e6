package main

import (
	"context"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/tools/planner"
)

// filesBeneath returns the contents of every file but the logs, by path.
func filesBeneath(dir string) map[string]string {
	files := map[string]string{}
	gatewaytest.Must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.Contains(path, "/logs/") {
			files[path] = string(gatewaytest.Must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

// endedCommand has been interrupted already, so that no cluster runs for long.
func endedCommand() *cobra.Command {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	command := new(cobra.Command)
	command.SetContext(ctx)
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	return command
}

// upOnce has `up` write its folder. It finds no programs, and so starts no executor.
func upOnce(t *testing.T, dir string) error {
	command := endedCommand()
	o := &upOptions{programs: t.TempDir(), console: "127.0.0.1:0"}
	o.addFlags(command)
	o.dir = dir
	o.shape = planner.Shape{Cells: 1, Gateways: 1, Variants: []string{"a", "b", "c"}}
	return o.run(command)
}

func deployOnce(t *testing.T, dir string) error {
	file := filepath.Join(t.TempDir(), "machines.toml")
	gatewaytest.Must(0, os.WriteFile(file, []byte("[[machines]]\nhost = \"127.0.0.1\"\ncores = 8\n"), 0o600))
	return (&deployOptions{dir: dir}).run(endedCommand(), file)
}

func TestNoAuthorityOrLayoutIsMadeInPlaceOfOneThatIsMissing(t *testing.T) {
	remove := os.Remove
	exchange := func(path string) error { return gatewaytest.Must(pki.NewAuthority()).Write(path) }
	for _, c := range []struct {
		name, file string
		write      func(*testing.T, string) error
		slip       func(path string) error
	}{
		{"deploy without its authority", "authority.pem", deployOnce, remove},
		{"deploy with another's authority", "authority.pem", deployOnce, exchange},
		{"deploy without its layout", "layout.toml", deployOnce, remove},
		{"up without its authority", "keys/authority.pem", upOnce, remove},
		{"up with another's authority", "keys/authority.pem", upOnce, exchange},
		{"up without its layout", "cluster.toml", upOnce, remove},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir := t.TempDir()
			_ = c.write(t, dir) // the slip fails if this wrote nothing
			gatewaytest.Must(0, c.slip(filepath.Join(dir, c.file)))
			before := filesBeneath(dir)
			err := c.write(t, dir)
			if err == nil || !strings.Contains(err.Error(), c.file) || !strings.Contains(err.Error(), "back") {
				t.Errorf("the error is %v", err)
			}
			if !maps.Equal(filesBeneath(dir), before) {
				t.Error("the folder has changed")
			}
		})
	}
}
