package walk

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"io"
	"os"

	"ledgerline/meta"
)

const (
	// trailBytes is how much of a trail is kept in memory.
	trailBytes = 1 << 20
	// markBytes is the length of a mark, and listedBytes what that of a listed directory adds before its name.
	markBytes   = 1 + 2 + 8 + 8
	listedBytes = 8 + 2
)

// The kinds of mark.
const (
	onlyName = iota
	oneOfLinks
	listedDirectory
	// passedDirectory only leads to the marks that follow it.
	passedDirectory
)

// trail remembers what a walk has met, in its order. Most of a long one lies in a temporary file that has no name.
type trail struct {
	seed maphash.Seed
	file *os.File
	// stored is the length of the part in the file, and recent is the rest.
	stored int64
	recent []byte
	// isInMemory says that the file could not be made or written, which is no reason to fail.
	isInMemory bool
}

// mark is an entry as a trail has it.
type mark struct {
	kind        byte
	inode, path uint64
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
func (t *trail) add(e *Entry, level int) {
	kind := byte(onlyName)
	switch {
	case e.Return == OnTheWay:
		kind = passedDirectory
	case e.IsDir() && !e.Skip:
		kind = listedDirectory
	case !e.IsDir() && e.Attr.Nlink > 1:
		kind = oneOfLinks
	}
	path := e.pathHash
	if e.LeavesPathFree && !e.IsDir() {
		path = 0
	}
	b := binary.LittleEndian.AppendUint16(append(t.recent, kind), uint16(level))
	b = binary.LittleEndian.AppendUint64(b, e.Attr.Inode)
	b = binary.LittleEndian.AppendUint64(b, path)
	if kind >= listedDirectory {
		b = binary.LittleEndian.AppendUint64(b, e.Attr.Version)
		b = binary.LittleEndian.AppendUint16(b, uint16(len(e.Name)))
		b = append(b, e.Name...)
	}
	t.recent = b
	if len(t.recent) >= trailBytes && !t.isInMemory {
		t.isInMemory = t.store() != nil
	}
}

func (t *trail) store() (err error) {
	if t.file == nil {
		t.file, err = os.CreateTemp("", "ledgerline-walk-")
		if err != nil {
			return err
		}
		_ = os.Remove(t.file.Name()) // it serves as well with a name
	}
	_, err = t.file.Write(t.recent)
	if err == nil {
		t.stored += int64(len(t.recent))
		t.recent = t.recent[:0]
	}
	return err
}

func (t *trail) close() {
	if t.file != nil {
		t.file.Close()
	}
}

// each goes through the marks of a walk from top.
func (t *trail) each(top *Entry, do func(mark)) error {
	var all io.Reader = bytes.NewReader(t.recent)
	if t.file != nil {
		all = bufio.NewReader(io.MultiReader(io.NewSectionReader(t.file, 0, t.stored), all))
	}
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
	for {
		b := next(markBytes)
		if err == io.EOF {
			return nil
		}
		level := int(binary.LittleEndian.Uint16(b[1:]))
		m := mark{kind: b[0], inode: binary.LittleEndian.Uint64(b[3:]), path: binary.LittleEndian.Uint64(b[11:]), in: way[level]}
		if m.kind >= listedDirectory {
			b = next(listedBytes)
			m.dir = &Entry{Parent: m.in, Depth: top.Depth + level, pathHash: m.path}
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
