package main

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/core/locator"
	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "point PATH --size BYTES --digest SHA256 --locator TEXT",
		Short: "Point a file at contents that are stored already",
		Long: `Point a file at contents that are stored already, by setting its size, digest and
locator in one step.

The locator is another file's, or the path of an object beneath the cluster's store. The
contents are checked, and the file gets a copy of its own, which mounts can read.

With --external, or if the cluster names no store, the locator is for a store of your
own. It is recorded as it is given, and no mount can read the file.`,
		GroupID: namespaceGroup,
		Args:    cobra.ExactArgs(1),
	}
	request := meta.Request{Op: meta.OpSetAttr, Set: meta.SetContent}
	override, flags := overrideFlag(cmd), cmd.Flags()
	digest := flags.String("digest", "", "the contents' SHA-256, in hexadecimal")
	flags.Uint64Var(&request.Size, "size", 0, "their size")
	flags.StringVar(&request.Value, "locator", "", "where they are")
	// This gains a record of contents that lie in another system, with no copy; the time saved was not measured. It is off because no
	// mount can read such a file. Turn it on when your own programs fetch contents by their locators
	// (journal/bugs/collect-walked-the-tree.md).
	external := flags.Bool("external", false, "record a locator of a store of your own, which no mount can read")
	openStore := storeFlag(cmd)
	flags.SetAnnotation("locator", mayBeEmpty, []string{"an empty file is nowhere"})
	for _, name := range []string{"size", "digest", "locator"} {
		cmd.MarkFlagRequired(name)
	}
	root.AddCommand(writing(cmd, func(in *invocation) error {
		request := request // the flags' own must keep no guard of an earlier run
		sum, err := hex.DecodeString(*digest)
		if err != nil || len(sum) != len(request.Digest) {
			return fmt.Errorf("%w: --digest is 64 hexadecimal digits", meta.Invalid)
		}
		if in.User().UID == 0 {
			found, err := in.statForLock(in.args[0])
			if err != nil {
				return about(in.args[0], err)
			}
			request.IfInode = found.Inode
		}
		request.Digest, request.Flags = meta.Digest(sum), override()
		isBlank := request.Digest == meta.Digest{} && request.Value == ""
		if _, isBlob := locator.Parse(request.Value); isBlob && *external {
			return fmt.Errorf("%w: that locator has the form of the cluster's own, so the file would count as lost from its store", meta.Invalid)
		}
		if *external || isBlank {
			return in.changeEach(in.args, request)
		}
		store, err := openStore(in.ctx, in.Client)
		if errors.Is(err, blob.ErrNoStore) {
			return in.changeEach(in.args, request)
		}
		if err != nil {
			return err
		}
		return in.eachPath(in.args, func(path string) error {
			return in.changed(path)(pointAtCopy(in, store, path, request))
		})
	}))
}

// pointAtCopy gives a file a blob of its own, since readers and collections honour no other.
func pointAtCopy(in *invocation, store *blob.Store, path string, request meta.Request) (*meta.Attr, error) {
	found, err := in.Do(in.ctx, &meta.Request{Op: meta.OpStat, Path: path, Flags: meta.Follow})
	if err != nil {
		return nil, err
	}
	file := &found.Attr
	content, err := store.PutCopy(in.ctx, file, client.Content{Size: request.Size, Digest: request.Digest, Locator: request.Value})
	if err != nil {
		return nil, fmt.Errorf("%w (a store of your own needs --external)", err)
	}
	request.Path, request.Value = path, content.Locator
	request.IfInode, request.IfVersion = cmp.Or(request.IfInode, file.Inode), file.Version
	request.Flags |= meta.Follow
	return store.Save(in.ctx, content, func() (*meta.Attr, error) {
		reply, err := in.session.Do(in.ctx, &request)
		if err != nil {
			return nil, err
		}
		return &reply.Attr, nil
	})
}
