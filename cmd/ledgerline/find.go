package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"ledgerline/client/archive"
	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "find [PATH...]",
		Short: "Search trees by name, type, size, owner, time, attribute, retention or hold",
		Long: `Search trees, and print the whole path of each entry that meets every condition.
A condition may be given several times. Symlinks are not followed.`,
		Example: `  ledgerline find /scans --type f --name '*.tiff' --size +100MiB
  ledgerline find /deeds --retention-ends-before 1y --csv > ending.csv`,
		GroupID: namespaceGroup,
	}
	flags := cmd.Flags()
	texts := make([]repeated, len(archive.Conditions))
	for i, condition := range archive.Conditions {
		flags.Var(&texts[i], condition.Name, condition.Help)
	}
	held := flags.Bool("held", false, "it is under any legal hold, its own or one that it inherits in a vault")
	part := flags.Bool("part", false, "it is only a part of a deposit in a vault, which is under way or broke off")
	maxDepth := flags.Uint16("max-depth", 0, "go at most so many `LEVELS` beneath each path")
	asCSV := flags.Bool("csv", false, "print an inventory")
	print0 := flags.BoolP("print0", "0", false, "end each path with NUL, and not with a new line")
	progressFlag(cmd)
	root.AddCommand(reading(cmd, func(in *invocation) error {
		query := &archive.Query{Held: *held, Part: *part, WithHolds: *asCSV || in.out.json, WithParts: in.out.json}
		if flags.Changed("max-depth") {
			query.MaxDepth = new(int(*maxDepth))
		}
		for i, condition := range archive.Conditions {
			for _, text := range texts[i] {
				err := condition.Add(query, text)
				if err != nil {
					return fmt.Errorf("%w: --%s: %w", meta.Invalid, condition.Name, err)
				}
			}
		}
		show := func(m archive.Match) error { return showMatch(in.out, m, *print0) }
		flush := in.out.Flush
		if *asCSV {
			inventory := archive.NewInventory(in.out)
			show, flush = inventory.Write, inventory.Flush
		}
		r := newListingReport(in, cmd, "searched")
		err := r.eachTree(in.args, func(path string) error { return archive.Find(in.ctx, in.Client, path, query, r, show) })
		return cmp.Or(err, flush())
	}))
	cmd.MarkFlagsMutuallyExclusive("csv", "json", "print0")
}

func showMatch(out *printer, m archive.Match, print0 bool) (err error) {
	switch {
	case out.json:
		f := fileOf(m.Path(), &m.Attr)
		f.InheritedHolds, f.Part = m.Inherited, m.IsPart
		return out.record(f, "")
	case print0:
		_, err = out.WriteString(m.Path() + "\x00")
	default:
		_, err = out.WriteString(out.name(m.Path()) + "\n")
	}
	return err
}

// repeated is a flag that may be given several times. An empty value clears it, and refuseEmpty then stops the command.
type repeated []string

func (r *repeated) Set(text string) error {
	*r = append(*r, text)
	if text == "" {
		*r = nil
	}
	return nil
}

func (r *repeated) String() string { return strings.Join(*r, " ") }
func (*repeated) Type() string     { return "text" }
