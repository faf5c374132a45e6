package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{Use: "chmod MODE PATH...", Short: "Set permissions, given in octal", GroupID: namespaceGroup, Args: cobra.MinimumNArgs(2)}
	change := setAttrFlags(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		var mode octalMode
		if err := mode.Set(in.args[0]); err != nil {
			return err
		}
		return change(in, in.args[1:], meta.Request{Set: meta.SetMode, Mode: uint32(mode)})
	}))
}

// octalMode is permissions as an argument or a flag.
type octalMode uint32

func modeFlag(cmd *cobra.Command, mode octalMode) *octalMode {
	cmd.Flags().VarP(&mode, "mode", "m", "the permissions, in octal")
	return &mode
}

func (m *octalMode) Set(text string) error {
	mode, err := strconv.ParseUint(text, 8, 12)
	if err != nil {
		return fmt.Errorf("%w: a mode is an octal number up to 7777", meta.Invalid)
	}
	*m = octalMode(mode)
	return nil
}

func (m *octalMode) String() string { return fmt.Sprintf("%04o", uint32(*m)) }

func (m *octalMode) Type() string { return "MODE" }
