package main

import (
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/tools/mount"
)

func init() {
	cmd := &cobra.Command{
		Use:   "mount DIR",
		Short: "Mount the namespace on a directory",
		Long: `Mount the namespace on a directory, in the foreground, until SIGINT, SIGTERM or umount.

When root mounts with an administrator's certificate, every user of the machine
acts as themselves. Otherwise the mount is its owner's alone, who acts as the
certificate's user. Other machines see a file's new contents once it is closed or
synced. Contents are kept in the store that the cluster names, and the mount does
not start unless it can reach that store.`,
		GroupID: namespaceGroup,
		Args:    cobra.ExactArgs(1),
	}
	openStore := storeFlag(cmd)
	// On a tree of 167 files, --cache 1s cut `cp -a` from 16.4 to 5.5 s, and `find -ls` from 3.1 to 0.09 s. It is off because a read may
	// then miss another client's confirmed write. Turn it on where no other client changes the tree, or where that delay does no harm,
	// and never for SQLite (journal/mount.md).
	cache := durationFlag(cmd, "cache", 0, "reuse names and attributes for this long, and so miss other clients' latest changes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, dir := cmd.Context(), args[0]
		config, _, err := loadConfig()
		if err != nil {
			return err
		}
		c, err := client.Dial(ctx, config, client.Options{Gateway: rand.Int(), Patience: mount.Patience})
		if err != nil {
			return advise(err)
		}
		defer c.Close()
		store, err := openStore(ctx, c)
		if err != nil {
			return advise(err)
		}
		m, err := mount.Start(ctx, dir, c, store, mount.Options{Cache: max(*cache, 0), Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))})
		if err != nil {
			return advise(err)
		}
		fmt.Fprintln(cmd.OutOrStdout(), "ready: mounted on", dir)
		return m.Run(ctx)
	}
	root.AddCommand(cmd)
}
