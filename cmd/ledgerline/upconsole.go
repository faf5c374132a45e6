package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/tools/console"
	"ledgerline/internal/tools/deploy"
	"ledgerline/internal/tools/planner"
)

// consolePortName is the file in which `up` keeps its console's port, so that an open page outlasts a restart.
const consolePortName = "console.port"

// serveConsole serves in the background. The cluster matters more, and outlives its failure.
func (o *upOptions) serveConsole(command *cobra.Command) error {
	config, err := client.LoadConfig(filepath.Join(o.dir, deploy.ClientConfigName))
	if err != nil {
		return err
	}
	address := o.console
	if address == "" {
		address = keptConsoleAddress(o.dir, command.ErrOrStderr())
	}
	endpoint, err := console.Listen(address, nil)
	if err != nil {
		return fmt.Errorf("--console: %w", err)
	}
	fmt.Fprintln(command.ErrOrStderr(), "console:", endpoint.URL())
	go func() {
		if err := console.Run(command.Context(), endpoint, config); err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "the console has stopped:", err)
		}
	}()
	return nil
}

// keptConsoleAddress returns the address of the last start if that is free, and otherwise keeps another.
func keptConsoleAddress(dir string, warnings io.Writer) string {
	path := filepath.Join(dir, consolePortName)
	text, _ := os.ReadFile(path) // there is none at first, and one that is damaged is replaced
	former, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	port, err := planner.ChoosePort(former)
	if err == nil && port != former {
		err = os.WriteFile(path, fmt.Appendln(nil, port), 0o600)
	}
	if former != 0 && port != former {
		fmt.Fprintf(warnings, "warning: the console has moved, since its port %d is taken\n", former)
	}
	if err != nil {
		fmt.Fprintln(warnings, "warning: the console's port is not kept:", err)
	}
	return fmt.Sprintf("127.0.0.1:%d", port)
}
