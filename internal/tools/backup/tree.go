package backup

import (
	"context"
	"encoding/binary"

	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// A fact is what one record says about an inode. Its key is the inode's number, one
// of these kinds, and a serial, so that sorting brings an inode's facts together, its
// own record first.
const (
	recordFact   = iota // the inode's record
	nameFact            // an entry points at it: the type, the directory and the name
	childrenFact        // it has entries: how many, and how many are directories
	xattrsFact          // it has xattrs: how many
	handleFact          // it is open
	parentsFact         // it has a parents record: the value
)

// tree checks a cell's records against spec/SPEC.md §2. It takes them in order,
// files the facts in them by inode, and then judges one inode at a time.
type tree struct {
	Report
	job Job
	// live allows handles, which a backup never holds.
	live      bool
	facts     *spill.Sorter
	factCount uint64
	ancestry  *ancestry
	group     group

	hasGlobals, hasRoot                      bool
	counter, watches, firstEvent, nextEvent  uint64
	watched, events, lowestEvent, finalEvent uint64
}

// group is the entries of one directory, or the xattrs of one inode, so far.
type group struct {
	kind                      byte
	inode, count, directories uint64
}

func (j Job) newTree(cell string, checkpoint uint64) *tree {
	return &tree{Report: Report{Cell: cell, Checkpoint: checkpoint}, job: j, facts: j.Scratch.Sorter(), ancestry: newAncestry(j.Scratch)}
}

func (t *tree) close() {
	t.facts.Close()
	t.ancestry.close()
}

func (t *tree) note(inode uint64, kind byte, value []byte) error {
	t.factCount++
	return t.facts.Put(binary.BigEndian.AppendUint64(append(numberedKey(inodeTable, inode), kind), t.factCount), value)
}

// add takes the next record.
func (t *tree) add(key, value []byte) error {
	t.Records++
	number, name := keyNumber(key), key[min(len(key), numberedKeyBytes):]
	named := len(name) > 0 && len(name) <= meta.MaxName
	target, n := binary.Uvarint(value)
	switch table := key[0]; {
	case table == changeTable && len(key) == numberedKeyBytes:
		if t.events++; t.events == 1 {
			t.lowestEvent = number
		}
		t.finalEvent = number
	case table == entryTable && named && n > 0 && len(value) == n+1 && fitName(string(name)):
		if err := t.join(childrenFact, number, meta.Type(value[n]) == meta.TypeDirectory); err != nil {
			return err
		}
		return t.note(target, nameFact, append([]byte{value[n]}, key[1:]...))
	case table == globalsTable && len(key) == 1:
		var purgeCursor uint64
		t.hasGlobals = readNumbers(value, &t.counter, &purgeCursor, &t.watches, &t.firstEvent, &t.nextEvent)
	case table == handleTable && t.live && n > 0:
		return t.note(target, handleFact, nil)
	case table == inodeTable && len(key) == numberedKeyBytes:
		return t.note(number, recordFact, value)
	case table == xattrTable && string(name) == meta.ParentsXattr && len(value) < meta.MaxParents*binary.MaxVarintLen64:
		return t.note(number, parentsFact, value)
	case table == xattrTable && named && string(name) != meta.ParentsXattr && len(value) <= meta.MaxXattrValue:
		return t.join(xattrsFact, number, false)
	default:
		t.problem("the record %.300q is malformed, or does not belong", key)
	}
	return nil
}

// join counts a record into its group, and files the group before if it is another.
func (t *tree) join(kind byte, inode uint64, directory bool) (err error) {
	if t.group.kind != kind || t.group.inode != inode {
		err = t.fileGroup()
		t.group = group{kind: kind, inode: inode}
	}
	if t.group.count++; directory {
		t.group.directories++
	}
	return err
}

func (t *tree) fileGroup() error {
	if t.group.count == 0 {
		return nil
	}
	return t.note(t.group.inode, t.group.kind, binary.AppendUvarint(binary.AppendUvarint(nil, t.group.count), t.group.directories))
}

// readNumbers reports whether a value is exactly these numbers.
func readNumbers(value []byte, numbers ...*uint64) bool {
	for _, number := range numbers {
		var n int
		if *number, n = binary.Uvarint(value); n <= 0 {
			return false
		}
		value = value[n:]
	}
	return len(value) == 0
}

// check follows the last record.
func (t *tree) check(ctx context.Context) (Report, error) {
	err := t.fileGroup()
	if err == nil {
		err = t.judgeInodes(ctx)
	}
	if err == nil {
		err = t.ancestry.findCycles(ctx, func(directory uint64) { t.problem("directory %d is in a cycle, or beneath one", directory) })
	}
	t.judgeGlobals()
	return t.Report, err
}

func (t *tree) judgeInodes(ctx context.Context) error {
	meter := t.job.meter(t.Cell, "checking", t.factCount)
	var current *dossier
	err := t.facts.Each(func(fact record.Change) error {
		meter.count()
		if number := keyNumber(fact.Key); current == nil || number != current.Inode {
			if err := t.judge(current); err != nil {
				return err
			}
			current = &dossier{Attr: meta.Attr{Inode: number}}
		}
		t.weigh(current, fact.Key[numberedKeyBytes], fact.Value)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return t.judge(current)
}

func (t *tree) judgeGlobals() {
	if !t.hasRoot {
		t.problem("the root is missing")
	}
	if !t.hasGlobals {
		t.problem("the globals are missing or malformed")
		return
	}
	if t.watched != t.watches {
		t.problem("%d directories are watched, but the globals say %d", t.watched, t.watches)
	}
	if t.events != t.nextEvent-t.firstEvent || t.events > 0 && (t.lowestEvent != t.firstEvent || t.finalEvent != t.nextEvent-1) {
		t.problem("the feed holds %d events, which are not those from %d up to %d", t.events, t.firstEvent, t.nextEvent)
	}
}
