package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/front/mount"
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
not start unless it can reach that store.

Linux tells only root's mount of sync and syncfs, from 6.18 on. On any other,
those save no file that is still open. With "-o sync" each write is saved.

To mount in the background, or from /etc/fstab, install this program under the name
/sbin/mount.ledgerline too, and run "mount -t ledgerline CLIENT.TOML DIR".`,
		GroupID: namespaceGroup,
		Args:    cobra.ExactArgs(1),
	}
	m := newMounter(cmd)
	cmd.Flags().BoolVar(&m.readOnly, "read-only", false, "refuse every change with EROFS, and store no contents")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := m.applyOptions()
		if err != nil {
			return err
		}
		return m.serve(cmd.Context(), args[0], cmp.Or(m.log, cmd.ErrOrStderr()), func() { fmt.Fprintln(cmd.OutOrStdout(), "ready: mounted on", args[0]) })
	}
	root.AddCommand(cmd)
}

// mounter is what `ledgerline mount` and mount.ledgerline share.
type mounter struct {
	flags   *pflag.FlagSet
	storeAt func() string
	cache   *time.Duration
	// source is what mount(8) was given, or empty.
	source string
	// options has the value of each -o.
	options []string
	// sloppy says to pass over the options that are unknown.
	sloppy                 bool
	readOnly, noExec, sync bool
	// log is nil unless an option names a file.
	log io.Writer
}

func newMounter(cmd *cobra.Command) *mounter {
	m := &mounter{flags: cmd.Flags(), storeAt: storeAddressFlag(cmd)}
	// On a tree of 167 files, --cache 1s cut `cp -a` from 16.4 to 5.5 s, and `find -ls` from 3.1 to 0.09 s. It is off because a read may
	// then miss another client's confirmed write. Turn it on where no other client changes the tree, or where that delay does no harm,
	// and never for SQLite (journal/mount.md).
	m.cache = durationFlag(cmd, "cache", 0, "reuse names and attributes for this long, and so miss other clients' latest changes")
	m.flags.Bool("ignore-syncfs", false, "has no effect")
	m.flags.MarkHidden("ignore-syncfs")
	m.flags.StringArrayVarP(&m.options, "options", "o", nil, "a `LIST` as in /etc/fstab: "+mountOptionNames)
	return m
}

// serve calls ready once the mount can be used, and returns when it has ended.
func (m *mounter) serve(ctx context.Context, dir string, log io.Writer, ready func()) error {
	c, err := connectWith(ctx, client.Options{Patience: mount.Patience})
	if err != nil {
		return advise(err)
	}
	defer c.Close()
	openStore := blob.Open
	if m.readOnly {
		openStore = blob.OpenReadOnly
	}
	store, err := openStore(ctx, c, m.storeAt())
	if err != nil {
		return advise(err)
	}
	options := mount.Options{Cache: max(*m.cache, 0), ReadOnly: m.readOnly, NoExec: m.noExec, Sync: m.sync, Log: slog.New(slog.NewTextHandler(log, nil))}
	options.Source = m.source
	mounted, err := mount.Start(ctx, dir, c, store, options)
	if err != nil {
		return advise(err)
	}
	ready()
	return mounted.Run(ctx)
}
