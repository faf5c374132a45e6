package backup

import (
	"context"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// Lock is a locked inode whose paths may not all be protected.
type Lock struct {
	Inode, Version uint64
	// At is its place, and zero if it is shared.
	At meta.Place
	// ForOthers says that it also stands for shorter retentions of its mode in its directory, while it has that version.
	ForOthers bool
}

// Survey finds what older rules have left to be mended in a running cell (spec/SPEC.md §19), as of one checkpoint
// that is later than the call. It visits the locks that need a Pin, and returns the accounts that are wrong.
// A walk through the tree could do neither, since it would miss whatever moved behind it.
func (j Job) Survey(ctx context.Context, cell Live, now time.Time, visit func(Lock)) ([]Account, error) {
	s, err := j.snapshot(ctx, cell)
	if err != nil {
		return nil, err
	}
	defer s.close()
	accounts := newAccountant(j.Scratch)
	defer accounts.close()
	locks := &lockFinder{now: now, found: j.Scratch.Sorter()}
	defer locks.found.Close()
	err = s.each(ctx, "reading", func(key, value []byte) error {
		locks.add(key, value)
		return accounts.add(key, value)
	})
	if err != nil {
		return nil, err
	}
	locks.endDirectory()
	meter := j.meter(cell.Name, "pinning", locks.serial)
	err = locks.found.Each(func(c record.Change) error {
		meter.count()
		d := &decoder{left: c.Value}
		lock := Lock{Inode: keyNumber(c.Key), Version: d.uint(), ForOthers: d.uint() == 1, At: d.place()}
		visit(lock)
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	return accounts.wrong(ctx)
}

// lockFinder picks the locks from a cell's records. The retained entries of a directory
// share their way, so it keeps only the longest retention of each mode there.
type lockFinder struct {
	rowWriter
	now       time.Time
	found     *spill.Sorter
	directory uint64
	longest   [meta.Compliance + 1]struct {
		Lock
		until int64
	}
}

func (f *lockFinder) add(key, value []byte) {
	table := key[0]
	if table != directoryTable && table != entryTable && table != sharedTable || isStub(value) {
		return
	}
	n := decodeNode(value)
	if n.RetainUntil <= f.now.UnixNano() {
		n.RetainMode = 0
	}
	if n.member || n.Inode == meta.Root || n.RetainMode == 0 && len(n.Holds) == 0 {
		return
	}
	lock := Lock{Inode: n.Inode, Version: n.Version}
	if table == sharedTable {
		f.keep(lock)
		return
	}
	lock.At = (&decoder{left: key[1:]}).place()
	if len(n.Holds) > 0 && n.anchor.pinned.first == 0 {
		f.keep(lock)
	}
	if lock.At.Directory != f.directory {
		f.endDirectory()
		f.directory = lock.At.Directory
	}
	if n.RetainMode == 0 {
		return
	}
	longest := &f.longest[min(n.RetainMode, meta.Compliance)]
	others := longest.Inode != 0
	if !others || n.RetainUntil > longest.until {
		longest.Lock, longest.until = lock, n.RetainUntil
	}
	longest.ForOthers = others
}

func (f *lockFinder) endDirectory() {
	for _, longest := range f.longest {
		if longest.Inode != 0 {
			f.keep(longest.Lock)
		}
	}
	clear(f.longest[:])
}

func (f *lockFinder) keep(l Lock) {
	f.row(f.found, l.Inode, ownRow, encoder{}.uint(l.Version, oneIf(l.ForOthers)).place(l.At))
}
