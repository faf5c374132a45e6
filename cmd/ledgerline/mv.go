package main

import (
	"errors"
	"fmt"
	"path"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use: "mv SOURCE... TARGET", Short: "Rename atomically, or move into a directory",
		GroupID: namespaceGroup, Args: cobra.MinimumNArgs(2),
	}
	keep := cmd.Flags().BoolP("no-clobber", "n", false, "fail if the new name exists")
	exchange := cmd.Flags().Bool("exchange", false, "swap the source and the target")
	exact := cmd.Flags().BoolP("no-target-directory", "T", false, "treat the target as the new name, even if it is a directory")
	cmd.MarkFlagsMutuallyExclusive("no-clobber", "exchange")
	override := overrideFlag(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		flags := override()
		if *keep {
			flags |= meta.NoReplace
		}
		if *exchange {
			flags |= meta.Exchange
		}
		return in.eachSource(*exact || *exchange, func(from, to string) error {
			if err := in.session.Rename(in.ctx, from, to, flags); errors.Is(err, meta.Invalid) {
				return fmt.Errorf("%w: a directory cannot move into itself, and the root, . and .. cannot move", err)
			} else if err != nil {
				return err
			}
			return in.out.record(map[string]string{"from": from, "to": to}, "")
		})
	}))
}

// eachSource reads arguments as mv and ln do: the last is a directory for the
// others to go in, or else the new name of the only other.
func (in *invocation) eachSource(exact bool, do func(from, to string) error) error {
	sources, target := in.args[:len(in.args)-1], in.args[len(in.args)-1]
	into := false
	if !exact {
		attr, err := in.Stat(in.ctx, target)
		if err != nil && !errors.Is(err, meta.NotFound) {
			return about(target, err)
		}
		into = err == nil && attr.Type == meta.TypeDirectory
	}
	if !into && len(sources) > 1 {
		return about(target, meta.NotDirectory)
	}
	return in.eachPath(sources, func(from string) error {
		to := target
		if into {
			to += "/" + path.Base(from)
		}
		return about(from+" -> "+to, do(from, to))
	})
}
