package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/tools/deploy"
)

func init() {
	var dir string
	command := &cobra.Command{
		Use:   "begin CELL --dir DIR",
		Short: "Let a cell whose monitors have no data begin, empty",
		Long: `Let a cell whose monitors have no data begin, empty. A new cell needs this only if it is
first started more than a day after "deploy" laid it out.

This is your word that the cell has never held anything, or that you give up all that it held.
The first cell cannot begin a second time: it held the revocations, and led to the other cells' volumes.
So it begins only in a folder that still has its permit, however old that is.
Run it on the folder of each machine that has a monitor, as the warden's user or root; or on the folder
of "up"; or on the deployment's, before you set the machines up from that. If the cell has run
before, stop the wardens first. The word holds for a day, and for one beginning. No data is deleted.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	asJSON := jsonFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		end, err := deploy.Folder(dir).Begin(args[0])
		if err != nil {
			return err
		}
		until := end.UTC().Format(time.RFC3339)
		out := newPrinter(command.OutOrStdout(), *asJSON)
		err = out.record(map[string]string{"cell": args[0], "until": until}, fmt.Sprintf("%s lets %s begin until %s", dir, args[0], until))
		return errors.Join(err, out.Flush())
	}
	command.Flags().StringVar(&dir, "dir", "", `a machine's folder, the deployment's, or that of "up"`)
	command.MarkFlagRequired("dir")
	root.AddCommand(command)
}

// foundingPatience is what a cluster that has yet to start may add to each of its administrator's commands.
const foundingPatience = 2 * time.Second

// noteFoundings tells a deployment's folder which of its cells have begun, if the configuration is from one
// that does not know yet. Only the administrator's commands can: no warden reaches that folder.
func noteFoundings(ctx context.Context, c *client.Client) {
	path, err := filepath.EvalSymlinks(configPath())
	folder := deploy.Folder(filepath.Dir(path))
	if err != nil || !folder.AwaitsBeginning() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, foundingPatience)
	defer cancel()
	status, err := c.Status(ctx)
	if err != nil {
		return // the next command tries again
	}
	for _, cell := range status.Cells {
		if cell.Leader != "" {
			err = errors.Join(err, folder.NoteFounding(cell.Name))
		}
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "warning: cannot note in %s that the cluster has begun: %v\n", folder, err)
	}
}
