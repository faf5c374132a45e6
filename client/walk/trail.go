package walk

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"io"

	"ledgerline/meta"
)

const (
	// markBytes is the length of a mark, and listedBytes what that of a listed directory adds before its name.
	markBytes   = 1 + 2 + 8 + 8 + 1
	listedBytes = 8 + 2
)

// The kinds of mark.
const (
	onlyName = iota
	oneOfLinks
	// draft is an onlyName that is likely to be renamed (drafts.go).
	draft
	listedDirectory
	// passedDirectory only leads to the marks that follow it.
	passedDirectory
)

// trail remembers what a walk has met, in its order.
type trail struct {
	spool
	seed maphash.Seed
}

// mark is an entry as a trail has it.
type mark struct {
	kind        byte
	inode, path uint64
	// takesPath is false if the entry left its path free, or was only passed.
	takesPath bool
	// in is nil for the top. dir is nil unless the entry is a directory that was listed, and has only its name, number and version.
	in, dir *Entry
}

// hashOf stands for the path of a name in a directory.
func (t *trail) hashOf(dir *Entry, name string) uint64 {
	type place struct {
		dir  uint64
		name string
	}
	return maphash.Comparable(t.seed, place{dir.pathHash, name})
}

// add takes an entry that lies so many levels beneath the top.
func (t *trail) add(e *Entry, level int, isDraft bool) {
	kind := byte(onlyName)
	switch {
	case e.Return == OnTheWay:
		kind = passedDirectory
	case e.IsDir() && !e.Skip:
		kind = listedDirectory
	case !e.IsDir() && e.Attr.Nlink > 1:
		kind = oneOfLinks
	case isDraft:
		kind = draft
	}
	var taken byte
	if !e.LeavesPathFree && kind != passedDirectory {
		taken = 1
	}
	b := binary.LittleEndian.AppendUint16(append(t.recent, kind), uint16(level))
	b = binary.LittleEndian.AppendUint64(b, e.Attr.Inode)
	b = binary.LittleEndian.AppendUint64(b, e.pathHash)
	b = append(b, taken)
	if kind >= listedDirectory {
		b = binary.LittleEndian.AppendUint64(b, e.Attr.Version)
		b = binary.LittleEndian.AppendUint16(b, uint16(len(e.Name)))
		b = append(b, e.Name...)
	}
	t.recent = b
	t.spill()
}

// each goes through the marks of a walk from top.
func (t *trail) each(top *Entry, do func(mark)) error {
	all := t.from(0)
	var err error
	var buffer []byte
	next := func(length int) []byte {
		buffer = append(buffer[:0], make([]byte, length)...)
		if err == nil {
			_, err = io.ReadFull(all, buffer)
		}
		return buffer
	}
	way := []*Entry{nil}
	for ordinal := 0; ; ordinal++ {
		b := next(markBytes)
		if err == io.EOF {
			return nil
		}
		level := int(binary.LittleEndian.Uint16(b[1:]))
		m := mark{kind: b[0], inode: binary.LittleEndian.Uint64(b[3:]), path: binary.LittleEndian.Uint64(b[11:]), in: way[level]}
		m.takesPath = b[19] != 0
		if m.kind >= listedDirectory {
			b = next(listedBytes)
			m.dir = &Entry{Parent: m.in, Depth: top.Depth + level, pathHash: m.path, ordinal: ordinal}
			m.dir.Attr = meta.Attr{Type: meta.TypeDirectory, Inode: m.inode, Version: binary.LittleEndian.Uint64(b)}
			m.dir.Name = string(next(int(binary.LittleEndian.Uint16(b[8:]))))
			way = append(way[:level+1], m.dir)
		}
		if err != nil {
			return fmt.Errorf("the walk's temporary file: %w", err)
		}
		do(m)
	}
}
