package backup

import (
	"context"
	"errors"

	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// The tables that a backup of the first specification holds (docs/developing/BACKUPS.md).
const (
	oldEventTable = 'c'
	oldEntryTable = 'd'
	oldInodeTable = 'i'
	oldXattrTable = 'x'

	// oldParentsXattr names a record that listed a file's links, and was no xattr. Backlinks take its place.
	oldParentsXattr = "\x00"
)

// An inode's old records are sorted in this order, so that its node is complete before its first name.
const (
	oldInode = iota
	oldXattr
	oldName
)

// converter turns one cell of the first specification into a state of the second, as spec/SPEC.md §16 says.
//
// It mends nothing. Every count in a new node is taken from the old inode, for the
// check of the result to judge, and damage that the result could not show is reported here.
type converter struct {
	report *Report
	// byInode holds the old records, and result the new ones.
	byInode, result *spill.Sorter
	// base is 0 unless the old globals were sound.
	base uint64
	// files and bytes are the figures of account 1.
	files, bytes int64
}

// pendingInode is an inode whose old records are being read.
type pendingInode struct {
	number uint64
	// old is zero unless the inode has a sound record.
	old           meta.Attr
	node          node
	xattrs, names uint64
}

func (j Job) newConverter(report *Report) *converter {
	return &converter{report: report, byInode: j.Scratch.Sorter(), result: j.Scratch.Sorter()}
}

func (c *converter) close() {
	c.byInode.Close()
	c.result.Close()
}

// before returns the destination of the old records, which passes the new ones on.
func (c *converter) before(ctx context.Context, to destination) destination {
	c.report.Converted = true
	return destination{report: c.report, put: c.add, end: func() error {
		err := c.each(ctx, to.put)
		c.close()
		if err != nil {
			return err
		}
		return to.end()
	}}
}

// add takes an old record.
func (c *converter) add(key, value []byte) error {
	number := keyNumber(key)
	name := string(key[min(len(key), numberedKeyBytes):])
	switch table := key[0]; {
	case table == oldEventTable && len(key) == numberedKeyBytes, table == oldXattrTable && name == oldParentsXattr:
		return nil
	case table == globalsTable && len(key) == 1:
		c.readGlobals(&decoder{left: value})
		return nil
	case table == oldInodeTable && len(key) == numberedKeyBytes:
		return c.byInode.Put(numberedKey(0, number).byte(oldInode), value)
	case table == oldXattrTable && name != "" && len(name) <= meta.MaxName:
		return c.byInode.Put(numberedKey(0, number).byte(oldXattr).rest(name), value)
	case table == oldEntryTable && name != "":
		entry := &decoder{left: value}
		inode := entry.uint()
		kind := entry.byte()
		if entry.done() {
			return c.byInode.Put(numberedKey(0, inode).byte(oldName).be64(number).rest(name), []byte{kind})
		}
	}
	c.report.problem("the record %.300q is malformed, or does not belong", key)
	return nil
}

func (c *converter) readGlobals(value *decoder) {
	counter := value.uint()
	skipNumbers(value, 3)
	nextEvent := value.uint()
	if value.done() {
		c.base = max(counter, nextEvent) + 1
	}
}

// each follows the last old record, and visits the new ones in order.
func (c *converter) each(ctx context.Context, visit func(key, value []byte) error) error {
	var current *pendingInode
	err := c.byInode.Each(func(old record.Change) error {
		number := keyNumber(old.Key)
		if current == nil || current.number != number {
			c.conclude(current)
			current = &pendingInode{number: number}
		}
		c.take(current, &decoder{left: old.Key[numberedKeyBytes:]}, old.Value)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	c.conclude(current)
	c.byInode.Close()
	c.put(numberedKey(accountTable, meta.Root), encoder{}.int(c.files).int(c.bytes).uint(0, 0))
	c.put(encoder{globalsTable}, encoder{}.uint(c.base, meta.LongestTermSeconds, 0, 0, 0, 0, 0))
	return c.result.Each(func(converted record.Change) error {
		return errors.Join(visit(converted.Key, converted.Value), ctx.Err())
	})
}

// put leaves a failure to the sorter, which keeps it for Each.
func (c *converter) put(key, value encoder) { _ = c.result.Put(key, value) }

func (c *converter) take(i *pendingInode, key *decoder, value []byte) {
	kind := key.byte()
	switch {
	case kind == oldInode:
		c.takeInode(i, value)
	case i.old.Inode == 0:
		c.report.problem("inode %d does not exist, but has a name or an xattr", i.number)
	case kind == oldXattr:
		c.takeXattr(i, key.rest(), value)
	default:
		c.takeName(i, key.place(), meta.Type(value[0]))
	}
}

// takeInode relies on an old inode's record having the form in which replies still give attributes.
func (c *converter) takeInode(i *pendingInode, value []byte) {
	var old meta.Attr
	err := old.Decode(i.number, string(value))
	if err != nil || i.number == 0 {
		c.report.problem("inode %d is malformed", i.number)
		return
	}
	if old.Watched {
		c.report.Unwatched.add(i.number)
	}
	i.old = old
	i.node = node{Attr: old}
	switch {
	case i.node.isDirectory():
		i.node.subdirectories = old.Nlink - 2
	case old.Nlink > 1:
		i.node.links = old.Nlink
	}
	if old.Type == meta.TypeFile {
		c.bytes += int64(old.Size)
	}
}

func (c *converter) takeXattr(i *pendingInode, name string, value []byte) {
	i.xattrs++
	length := len(name) + len(value)
	if i.node.smallBytes()+length <= meta.SmallXattrBytes {
		i.node.SmallXattrs = append(i.node.SmallXattrs, meta.Xattr{Name: name, Value: string(value)})
		return
	}
	i.node.largeCount++
	i.node.largeBytes += uint64(length)
	c.bytes += int64(length)
	c.put(numberedKey(xattrTable, i.number).rest(name), encoder{}.uint(uint64(len(value))))
	c.put(numberedKey(valueTable, i.number).rest(name), value)
}

func (c *converter) takeName(i *pendingInode, at meta.Place, kind meta.Type) {
	i.names++
	c.files++
	c.report.require(kind == i.old.Type, "%.300q in directory %d has type %d, but inode %d has type %d", at.Name, at.Directory, kind, i.number, i.old.Type)
	if i.node.isDirectory() {
		said := meta.Place{Directory: i.old.Parent, Name: i.old.Text}
		c.report.require(said == at, "directory %d is %.300q in directory %d, but says that it is %.300q in directory %d", i.number, at.Name, at.Directory, said.Name, said.Directory)
		c.put(encoder{directoryTable}.place(at), i.node.encode())
		c.put(numberedKey(parentTable, i.number), encoder{}.uint(at.Directory).rest(at.Name))
		return
	}
	c.put(numberedKey(backlinkTable, i.number).place(at), nil)
	if i.node.links == 0 {
		c.put(encoder{entryTable}.place(at), i.node.encode())
	} else {
		c.put(encoder{entryTable}.place(at), encoder{0}.uint(i.number))
	}
}

// conclude follows an inode's last old record. It is given nil before the first inode.
func (c *converter) conclude(i *pendingInode) {
	if i == nil || i.old.Inode == 0 {
		return
	}
	r := c.report
	r.require(i.xattrs == uint64(i.old.Xattrs), "inode %d has %d xattrs, but says %d", i.number, i.xattrs, i.old.Xattrs)
	switch {
	case i.number == meta.Root:
		r.require(i.names == 0 && i.old.Parent == meta.Root, "the root is inside a directory")
		c.put(encoder{directoryTable}.place(meta.Place{}), i.node.encode())
	case i.names == 0:
		r.problem("inode %d is an orphan: no entry points at it", i.number)
	case i.node.isDirectory():
		r.require(i.names == 1, "directory %d has %d names", i.number, i.names)
	default:
		r.require(i.names == i.old.Nlink, "inode %d has %d names, but a link count of %d", i.number, i.names, i.old.Nlink)
	}
	if i.node.links != 0 {
		c.put(numberedKey(sharedTable, i.number), i.node.encode())
	}
}
