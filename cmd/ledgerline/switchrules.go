package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

func init() {
	command := &cobra.Command{
		Use:   "switch-rules VERSION",
		Short: "Finish an upgrade: have a cell follow newer rules, for good",
		Long: `Finish an upgrade: have a cell follow newer rules, and write newer formats.

Until then the last release can be put back. Afterwards it cannot. The cell refuses
unless every node's program has those rules; "ledgerline status" says when they do.

A cell of rules 5 is first switched to rules 6, whichever later version is given.
That is refused while a directory has a default retention, or a file
beneath one is still being written. Afterwards it protects the paths of older locks, and
corrects the volumes' figures. For that it copies the cell twice, as fsck does, while
clients go on. If it is interrupted, run it again: "status" has an alarm until it has ended.

Rules 6 keep a trash. So the store of contents must be within reach: it first gets a
marker that makes the collect of release 0.4.0 refuse.`,
		Args: cobra.ExactArgs(1),
	}
	cell := command.Flags().String("cell", "", "the `NAME` of the cell, if there are several")
	o := new(backupOptions)
	o.addScratch(command, "$TMPDIR")
	o.addRate(command)
	openStore := storeFlag(command)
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
		err = o.withCells(in, func(cells []backup.Live) error {
			index := max(slices.Index(in.Cells(), *cell), 0)
			m := &migration{invocation: in, admin: admin, index: index, cell: cells[index], job: o.job(command, os.TempDir()), warnings: command.ErrOrStderr(), openStore: openStore}
			return m.switchTo(meta.Rules(rules))
		})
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
