package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/meta"
)

func init() {
	command := &cobra.Command{
		Use:   "switch-rules VERSION",
		Short: "Finish an upgrade: have a cell follow newer rules, for good",
		Long: `Finish an upgrade: have a cell follow newer rules, and write newer formats.

Until then the last release can be put back. Afterwards it cannot. The cell refuses
unless every node's program has those rules; "ledgerline status" says when they do.`,
		Args: cobra.ExactArgs(1),
	}
	cell := command.Flags().String("cell", "", "the `NAME` of the cell, if there are several")
	command.ValidArgsFunction = cobra.NoFileCompletions
	root.AddCommand(reading(command, func(in *invocation) error {
		rules, err := strconv.ParseUint(in.args[0], 10, 32)
		if err != nil {
			return fmt.Errorf("%w: %q is not a version of the rules", meta.Invalid, in.args[0])
		}
		admin, err := in.Admin(*cell)
		if err != nil {
			return err
		}
		err = admin.SwitchRules(in.ctx, meta.Rules(rules))
		if err != nil {
			return err
		}
		return in.out.record(map[string]uint64{"rules": rules}, fmt.Sprintf("the cell follows rules %d", rules))
	}))
}

// describeVersions is the line of a status that names the rules and the releases.
func describeVersions(cell client.CellStatus) string {
	var releases []string
	for _, n := range cell.Nodes {
		if n.Release != "" {
			releases = append(releases, n.Release)
		}
	}
	slices.Sort(releases)
	return fmt.Sprintf("rules %d, release %s", cell.Rules, strings.Join(slices.Compact(releases), " and "))
}
