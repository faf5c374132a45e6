// Command ledgerlined is the trusted nodes: a machine's warden, and the monitors, gateways and
// executors' launchers that it starts. All that it links can make the service lie, so the commands,
// the mount and their libraries are in the program ledgerline, and internal/deptest keeps them there.
package main

import (
	"errors"
	"fmt"
	"os"

	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/daemon/release"
)

func main() {
	err := run(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, "ledgerlined:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	switch {
	case len(args) > 0 && args[0] == "warden":
		return runWarden(args[1:])
	case len(args) == 2 && args[0] == "node":
		return runNode(args[1])
	case len(args) == 2 && args[0] == confine.LauncherCommand:
		return confine.Launch(args[1])
	case len(args) == 1 && args[0] == "--version":
		fmt.Print(release.Own().Describe("ledgerlined"))
		return nil
	case len(args) == 1 && (args[0] == "--help" || args[0] == "-h"):
		return runWarden(args)
	}
	return errors.New("usage: " + wardenUsage + "; every other command is one of ledgerline")
}
