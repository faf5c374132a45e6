package lsm

import "slices"

// Each load makes a table, however small, and no merge may ever come to the run that it lies in.
// But every table costs a descriptor, a look in CheckFiles, and a line in each manifest. So small neighbours are joined.

// MostTableBytes keeps a tree of 200 GB to a few thousand tables.
const MostTableBytes = 64 << 20

// tableBytes is the size of a full table, which grows with the tree.
func (t *Tree) tableBytes() int64 {
	const fullTables = 256
	return max(t.options.TableBytes, min(t.Bytes()/fullTables, MostTableBytes))
}

func (t *Tree) keepJoined() {
	for {
		select {
		case <-t.closing:
			return
		case <-t.unjoined:
			joined, err := t.join()
			if joined {
				signal(t.unjoined)
			}
			t.mu.Lock()
			t.fail(err)
			t.mu.Unlock()
		}
	}
}

// join writes the stretch that is due, if any, as one table. It claims no run, since loads would then have to go to another.
func (t *Tree) join() (wasDue bool, err error) {
	t.mu.Lock()
	v := t.hold()
	within, stretch := t.dueToJoin(v.stored())
	t.mu.Unlock()
	if stretch == nil {
		t.release(v)
		return false, nil
	}
	to := target{isOldest: within == v.runs[len(v.runs)-1], isWhole: true, pace: t.paceJoin}
	written, _, err := t.mergeTable(newRuns(stretch, within.floor, false), nil, to)
	t.release(v)
	if err != nil {
		return false, err
	}
	dropped := stretch
	if t.substitute(stretch, written) {
		err = t.save()
	} else {
		dropped = written
		t.detachAll(written)
	}
	if err != nil {
		return false, err
	}
	return true, t.removeAll(dropped, t.paceJoin)
}

// dueToJoin returns the longest stretch of small tables that make no more than a full one, if the tree has too many. The caller has the tree's lock.
func (t *Tree) dueToJoin(runs []*run) (within *run, longest []*table) {
	if t.failure != nil {
		return nil, nil
	}
	full := t.tableBytes()
	// The next load may belong beside one of the latest, and would find no gap in a joined table.
	settled := t.lastNumber.Load() - min(t.lastNumber.Load(), uint64(t.options.SmallTables/2))
	small := 0
	for _, r := range runs {
		var from, records int
		var bytes int64
		for i, table := range r.tables {
			isSmall := table.bytes() < full/2 && table.records < maxHashes/2
			if isSmall {
				small++
			}
			if !isSmall || r.merging || table.number > settled {
				from, records, bytes = i+1, 0, 0
				continue
			}
			records += table.records
			bytes += table.bytes()
			for ; bytes > full || records > maxHashes; from++ {
				records -= r.tables[from].records
				bytes -= r.tables[from].bytes()
			}
			if i+1-from > len(longest) {
				within, longest = r, r.tables[from:i+1]
			}
		}
	}
	if small <= t.options.SmallTables || len(longest) < 2 {
		return nil, nil
	}
	return within, longest
}

// substitute replaces a stretch of tables, unless a merge has taken it or a load has come into it.
func (t *Tree) substitute(stretch, with []*table) (done bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.current.Load().stored() {
		at := slices.Index(r.tables, stretch[0])
		if at < 0 || r.merging || !slices.Equal(r.tables[at:min(at+len(stretch), len(r.tables))], stretch) {
			continue
		}
		tables := slices.Concat(r.tables[:at], with, r.tables[at+len(stretch):])
		t.replace([]*run{r}, newRuns(tables, r.floor, false), stretch)
		return true
	}
	return false
}
