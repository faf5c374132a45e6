package audit

import (
	"context"
	"errors"
	"fmt"
	"io"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/meta"
)

const (
	headerXattr = "user.ledgerline.segment"
	// partialName is that of the one file in a folder that is being written. It sorts before every number.
	partialName = archive.PartialPrefix + "000000000000000000000000"
)

// folder is a directory of segments, or of their index.
type folder struct {
	bulk  *client.Bulk
	store *blob.Store
	path  string
}

// list returns a page of the entries after a name. A folder that has not been made has none.
func (f folder) list(ctx context.Context, after string, limit uint32) (entries []meta.Entry, more bool, err error) {
	reply, err := f.bulk.Do(ctx, &meta.Request{Op: meta.OpList, Path: f.path, Name: max(after, partialName), Limit: limit})
	if errors.Is(err, meta.NotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	for name, attr := range reply.Page.All() {
		entries = append(entries, meta.Entry{Name: name, Attr: *attr})
	}
	return entries, reply.More, nil
}

func (f folder) each(ctx context.Context, visit func(*meta.Entry) error) error {
	for after := ""; ; {
		entries, more, err := f.list(ctx, after, 0)
		for i := 0; err == nil && i < len(entries); i++ {
			after = entries[i].Name
			err = visit(&entries[i])
		}
		if err != nil || !more {
			return err
		}
	}
}

// read returns contents that have been checked against their voted digest.
func (f folder) read(ctx context.Context, file *meta.Attr) ([]byte, error) {
	if file.Size > 2*segmentBytes {
		return nil, errMalformed
	}
	copied, err := f.store.Fetch(ctx, file)
	if err != nil {
		return nil, err
	}
	defer copied.Close()
	contents := make([]byte, file.Size)
	_, err = copied.ReadAt(contents, 0)
	return contents, err
}

// deposit gives a file its name once it is whole and has been read back, which in the vault locks it. It fails if the name is
// taken, and so two archivers cannot both add the same segment. Unless header is nil, the file has that as an xattr.
func (f folder) deposit(ctx context.Context, name string, contents io.ReaderAt, size int64, header []byte) (*meta.Attr, error) {
	file, err := f.createPartial(ctx)
	if err == nil && header != nil {
		file, err = f.change(ctx, file, meta.Request{Op: meta.OpSetXattr, Name: headerXattr, Value: string(header)})
	}
	if err != nil {
		return nil, err
	}
	content, err := f.store.Put(ctx, file, contents, size)
	if err != nil {
		return nil, err
	}
	file, err = f.store.Save(ctx, content, func() (*meta.Attr, error) {
		return f.change(ctx, file, meta.Request{
			Op: meta.OpSetAttr, Flags: meta.Abandon | meta.Created, Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator,
		})
	})
	if err == nil {
		err = f.store.Check(ctx, file, nil)
	}
	if err != nil {
		return nil, err
	}
	_, err = f.change(ctx, file, meta.Request{
		Op: meta.OpRename, Flags: meta.Whole | meta.NoReplace, ToPath: f.path + "/" + name, Size: content.Size, Digest: content.Digest,
	})
	return file, err
}

// createPartial makes the folder too, and clears away what an archiver that was killed has left.
func (f folder) createPartial(ctx context.Context) (*meta.Attr, error) {
	create := &meta.Request{Op: meta.OpCreate, Flags: meta.Abandon, Path: f.path + "/" + partialName, Mode: 0o400}
	reply, err := f.bulk.Do(ctx, create)
	switch {
	case err == nil:
		return &reply.Attr, nil
	case errors.Is(err, meta.NotFound):
		_, err = makeDirectory(ctx, f.bulk, f.path)
	case errors.Is(err, meta.Exists):
		err = f.remove(ctx, partialName)
	}
	if err == nil {
		reply, err = f.bulk.Do(ctx, create)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return &reply.Attr, nil
}

// change sends a write for the partial file, unless another has touched it.
func (f folder) change(ctx context.Context, file *meta.Attr, write meta.Request) (*meta.Attr, error) {
	write.Path = f.path + "/" + partialName
	write.IfInode, write.IfVersion = file.Inode, file.Version
	reply, err := f.bulk.Do(ctx, &write)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return &reply.Attr, nil
}

func (f folder) remove(ctx context.Context, name string) error {
	_, err := f.bulk.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: f.path + "/" + name})
	return err
}

// isDamage reports whether a failure to read a file is about that file, and not about the cell or the store as a whole.
func (f folder) isDamage(ctx context.Context, failure error) bool {
	return failure != nil && ctx.Err() == nil && !client.IsOutage(failure) && !blob.IsSilence(failure) && f.store.Reachable(ctx) == nil
}
