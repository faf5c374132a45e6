package main

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

// completionTime is as long as anyone waits after pressing tab.
const completionTime = time.Second

// completePath offers the names in the cell that begin with what has been typed.
func completePath(cmd *cobra.Command, _ []string, typed string) (paths []string, directive cobra.ShellCompDirective) {
	directive = cobra.ShellCompDirectiveNoFileComp
	ctx, cancel := context.WithTimeout(cmd.Context(), completionTime)
	defer cancel()
	c, err := connect(ctx)
	if err != nil {
		return nil, directive
	}
	defer c.Close()
	dir, prefix := path.Split(typed)
	reply, err := c.Do(ctx, &meta.Request{Op: meta.OpList, Path: dir, Flags: meta.Follow, Name: justBefore(prefix)})
	if err != nil {
		return nil, directive
	}
	for name, attr := range reply.Page.All() {
		if !strings.HasPrefix(name, prefix) || printable(name) != name {
			continue
		}
		if attr.Type == meta.TypeDirectory {
			name += "/"
			directive |= cobra.ShellCompDirectiveNoSpace
		}
		paths = append(paths, dir+name)
	}
	return paths, directive
}

// justBefore returns a name after which a listing reaches prefix at once, however large the directory.
func justBefore(prefix string) string {
	if prefix == "" {
		return ""
	}
	last := len(prefix) - 1
	return prefix[:last] + string([]byte{prefix[last] - 1}) + strings.Repeat("\xff", max(meta.MaxName-len(prefix), 0))
}

// completeExecutor offers the executors, with their variants and roles.
func completeExecutor(cmd *cobra.Command, args []string, _ string) (ids []string, directive cobra.ShellCompDirective) {
	directive = cobra.ShellCompDirectiveNoFileComp
	ctx, cancel := context.WithTimeout(cmd.Context(), completionTime)
	defer cancel()
	c, err := connect(ctx)
	if err != nil {
		return nil, directive
	}
	defer c.Close()
	status, err := c.Status(ctx)
	if err != nil || len(args) > 0 {
		return nil, directive
	}
	wanted, _ := cmd.Flags().GetString("cell")
	for _, cell := range status.Cells {
		for _, n := range cell.Nodes {
			if n.Kind == "executor" && (wanted == "" || wanted == cell.Name) {
				ids = append(ids, cobra.CompletionWithDesc(n.ID, n.Variant+", "+n.Role))
			}
		}
	}
	return ids, directive
}
