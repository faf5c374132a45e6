package main

import (
	"encoding/binary"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"ledgerline/meta"
)

// Each kind of key begins with a letter of its own.
const (
	entryPrefix  = "e" // directory, name: an entry
	leasePrefix  = "l" // directory, name, NUL, mode, etcd's lease: nothing
	handlePrefix = "h" // handle: nothing
)

// A place is a name in a directory.
type place struct {
	dir  uint64
	name string
}

func (p place) key() string { return entryPrefix + bigEndian(p.dir) + p.name }

// leaseKeys is the start of the keys of the leases on p.
func (p place) leaseKeys() string { return leasePrefix + bigEndian(p.dir) + p.name + "\x00" }

func handleKey(handle uint64) string { return handlePrefix + bigEndian(handle) }

func bigEndian(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

// directories gives the inode of the directory at each place. It stands for a
// cache that is never stale and costs nothing, so etcd never walks a path.
type directories struct{ inodes sync.Map }

// locate finds the place of a path's last name. The path starts at a directory, or at 0 for the root.
func (d *directories) locate(at uint64, path string) (place, error) {
	p := place{dir: max(at, meta.Root)}
	for name := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		if p.name != "" {
			inode, found := d.inodes.Load(p)
			if !found {
				return p, meta.NotFound
			}
			p.dir = inode.(uint64)
		}
		p.name = name
	}
	return p, nil
}

// An entry is the value of a place's key: a whole inode, with the generator's one extended attribute.
type entry struct {
	meta.Attr
	xattr string
	// revision is that of the key's last change.
	revision int64
}

// stamped returns e as a change at some revision left it. Revisions serve as versions.
func (e entry) stamped(revision int64) entry {
	e.revision, e.Version = revision, e.Inode+uint64(revision)
	return e
}

// encode writes the inode and its record just as a reply carries them (SPEC.md),
// so that a listing need not decode them; and then the extended attribute.
func (e entry) encode() string {
	const hasDigest, hasXattrs = 1, 16
	record := []byte{byte(e.Type)}
	for _, field := range []uint64{uint64(e.Mode), uint64(e.UID), uint64(e.GID), e.Nlink, e.Size, e.Parent, 0} {
		record = binary.AppendUvarint(record, field)
	}
	record = append(binary.AppendVarint(record, e.Ctime), 0, 0, hasDigest|hasXattrs)
	record = append(append(record, e.Digest[:]...), byte(e.Xattrs))
	return string(appendBytes(binary.AppendUvarint(nil, e.Inode), record)) + e.xattr
}

func appendBytes(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// splitEntry undoes the outer layer of encode.
func splitEntry(value []byte) (inode uint64, record, xattr []byte) {
	inode, n := binary.Uvarint(value)
	size, m := binary.Uvarint(value[n:])
	return inode, value[n+m:][:size], value[n+m:][size:]
}

// decodeEntry reads what a request for one key found.
func decodeEntry(found []*mvccpb.KeyValue) (entry, error) {
	if len(found) == 0 {
		return entry{}, meta.NotFound
	}
	inode, record, xattr := splitEntry(found[0].Value)
	e := entry{xattr: string(xattr)}
	err := e.Decode(inode, string(record))
	return e.stamped(found[0].ModRevision), err
}
