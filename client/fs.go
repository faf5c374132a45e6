package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"ledgerline/internal/core/access"
	"ledgerline/meta"
)

// Contents fetches a private copy of a file's contents, checked against its
// digest. A *blob.Store does.
type Contents interface {
	Fetch(ctx context.Context, file *meta.Attr) (*os.File, error)
}

// ContentsReader gives a file's contents, and no byte that it has not checked.
type ContentsReader interface {
	io.ReaderAt
	io.Closer
}

// RangedContents can read a part of a file without fetching all of it. A *blob.Store can.
type RangedContents interface {
	Contents
	Read(ctx context.Context, file *meta.Attr) (ContentsReader, error)
}

// FS returns a read-only view of the namespace, which works until ctx ends. It
// caches nothing, and an open file keeps the contents that it had when opened.
// With RangedContents, reads of a large one fail once those have been replaced and collected.
// It is also an fs.StatFS and an fs.ReadLinkFS, and FileInfo.Sys is a *meta.Attr.
func (c *Client) FS(ctx context.Context, contents Contents) fs.FS {
	return &treeView{client: c, ctx: ctx, contents: contents}
}

type treeView struct {
	client   *Client
	ctx      context.Context
	contents Contents
}

// viewError also matches the error of io/fs that means the same as its code.
func viewError(op, name string, err error) error {
	switch {
	case errors.Is(err, meta.NotFound):
		err = fmt.Errorf("%w: %w", err, fs.ErrNotExist)
	case errors.Is(err, meta.AccessDenied):
		err = fmt.Errorf("%w: %w", err, fs.ErrPermission)
	case errors.Is(err, meta.Invalid):
		err = fmt.Errorf("%w: %w", err, fs.ErrInvalid)
	}
	return &fs.PathError{Op: op, Path: name, Err: err}
}

func (v *treeView) ask(op meta.Op, name string, flags meta.Flags) (*meta.Reply, error) {
	// A name in the archive may be any bytes, and whatever ReadDir lists must open.
	if !fs.ValidPath(strings.ToValidUTF8(name, "?")) {
		return nil, meta.Invalid
	}
	return v.client.Do(v.ctx, &meta.Request{Op: op, Path: name, Flags: flags})
}

func (v *treeView) Stat(name string) (fs.FileInfo, error)  { return v.stat(name, meta.Follow) }
func (v *treeView) Lstat(name string) (fs.FileInfo, error) { return v.stat(name, 0) }

func (v *treeView) stat(name string, flags meta.Flags) (fs.FileInfo, error) {
	reply, err := v.ask(meta.OpStat, name, flags)
	if err != nil {
		return nil, viewError("stat", name, err)
	}
	return &viewInfo{path.Base(name), reply.Attr}, nil
}

func (v *treeView) ReadLink(name string) (string, error) {
	reply, err := v.ask(meta.OpReadlink, name, 0)
	if err != nil {
		return "", viewError("readlink", name, err)
	}
	return reply.Value, nil
}

// Open tries again if the file changes under it, since the contents that it
// left may have been collected. It does so only for as long as the client's patience.
func (v *treeView) Open(name string) (fs.File, error) {
	var tried uint64
	var failure error
	for deadline := now() + v.client.patience; ; {
		reply, err := v.ask(meta.OpStat, name, meta.Follow)
		if errors.Is(err, meta.AccessDenied) {
			v.client.RecordDenial(v.ctx, name)
		}
		if err != nil {
			return nil, viewError("open", name, err)
		}
		if failure != nil && reply.Attr.Version == tried {
			return nil, viewError("open", name, failure)
		}
		file, err := v.open(name, &viewInfo{path.Base(name), reply.Attr})
		if err == nil {
			return file, nil
		}
		if errors.Is(err, meta.AccessDenied) || now() > deadline {
			return nil, viewError("open", name, err)
		}
		tried, failure = reply.Attr.Version, err
	}
}

// checkReadable has the cell check that the caller may read the file that name led to.
func (v *treeView) checkReadable(name string, attr *meta.Attr) error {
	// Of the reads, only this one makes that check. The hint is ignored if a symlink led elsewhere.
	_, err := v.client.Do(v.ctx, &meta.Request{Op: meta.OpGetXattr, At: attr.Inode, HintAt: attr.Parent, HintName: path.Base(name), Name: "-"})
	switch {
	case errors.Is(err, meta.NoAttribute):
		return nil
	case !errors.Is(err, meta.AccessDenied) && !errors.Is(err, meta.NotFound):
		return err
	case access.May(v.client.User(), attr, access.Read):
		return nil // it has left its name since, and could be read while it had that
	}
	return meta.AccessDenied
}

func (v *treeView) open(name string, info *viewInfo) (fs.File, error) {
	err := v.checkReadable(name, &info.attr)
	if errors.Is(err, meta.AccessDenied) {
		v.client.RecordDenial(v.ctx, name)
	}
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return &viewDir{view: v, info: info}, nil
	}
	reader, err := v.read(&info.attr, info.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New(err.Error()) // the file exists, although its contents are lost
	} else if err != nil {
		return nil, err
	}
	return &viewFile{io.NewSectionReader(reader, 0, info.Size()), reader, info}, nil
}

func (v *treeView) read(file *meta.Attr, name string) (ContentsReader, error) {
	file, err := v.client.OpenToRead(v.ctx, file, name)
	if err != nil {
		return nil, err
	}
	if ranged, is := v.contents.(RangedContents); is {
		return ranged.Read(v.ctx, file)
	}
	return v.contents.Fetch(v.ctx, file)
}

type viewFile struct {
	*io.SectionReader
	io.Closer
	info *viewInfo
}

func (f *viewFile) Stat() (fs.FileInfo, error) { return f.info, nil }

type viewDir struct {
	view *treeView
	info *viewInfo
	// after is the last name returned.
	after string
}

func (d *viewDir) Stat() (fs.FileInfo, error) { return d.info, nil }
func (d *viewDir) Close() error               { return nil }

func (d *viewDir) Read([]byte) (int, error) {
	return 0, viewError("read", d.info.name, meta.IsDirectory)
}

func (d *viewDir) ReadDir(n int) (entries []fs.DirEntry, err error) {
	list := meta.Request{Op: meta.OpList, At: d.info.attr.Inode, Limit: uint32(min(max(n, 0), meta.MaxList))}
	for {
		list.Name = d.after
		reply, err := d.view.client.Do(d.view.ctx, &list)
		if err != nil {
			return entries, viewError("readdir", d.info.name, err)
		}
		for name, attr := range reply.Page.All() {
			entries, d.after = append(entries, fs.FileInfoToDirEntry(&viewInfo{name, *attr})), name
		}
		if n > 0 && len(entries) == 0 {
			return nil, io.EOF
		}
		if n > 0 || !reply.More {
			return entries, nil
		}
	}
}

type viewInfo struct {
	name string
	attr meta.Attr
}

var (
	viewTypes = map[meta.Type]fs.FileMode{
		meta.TypeDirectory: fs.ModeDir, meta.TypeSymlink: fs.ModeSymlink, meta.TypeFIFO: fs.ModeNamedPipe,
		meta.TypeSocket: fs.ModeSocket, meta.TypeCharDevice: fs.ModeDevice | fs.ModeCharDevice, meta.TypeBlockDevice: fs.ModeDevice,
	}
	viewBits = map[uint32]fs.FileMode{0o4000: fs.ModeSetuid, 0o2000: fs.ModeSetgid, 0o1000: fs.ModeSticky}
)

func (i *viewInfo) Name() string       { return i.name }
func (i *viewInfo) Size() int64        { return int64(i.attr.Size) }
func (i *viewInfo) ModTime() time.Time { return time.Unix(0, i.attr.Mtime) }
func (i *viewInfo) IsDir() bool        { return i.attr.Type == meta.TypeDirectory }
func (i *viewInfo) Sys() any           { return &i.attr }

func (i *viewInfo) Mode() fs.FileMode {
	mode := viewTypes[i.attr.Type] | fs.FileMode(i.attr.Mode).Perm()
	for bit, special := range viewBits {
		if i.attr.Mode&bit != 0 {
			mode |= special
		}
	}
	return mode
}
