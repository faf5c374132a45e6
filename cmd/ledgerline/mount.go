package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/tools/mount"
)

const storeVariable = "LEDGERLINE_STORE"

func init() {
	cmd := &cobra.Command{
		Use:   "mount DIR",
		Short: "Mount the namespace on a directory",
		Long: `Mount the namespace on a directory, in the foreground, until SIGINT, SIGTERM or umount.

When root mounts with an administrator's certificate, every user of the machine
acts as themselves. Otherwise the mount is its owner's alone, who acts as the
certificate's user. Other machines see a file's new contents once it is closed or
synced, and must use the same --store.`,
		GroupID: namespaceGroup,
		Args:    cobra.ExactArgs(1),
	}
	openStore := storeFlag(cmd)
	cache := cmd.Flags().Duration("cache", 0, "reuse names and attributes for this long, and so miss other clients' latest changes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, dir := cmd.Context(), args[0]
		config, store, err := openStore(ctx)
		if err != nil {
			return err
		}
		c, err := client.Dial(ctx, config, client.Options{Gateway: rand.Int(), Patience: mount.Patience})
		if err != nil {
			return advise(err)
		}
		defer c.Close()
		m, err := mount.Start(ctx, dir, c, store, mount.Options{Cache: max(*cache, 0), Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))})
		if err != nil {
			return advise(err)
		}
		fmt.Fprintln(cmd.OutOrStdout(), "ready: mounted on", dir)
		return m.Run(ctx)
	}
	root.AddCommand(cmd)
}

// storeFlag adds --store, and returns the way to open the store that it names.
func storeFlag(cmd *cobra.Command) func(context.Context) (*client.Config, *blob.Store, error) {
	where := cmd.Flags().String("store", "", "the `FOLDER` or https://HOST/BUCKET[/PREFIX] that holds the contents (default $"+storeVariable+", or contents beside client.toml)")
	return func(ctx context.Context) (*client.Config, *blob.Store, error) {
		config, path, err := loadConfig()
		if err != nil {
			return nil, nil, err
		}
		store, err := blob.Open(ctx, cmp.Or(*where, os.Getenv(storeVariable), filepath.Join(filepath.Dir(path), "contents")), config)
		return config, store, err
	}
}
