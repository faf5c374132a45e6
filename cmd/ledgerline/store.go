package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/front/mount"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

const (
	storeVariable = blob.AddressVariable
	// localStoreName is the store that `up` makes in its folder.
	localStoreName = "contents"
	// localStoreMode keeps other Unix users out, since whoever can read the store
	// can read every file, whatever its mode. Sharing it is an administrator's choice.
	localStoreMode fs.FileMode = 0o700
	// censusRate is the most that is read from a cell's stores each second.
	censusRate = 16 << 20
)

func init() {
	store := family(&cobra.Command{Use: "store", Short: "Show or set where the cluster keeps files' contents, and the marks of backups there", GroupID: operatorGroup})
	show := &cobra.Command{Use: "show", Short: "Print the address of the cluster's store", Args: cobra.NoArgs}
	store.AddCommand(reading(show, showStore), setStoreCommand(), listMarksCommand(), releaseMarksCommand())
	root.AddCommand(store)
}

func showStore(in *invocation) error {
	where, err := blob.Where(in.ctx, in.Client)
	if err != nil {
		return err
	}
	return in.out.record(map[string]string{"store": where}, where)
}

func setStoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set FOLDER|https://HOST/BUCKET[/PREFIX]",
		Short: "Name the store that every mount of the cluster must use",
		Long: `Name the store that every mount of the cluster must use, as an administrator.

The folder or bucket must exist, and hold all the contents that "ledgerline collect" would
keep: nothing is copied, and all of it is read. To move a store, end the mounts, copy it, and run this.

Only a bucket's policy can keep users from destroying contents. Give --user-profile to have
it tried with a user's keys. A deployment's bucket needs that or --trust-policy. See docs/operating/STORE.md.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs),
	}
	// This gains the use of a store that has lost blobs, and spares reading them all; the time saved was not measured. It is off because
	// it would also accept a copy that is half done. Turn it on when the missing contents cannot be had
	// (journal/bugs/M11-a-half-copied-store.md).
	incomplete := cmd.Flags().Bool("incomplete", false, "accept a store that lacks some files' contents; reading those gives EIO")
	// This gains the move of a folder into a bucket. It is off because the bucket's own keys then suffice to read the files
	// that were moved. Turn it on when all who may list the bucket may read them (journal/bugs/Y20-plain-blobs-in-a-bucket.md).
	unencrypted := cmd.Flags().Bool("unencrypted", false, "accept a bucket that holds a folder's contents, which are not encrypted")
	userProfile := cmd.Flags().String("user-profile", "", "the `NAME` of an AWS profile with a user's keys; refuse a bucket in which they can destroy contents")
	// This gains the use of a server that cannot let users write without letting them replace. It is off because any user with keys may then
	// hide contents, retained ones too, until their versions are brought back. Turn it on when all who get keys are trusted (journal/bugs/J50-nothing-checked-a-buckets-policy.md).
	trustPolicy := cmd.Flags().Bool("trust-policy", false, "try no user's keys now, and accept keys that can replace or remove objects if the bucket keeps the versions")
	cmd.MarkFlagsMutuallyExclusive("user-profile", "trust-policy")
	return reading(cmd, func(in *invocation) error {
		options := assignOptions(in.Client, cmd.ErrOrStderr())
		options.AcceptPlain = *unencrypted
		options.UserProfile = *userProfile
		options.TrustPolicy = *trustPolicy
		if *incomplete {
			options.Requirement = blob.RequireNothing
		}
		err := blob.AssignWith(in.ctx, in.Client, in.args[0], options)
		if err != nil {
			return err
		}
		return showStore(in)
	})
}

// assignOptions have a store checked against a copy of each cell, as fsck makes it.
func assignOptions(c *client.Client, warnings io.Writer) blob.AssignOptions {
	o := &backupOptions{rate: censusRate}
	job := backup.Job{Scratch: spill.Scratch{Dir: os.TempDir()}, BytesPerSecond: censusRate, Progress: func(backup.Progress) {}}
	return blob.AssignOptions{
		Warn: func(text string) { fmt.Fprintln(warnings, "warning:", printable(text)) },
		Census: func(ctx context.Context, visit func(*meta.Attr)) error {
			return o.withCells(&invocation{Client: c, ctx: ctx}, func(cells []backup.Live) (err error) {
				for index := 0; err == nil && index < len(cells); index++ {
					err = job.Census(ctx, cells[index], func(file *meta.Attr) {
						file.Inode = meta.InCell(index, file.Inode)
						visit(file)
					})
				}
				return err
			})
		},
	}
}

// storeFlag adds --store, and returns the way to open the cluster's store.
func storeFlag(cmd *cobra.Command) func(context.Context, *client.Client) (*blob.Store, error) {
	address := storeAddressFlag(cmd)
	return func(ctx context.Context, c *client.Client) (*blob.Store, error) { return blob.Open(ctx, c, address()) }
}

// storeAddressFlag adds --store, and returns the way to its value, which is empty for the address that the cluster names.
func storeAddressFlag(cmd *cobra.Command) func() string {
	where := cmd.Flags().String("store", "", "the `ADDRESS` of the cluster's store, if this machine reaches it at another than \"ledgerline store show\" prints (default $"+storeVariable+")")
	return func() string { return cmp.Or(*where, os.Getenv(storeVariable)) }
}

// provideStore gives the cluster in a folder of `up` a store there, unless it names one.
func provideStore(ctx context.Context, dir string) error {
	config, err := client.LoadConfig(filepath.Join(dir, deploy.ClientConfigName))
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, config, client.Options{Patience: mount.Patience})
	if err != nil {
		return err
	}
	defer c.Close()
	err = blob.Resume(ctx, c)
	if !errors.Is(err, blob.ErrNoStore) {
		return advise(err)
	}
	where := filepath.Join(dir, localStoreName)
	err = errors.Join(blob.MakeFolder(where, localStoreMode), syncFolder(dir))
	if err == nil {
		err = blob.AssignWith(ctx, c, where, assignOptions(c, os.Stderr))
	}
	if err != nil {
		return advise(fmt.Errorf("%w: %w", blob.ErrNoStore, err))
	}
	return nil
}
