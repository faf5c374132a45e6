package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"ledgerline/internal/cluster"
	"ledgerline/internal/deploy"
)

func init() {
	var dir string
	command := &cobra.Command{
		Use:   "deploy CLUSTER.toml --dir DIR",
		Short: "Place a cluster's nodes, and write each machine's folder",
		Long: `Check a cluster file, place the nodes, and write DIR/machines/NAME for each machine
and DIR/client.toml for an administrator. Copy each machine its folder, and run
"ledgerline warden" there. DIR holds the cluster's authority: keep it safe.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			plan, err := cluster.ReadPlan(args[0])
			if err != nil {
				return err
			}
			layout, err := plan.Place()
			if err != nil {
				return err
			}
			printLayout(command.OutOrStdout(), layout)
			for _, warning := range layout.Warnings() {
				fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
			}
			return deploy.Folder(dir).Write(layout)
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the deployment's folder")
	command.MarkFlagRequired("dir")
	root.AddCommand(command)
}

func printLayout(to io.Writer, layout *cluster.Layout) {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "MACHINE\tSITE\tCELL\tNODES")
	for _, m := range layout.Machines {
		for _, c := range layout.Cells {
			var nodes []string
			for _, n := range c.Nodes {
				if n.Machine == m.Name {
					nodes = append(nodes, strings.TrimSuffix(n.ID+":"+n.Variant, ":"))
				}
			}
			if len(nodes) > 0 {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", m.Name, m.Site, c.Name, strings.Join(nodes, " "))
			}
		}
	}
}
