package main

import (
	"context"
	"encoding/binary"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"ledgerline/meta"
)

func absent(key string) etcd.Cmp  { return etcd.Compare(etcd.CreateRevision(key), "=", 0) }
func present(key string) etcd.Cmp { return etcd.Compare(etcd.CreateRevision(key), ">", 0) }

func unchanged(at place, e entry) etcd.Cmp {
	return etcd.Compare(etcd.ModRevision(at.key()), "=", e.revision)
}

// read is linearizable, as etcd's reads are by default.
func (c *conn) read(ctx context.Context, at place) (entry, error) {
	found, err := c.client.Get(ctx, at.key())
	if err != nil {
		return entry{}, err
	}
	return decodeEntry(found.Kvs)
}

func (c *conn) stat(ctx context.Context, at place) (*meta.Reply, error) {
	e, err := c.read(ctx, at)
	return &meta.Reply{Attr: e.Attr, Value: e.xattr}, err
}

func (c *conn) list(ctx context.Context, r *meta.Request) (*meta.Reply, error) {
	after, err := c.directories.locate(r.At, r.Path+"/"+r.Name+"\x00")
	if err != nil {
		return nil, err
	}
	found, err := c.client.Get(ctx, after.key(), etcd.WithRange(place{dir: after.dir + 1}.key()), etcd.WithLimit(int64(r.Limit)))
	if err != nil {
		return nil, err
	}
	const entryTag = 2 // of a reply's section, in SPEC.md
	encoded, nameAt := []byte{byte(meta.OK)}, len(place{}.key())
	for _, kv := range found.Kvs {
		inode, record, _ := splitEntry(kv.Value)
		encoded = appendBytes(append(encoded, entryTag), kv.Key[nameAt:])
		encoded = appendBytes(binary.AppendUvarint(encoded, inode), record)
	}
	reply := new(meta.Reply)
	err = reply.Decode(string(encoded))
	reply.More = found.More
	return reply, err
}

func (c *conn) create(ctx context.Context, at place, r *meta.Request) (*meta.Reply, error) {
	e := entry{Attr: meta.Attr{
		Inode: c.numbers.Add(1), Type: meta.TypeFile, Mode: r.Mode, Nlink: 1, Parent: at.dir,
		Size: r.Size, Digest: r.Digest, Ctime: time.Now().UnixNano(),
	}}
	if r.Op == meta.OpMkdir {
		e.Type = meta.TypeDirectory
	}
	result, err := c.client.Txn(ctx).If(absent(at.key())).Then(etcd.OpPut(at.key(), e.encode())).Else(etcd.OpGet(at.key())).Commit()
	if err != nil {
		return nil, err
	}
	if result.Succeeded {
		e = e.stamped(result.Header.Revision)
	} else if e, err = decodeEntry(result.Responses[0].GetResponseRange().Kvs); err == nil {
		err = meta.Exists // perhaps by an attempt that timed out, so the directory is still noted
	}
	if e.Type == meta.TypeDirectory {
		c.directories.inodes.Store(at, e.Inode)
	}
	return &meta.Reply{Attr: e.Attr}, err
}

func (c *conn) remove(ctx context.Context, at place) (*meta.Reply, error) {
	result, err := c.client.Delete(ctx, at.key())
	if err != nil {
		return nil, err
	}
	if result.Deleted == 0 {
		return nil, meta.NotFound
	}
	c.directories.inodes.Delete(at)
	return &meta.Reply{}, nil
}

// rewrite reads an entry and commits the writes that follow from it, unless it
// has changed meanwhile. Then the same transaction reads it for another try.
func (c *conn) rewrite(ctx context.Context, at place, writes func(*entry) []etcd.Op) (*meta.Reply, error) {
	e, err := c.read(ctx, at)
	for err == nil {
		var result *etcd.TxnResponse
		e.Ctime = time.Now().UnixNano()
		result, err = c.client.Txn(ctx).If(unchanged(at, e)).Then(writes(&e)...).Else(etcd.OpGet(at.key())).Commit()
		if err != nil {
			break
		}
		if result.Succeeded {
			return &meta.Reply{Attr: e.stamped(result.Header.Revision).Attr}, nil
		}
		e, err = decodeEntry(result.Responses[0].GetResponseRange().Kvs)
	}
	return nil, err
}

func (c *conn) update(ctx context.Context, at place, change func(*entry)) (*meta.Reply, error) {
	return c.rewrite(ctx, at, func(e *entry) []etcd.Op {
		change(e)
		return []etcd.Op{etcd.OpPut(at.key(), e.encode())}
	})
}

// move renames an entry, or copies it for a link.
func (c *conn) move(ctx context.Context, from place, r *meta.Request) (*meta.Reply, error) {
	to, err := c.directories.locate(r.ToAt, r.ToPath)
	if err != nil {
		return nil, err
	}
	reply, err := c.rewrite(ctx, from, func(e *entry) []etcd.Op {
		e.Parent = to.dir
		if r.Op == meta.OpLink {
			return []etcd.Op{etcd.OpPut(to.key(), e.encode())}
		}
		return []etcd.Op{etcd.OpPut(to.key(), e.encode()), etcd.OpDelete(from.key())}
	})
	if err == nil && reply.Attr.Type == meta.TypeDirectory {
		c.directories.inodes.Store(to, reply.Attr.Inode)
		c.directories.inodes.Delete(from)
	}
	return reply, err
}
