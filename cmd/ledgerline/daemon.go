package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/process"
	"ledgerline/internal/daemon/release"
)

// daemonName is the program of the trusted nodes, which is installed beside this one.
const daemonName = "ledgerlined"

func init() {
	// Only init is sure to run on the first thread, which alone has the signal that ends a process with its parent. An exec
	// from another would drop that. Nor has main begun to catch signals, so none is lost.
	if len(os.Args) > 1 && os.Args[1] == "warden" {
		fmt.Fprintln(os.Stderr, "ledgerline:", becomeDaemon(os.Args[1:]))
		os.Exit(process.ExitForeign)
	}
	root.AddCommand(&cobra.Command{
		Use:                "warden --machine DIR --data DIR",
		Short:              "Run this machine's part of a cluster",
		Long:               `Become "ledgerlined warden", which runs this machine's nodes. "ledgerline warden --help" lists its flags.`,
		DisableFlagParsing: true,
		RunE:               func(*cobra.Command, []string) error { return errors.New(`"warden" must be the first argument`) },
	})
}

// becomeDaemon keeps the process, its group and its descriptors. It returns only an error.
func becomeDaemon(args []string) error {
	path, err := findDaemon()
	if err != nil {
		return err
	}
	err = syscall.Exec(path, append([]string{path}, args...), os.Environ())
	return fmt.Errorf("running %s: %w", path, err)
}

// findDaemon returns the path of the daemon, if that is of this program's release.
func findDaemon() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	path := filepath.Join(filepath.Dir(self), daemonName)
	program, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s is missing: it runs the nodes, so install it beside ledgerline", path)
	}
	if err != nil {
		return "", err
	}
	defer program.Close()
	stamp, err := release.Read(program)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	own := release.Own()
	if stamp != own {
		return "", fmt.Errorf("%s is of release %s with rules %v, and ledgerline of %s with rules %v: install both from one release",
			path, stamp.Name, stamp.Rules, own.Name, own.Rules)
	}
	return path, nil
}
