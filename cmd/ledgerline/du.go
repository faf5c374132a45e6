package main

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgerline/client/archive"
)

func init() {
	cmd := &cobra.Command{
		Use:   "du [PATH...]",
		Short: "Add up the regular files of trees, and their sizes",
		Long: `Add up the regular files of trees, and their sizes. Each line has the bytes, the files and the path.
A file with several names counts once in each tree.`,
		GroupID: namespaceGroup,
	}
	depth := cmd.Flags().Uint16P("max-depth", "d", 0, "also show the directories down to so many `LEVELS` beneath")
	countLinks := cmd.Flags().BoolP("count-links", "l", false, "count a file once for each of its names")
	human := cmd.Flags().BoolP("human-readable", "h", false, "print sizes as in 1.5 GiB")
	cmd.Flags().BoolP("summarize", "s", false, "show only the total, as is the default")
	cmd.Flags().Bool("help", false, "help for du") // cobra's own would take -h
	cmd.MarkFlagsMutuallyExclusive("summarize", "max-depth")
	progressFlag(cmd)
	root.AddCommand(reading(cmd, func(in *invocation) error {
		r := newReport(in, cmd, "counted")
		show := func(u archive.Usage) error {
			return r.record(u, fmt.Sprintf("%s\t%d\t%s", sizeText(u.Bytes, *human), u.Files, in.out.name(u.Path)))
		}
		measure := archive.Measure{Depth: int(*depth), CountLinks: *countLinks}
		return r.eachTree(in.args, func(path string) error { return archive.DiskUsage(in.ctx, in.Client, path, measure, r, show) })
	}))
}

func sizeText(bytes uint64, human bool) string {
	if human {
		return humanize.IBytes(bytes)
	}
	return fmt.Sprint(bytes)
}
