package rules

import (
	"bytes"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// This file reads the namespace (§7).

type stat struct{ ofSubject }

func (stat) run(t *task) meta.Code {
	i, code := t.subject()
	if code != meta.OK {
		return code
	}
	t.replyAttr(i)
	if t.has(meta.WithHistory) && t.isSince9() {
		t.reply = t.reply.byte(touchedSection).int(i.touched)
	}
	return meta.OK
}

type readlink struct{ ofSubject }

func (readlink) run(t *task) meta.Code {
	i, code := t.subject()
	if code != meta.OK {
		return code
	}
	if i.kind != meta.TypeSymlink {
		return meta.Invalid
	}
	t.reply = t.reply.byte(valueSection).bytes(i.target)
	return meta.OK
}

// A listing walks a directory's subdirectories and other entries together.
type listing struct{ subdirectories, files cursor }

// eachListed visits the tables in which a directory has entries, with the key after the request's name and how many records to ask for.
func (t *task) eachListed(directory *inode, visit func(start []byte, wanted int)) {
	after := func(table byte, count uint64) {
		visit(t.successor(t.key(table, directory.number, t.Name)), int(min(count, uint64(t.limit())))+1)
	}
	if directory.subdirectories > 0 {
		after(directoryTable, directory.subdirectories)
	}
	if directory.size > directory.subdirectories {
		after(entryTable, directory.size-directory.subdirectories)
	}
}

func (t *task) listing(directory *inode) (l listing) {
	t.eachListed(directory, func(start []byte, wanted int) {
		if start[0] == directoryTable {
			l.subdirectories = t.scan(start, wanted)
		} else {
			l.files = t.scan(start, wanted)
		}
	})
	return l
}

// next returns the cursor that is at the next entry, or nil.
func (l *listing) next() *cursor {
	switch {
	case l.files.isDone() && l.subdirectories.isDone():
		return nil
	case l.subdirectories.isDone():
		return &l.files
	case l.files.isDone() || bytes.Compare(l.subdirectories.name, l.files.name) < 0:
		return &l.subdirectories
	}
	return &l.files
}

type list struct{}

func (list) directory(t *task) (*inode, meta.Code) {
	i, code := t.subject()
	switch {
	case code != meta.OK:
		return nil, code
	case !i.isDirectory():
		return nil, meta.NotDirectory
	case !t.may(&i.ownership, mayRead|maySearch):
		return nil, meta.AccessDenied
	}
	return i, meta.OK
}

// The overlay is left to the read, since what it adds is in memory, and it seldom hides more than a page has to spare.
func (op list) declare(f footprint) {
	directory, code := op.directory(f.task)
	if code != meta.OK {
		return
	}
	var shared [][]byte
	f.eachListed(directory, func(start []byte, wanted int) {
		end := f.groupEnd(start)
		start = f.machine.overlay.pastGaps(start, f.tick)
		// A record is about as long as its section.
		for length := 0; wanted > 0 && length < meta.PageBytes && !bytes.Equal(start, end); {
			p := f.pageAt(start, end, wanted)
			if p.HasStubs {
				shared = f.appendShared(shared, p.Records, wanted)
			}
			f.deadMet += p.Passed
			f.liveMet += p.Count
			wanted -= p.Count
			length += len(p.Records)
			start = p.Reached
			if !bytes.Equal(start, end) {
				start = f.machine.overlay.pastGaps(start, f.tick)
			}
		}
	})
	f.getAhead(shared)
}

// appendShared appends the keys of the shared files that the first so many entries stand for.
func (t *task) appendShared(keys [][]byte, entries record.Batch, count int) [][]byte {
	for entry := range entries.All() {
		file := stubOf(entry.Value)
		if file != 0 && count > 0 && len(keys) < meta.MaxStubs {
			keys = append(keys, t.key(sharedTable, file, ""))
		}
		count--
	}
	return keys
}

func (op list) run(t *task) meta.Code {
	directory, code := op.directory(t)
	if code != meta.OK {
		return code
	}
	entry := inode{directory: directory.number}
	// Only a member's attributes depend on its way.
	if directory.isVault || directory.isMember {
		entry.way = directory.wayInto()
	}
	page := t.newPager()
	stubs := 0
	entries := t.listing(directory)
	for c := entries.next(); c != nil; c = entries.next() {
		if isStub(c.value) {
			stubs++
		}
		if page.isFull(t.reply) || stubs > meta.MaxStubs {
			t.reply = t.reply.byte(moreSection)
			break
		}
		page.sections++
		if !t.has(meta.WithXattrs|meta.NoLocator) && t.listPlainFile(directory.number, c.name, c.value) {
			c.advance()
			continue
		}
		t.reply = t.reply.byte(entrySection).bytes(c.name)
		t.load(&entry, c.value)
		t.replyInode(&entry, c.name)
		if t.has(meta.WithXattrs) && t.may(&entry.ownership, mayRead) {
			for name, value := range entry.small.pairs() {
				if !t.hidesXattr(string(name)) {
					t.reply = t.reply.byte(xattrSection).bytes(name).bytes(value)
				}
			}
		}
		c.advance()
	}
	return meta.OK
}

type places struct{}

func (places) backlinks(t *task) cursor {
	return t.scan(t.successor(t.backlinkKey(t.At, t.HintAt, t.HintName)), meta.MaxPlaces+1)
}

func (op places) declare(f footprint) {
	if f.Caller.Admin {
		op.backlinks(f.task)
	}
}

func (op places) run(t *task) meta.Code {
	if !t.Caller.Admin {
		return meta.NotPermitted
	}
	c := op.backlinks(t)
	for count := 0; count < meta.MaxPlaces && !c.isDone(); count++ {
		directory, name := c.place()
		t.reply = t.reply.byte(placeSection).uint(directory).string(name)
		c.advance()
	}
	if !c.isDone() {
		t.reply = t.reply.byte(moreSection)
	}
	return meta.OK
}
