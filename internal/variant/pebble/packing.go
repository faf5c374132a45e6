package pebble

import (
	"github.com/cockroachdb/pebble/v2/sstable"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// Blocks are not compressed, so that a mapped one can be searched where it lies.
// Instead each value is packed by itself: fields that have their usual content are
// left out. Any value at all comes back as it was, well formed or not.

// A fieldGroup is consecutive fields of an inode record, each taken as a varint.
type fieldGroup struct {
	fields int
	usual  string // empty if it has no usual content
}

// inodeGroups describe the start of an inode record. A packed one begins with a byte
// that has a bit for each group with a usual content, set if that is left out.
var inodeGroups = [...]fieldGroup{
	{2, "\x01\xa4\x03"}, // a file of mode 0644
	{2, "\x00\x00"},     // uid and gid
	{1, "\x01"},         // nlink
	{2, ""},             // size and parent
	{1, "\x00"},         // version
	{1, ""},             // ctime
	{3, "\x00\x00\x01"}, // mtime, atime, and no extra but a digest
}

// cutFields splits b after so many varints, or at its end.
func cutFields(b []byte, fields int) (head, rest []byte) {
	for i, c := range b {
		if fields -= int(^c >> 7); fields == 0 {
			return b[:i+1], b[i+1:]
		}
	}
	return b, nil
}

func appendPacked(dst []byte, table byte, value []byte) []byte {
	switch table {
	case tableInode:
		return appendPackedInode(dst, value)
	case tableEntry:
		// A file's entry loses its type. Any other is led by 0, which is no inode.
		if inode, rest := cutFields(value, 1); len(rest) == 1 && meta.Type(rest[0]) == meta.TypeFile && inode[0] != 0 {
			return append(dst, inode...)
		}
		dst = append(dst, 0)
	}
	return append(dst, value...)
}

func appendUnpacked(dst []byte, table byte, packed []byte) []byte {
	switch {
	case table != tableInode && table != tableEntry:
		return append(dst, packed...)
	case len(packed) == 0:
		throw(errShortRecord)
	case table == tableInode:
		return appendUnpackedInode(dst, packed[0], packed[1:])
	case packed[0] == 0:
		return append(dst, packed[1:]...)
	}
	return append(append(dst, packed...), byte(meta.TypeFile))
}

func appendPackedInode(dst, rest []byte) []byte {
	omitted := len(dst)
	dst = append(dst, 0)
	for i, g := range &inodeGroups {
		var head []byte
		if head, rest = cutFields(rest, g.fields); string(head) == g.usual {
			dst[omitted] |= 1 << i
		} else {
			dst = append(dst, head...)
		}
	}
	return append(dst, rest...)
}

func appendUnpackedInode(dst []byte, omitted byte, rest []byte) []byte {
	for i := 0; omitted != 0; i, omitted = i+1, omitted>>1 {
		if g := &inodeGroups[i]; omitted&1 != 0 {
			dst = append(dst, g.usual...)
		} else {
			var head []byte
			head, rest = cutFields(rest, g.fields)
			dst = append(dst, head...)
		}
	}
	return append(dst, rest...)
}

// packingWriter adds changes to a table file.
type packingWriter struct {
	file      *sstable.Writer
	packed    []byte
	sizeBytes int // of the keys and packed values so far
}

func (w *packingWriter) add(c record.Change) error {
	if w.sizeBytes += len(c.Key); c.Deleted {
		return w.file.Delete(c.Key)
	}
	w.packed = appendPacked(w.packed[:0], c.Key[0], c.Value)
	w.sizeBytes += len(w.packed)
	return w.file.Set(c.Key, w.packed)
}

func (w *packingWriter) addAll(changes record.Batch) error {
	for c := range changes.All() {
		if err := w.add(c); err != nil {
			return err
		}
	}
	return nil
}
