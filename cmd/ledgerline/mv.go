package main

import (
	"errors"
	"fmt"
	"path"
	"strings"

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
		m := mover{invocation: in, flags: flags, made: map[string]bool{}}
		return in.eachSource(*exact || *exchange, m.move)
	}))
}

// mover is one run of mv.
type mover struct {
	*invocation
	flags meta.Flags
	// made has the names that it has moved something to.
	made map[string]bool
}

func (m mover) move(from, to string) error {
	if m.made[to] {
		return fmt.Errorf("%w: another source has just been moved there", meta.Exists)
	}
	source, err := m.entry(from)
	if err != nil {
		return err
	}
	if err = m.checkTarget(from, source, to); err != nil {
		return err
	}
	err = m.session.Rename(m.ctx, from, to, m.flags)
	if errors.Is(err, meta.Invalid) {
		return fmt.Errorf("%w: a directory cannot move into itself, and the root, . and .. cannot move", err)
	} else if err != nil {
		return err
	}
	m.made[to] = true
	return m.out.record(map[string]string{"from": from, "to": to}, "")
}

// checkTarget refuses what a shell's mv does, and a bare rename would not.
func (m mover) checkTarget(from string, source *meta.Attr, to string) error {
	if m.flags&meta.Exchange != 0 {
		_, err := m.entry(to)
		return err
	}
	if strings.HasSuffix(to, "/") && source.Type != meta.TypeDirectory {
		return errFinalSlash
	}
	target, err := m.Lstat(m.ctx, to)
	if err == nil && target.Inode == source.Inode {
		return errSameFile // the rename would succeed, and do nothing
	}
	// A symlink that replaced the file which it leads to would leave neither.
	led := source
	if err == nil && source.Type == meta.TypeSymlink {
		led, err = m.Stat(m.ctx, from)
	}
	switch {
	case isOutage(err):
		return err
	case err == nil && target.Inode == led.Inode:
		return fmt.Errorf("%w: the source is a symlink to the target", meta.Exists)
	}
	return nil
}

var errSameFile = fmt.Errorf("%w: the source and the target are the same file", meta.Exists)

var errFinalSlash = fmt.Errorf("%w: a path that ends in a slash must be a directory", meta.NotDirectory)

// entry is Lstat, but heeds a final slash, which the cell ignores.
func (in *invocation) entry(path string) (*meta.Attr, error) {
	attr, err := in.Lstat(in.ctx, path)
	if err == nil && strings.HasSuffix(path, "/") && attr.Type != meta.TypeDirectory {
		return nil, errFinalSlash
	}
	return attr, err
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
