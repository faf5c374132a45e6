package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgerline/meta"
)

const (
	// dataFrom annotates a command with the index from which its arguments are data, and may be empty.
	dataFrom = "data-from"
	// mayBeEmpty annotates a flag whose value is data.
	mayBeEmpty = "may-be-empty"
)

func init() { root.PersistentPreRunE = refuseEmpty }

// refuseEmpty stops every command that is given an empty argument, as a script's
// unset variable is. The cell would take it for the root, the system for the
// working directory, and a flag for its default.
func refuseEmpty(cmd *cobra.Command, args []string) (err error) {
	if cmd.Name() == cobra.ShellCompRequestCmd {
		return nil // the word to complete may be empty
	}
	if first, err := strconv.Atoi(cmd.Annotations[dataFrom]); err == nil {
		args = args[:min(first, len(args))]
	}
	for i, arg := range args {
		if arg == "" {
			return fmt.Errorf("%w: argument %d is empty; usage: %s", meta.Invalid, i+1, cmd.UseLine())
		}
	}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && flag.Value.String() == "" && flag.Annotations[mayBeEmpty] == nil {
			err = fmt.Errorf("%w: --%s is empty", meta.Invalid, flag.Name)
		}
	})
	return err
}
