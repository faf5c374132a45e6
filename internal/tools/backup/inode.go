package backup

import (
	"encoding/binary"
	"slices"
	"strings"

	"ledgerline/meta"
)

// dossier is an inode's own record, and what the other records say of it.
type dossier struct {
	meta.Attr
	exists, open                           bool
	names, entries, subdirectories, xattrs uint64
	// directories holds the directory of each name.
	directories []uint64
}

func fitName(name string) bool {
	return name != "." && name != ".." && !strings.Contains(name, "/")
}

func (t *tree) weigh(d *dossier, kind byte, fact []byte) {
	switch kind {
	case recordFact:
		err := d.Decode(d.Inode, string(fact))
		if d.exists = err == nil && d.Inode != 0 && d.Type >= meta.TypeFile && d.Type <= meta.TypeBlockDevice && d.Mode <= 0o7777; !d.exists {
			t.problem("inode %d is malformed", d.Inode)
		}
	case nameFact:
		d.names++
		if len(d.directories) < meta.MaxLinks {
			d.directories = append(d.directories, binary.BigEndian.Uint64(fact[1:]))
		}
		t.judgeName(d, meta.Type(fact[0]), binary.BigEndian.Uint64(fact[1:]), fact[1+8:])
	case childrenFact:
		readNumbers(fact, &d.entries, &d.subdirectories)
	case xattrsFact:
		d.xattrs, _ = binary.Uvarint(fact)
	case handleFact:
		d.open = true
	case parentsFact:
		t.judgeParents(d, fact)
	}
}

// judgeName holds only directories to their parent. Any other inode's may
// be left from version 1 of the rules, and hold no link any more.
func (t *tree) judgeName(d *dossier, kind meta.Type, directory uint64, name []byte) {
	switch {
	case !d.exists:
		t.problem("%q in directory %d points at inode %d, which does not exist", name, directory, d.Inode)
	case kind != d.Type:
		t.problem("%q in directory %d has type %d, but inode %d has type %d", name, directory, kind, d.Inode, d.Type)
	case kind == meta.TypeDirectory && (d.Parent != directory || d.Text != string(name)):
		t.problem("directory %d is %q in directory %d, but says that it is %q in directory %d", d.Inode, name, directory, d.Text, d.Parent)
	}
}

// judgeParents follows the inode's names. A parent lets those who can search it
// reach the inode, so each must hold a link, but for one left from version 1 of the rules.
func (t *tree) judgeParents(d *dossier, record []byte) {
	if d.Nlink < 2 || d.Type == meta.TypeDirectory || d.Parent == 0 || len(record) == 0 {
		t.problem("inode %d has a parents record, which it should not", d.Inode)
		return
	}
	parents := []uint64{d.Parent}
	for len(record) > 0 {
		parent, n := binary.Uvarint(record)
		if n <= 0 {
			t.problem("inode %d has a malformed parents record", d.Inode)
			return
		}
		parents = append(parents, parent)
		record = record[n:]
	}
	for _, directory := range d.directories {
		if at := slices.Index(parents, directory); at >= 0 {
			parents = slices.Delete(parents, at, at+1)
		}
	}
	if len(parents) > 1 {
		t.problem("inode %d lists parents that hold no link to it: %d", d.Inode, parents)
	}
}

// judge follows an inode's last fact. The dossier is nil before the first inode.
func (t *tree) judge(d *dossier) error {
	if d == nil {
		return nil
	}
	if !d.exists {
		if d.entries+d.xattrs > 0 || d.open {
			t.problem("inode %d does not exist, but has entries, xattrs or handles", d.Inode)
		}
		return nil
	}
	t.Inodes++
	if max(d.Inode, d.Version) > t.counter {
		t.problem("inode %d has version %d, but the counter is only %d", d.Inode, d.Version, t.counter)
	}
	if uint64(d.Xattrs) != d.xattrs {
		t.problem("inode %d has %d xattrs, but says %d", d.Inode, d.xattrs, d.Xattrs)
	}
	if d.names == 0 && d.Inode != meta.Root && (d.Nlink > 0 || !d.open) {
		t.problem("inode %d is an orphan: no entry points at it", d.Inode)
	}
	if d.Type == meta.TypeDirectory {
		return t.judgeDirectory(d)
	}
	if d.Nlink != d.names {
		t.problem("inode %d has %d names, but a link count of %d", d.Inode, d.names, d.Nlink)
	}
	if d.entries > 0 || d.Watched {
		t.problem("inode %d has entries or a feed, but is no directory", d.Inode)
	}
	if d.Type == meta.TypeSymlink && d.Size != uint64(len(d.Text)) {
		t.problem("symlink %d has a target of %d bytes, but a size of %d", d.Inode, len(d.Text), d.Size)
	}
	return nil
}

func (t *tree) judgeDirectory(d *dossier) error {
	if t.Directories++; d.Watched {
		t.watched++
	}
	if d.Size != d.entries {
		t.problem("directory %d has %d entries, but a size of %d", d.Inode, d.entries, d.Size)
	}
	if d.Inode != meta.Root && d.Nlink+d.names+d.entries == 0 {
		return nil // removed while open
	}
	if d.Nlink != 2+d.subdirectories {
		t.problem("directory %d has %d subdirectories, but a link count of %d", d.Inode, d.subdirectories, d.Nlink)
	}
	if d.Inode == meta.Root {
		if t.hasRoot = true; d.names > 0 || d.Parent != meta.Root {
			t.problem("the root is inside a directory")
		}
		return nil
	}
	if d.names > 1 {
		t.problem("directory %d has %d names", d.Inode, d.names)
	}
	return t.ancestry.add(d.Inode, d.Parent)
}
