package lsm

import (
	"bytes"
	"errors"
	"os"
	"slices"
)

// A run is merged with all the newer ones once those come to so many hundredths of its weight.
const (
	// memoryPercent is high, because another run in memory costs a reader little. A tree that is seldom read has idlePercent instead.
	memoryPercent, idlePercent = 300, 700
	// storedPercent makes a merge of eight like runs, so that a byte is written once for each eightfold growth of its run.
	storedPercent = 640
	// eagerPercent takes its place where merging costs little, or the runs are too many.
	eagerPercent = 80
)

const (
	// The oldest run is merged with no fewer than leastRuns in all. Past manyRuns stored runs, merges are eager and speed up.
	leastRuns = 8
	manyRuns  = 20
	// At urgentRuns no merge rests, and at maxRuns a flush waits.
	urgentRuns = 30
	maxRuns    = 36
)

// oldestPercent bounds the space that old values take, which in a small tree matters less than writing it again.
func oldestPercent(runs []*run) int64 {
	const largeBytes = 4 << 30
	if weightOf(runs) > largeBytes {
		return 50
	}
	return 100
}

func weightOf(runs []*run) (weight int64) {
	for _, r := range runs {
		weight += r.weight
	}
	return weight
}

// due returns the longest stretch at the front of some runs that should be merged.
func due(runs []*run, percent, lastPercent int64) (stretch []*run) {
	var newer int64
	for i, r := range runs {
		if i == len(runs)-1 {
			percent = lastPercent
		}
		if 100*newer >= percent*r.weight && i > 0 {
			stretch = runs[:i+1]
		}
		newer += r.weight
	}
	return stretch
}

// dueOnDisk is due for the stored runs between merges, of which there are so many in all.
func (t *Tree) dueOnDisk(runs []*run, hasOldest bool, total int) []*run {
	lastPercent := int64(storedPercent)
	if hasOldest && len(runs) >= leastRuns {
		lastPercent = oldestPercent(runs)
	}
	stretch := due(runs, storedPercent, lastPercent)
	if stretch != nil {
		return stretch
	}
	if total > manyRuns && len(runs) >= leastRuns {
		return due(runs, eagerPercent, eagerPercent)
	}
	const smallShare = 4
	for weightOf(runs) > t.options.TableBytes/smallShare {
		runs = runs[:len(runs)-1]
	}
	return due(runs, eagerPercent, eagerPercent)
}

// mergeTable writes one table of the records that some runs have from a key on. Next is the first key that did not fit, or nil.
func (t *Tree) mergeTable(runs []*run, from []byte, to target) (written []*table, next []byte, err error) {
	const keysBetweenLooks = 1024
	r := t.newReading(nil, nil)
	r.placeAll(runs, from, chunkPages)
	r.begin()
	w := t.newWriter(to)
	for keys := 0; r.top() != nil && !w.isFull(); keys++ {
		if keys%keysBetweenLooks == 0 && t.isClosing() {
			r.err = errClosing
			break
		}
		w.add(r.order[0].key, r.order[0].stored, r.order[0].packedBy())
		r.next()
	}
	if r.top() != nil {
		next = slices.Clone(r.top().key)
	}
	written, err = listOf(w.finish(r.finish()))
	return written, next, err
}

func (t *Tree) keepTidy() {
	for {
		select {
		case <-t.closing:
			return
		case <-t.untidy:
			t.mergeInMemory()
		}
	}
}

// unclaimed returns the runs up to the first that a merge or a flush has. The caller has the tree's lock.
func unclaimed(runs []*run) []*run {
	claimed := slices.IndexFunc(runs, func(r *run) bool { return r.merging })
	if claimed < 0 {
		return runs
	}
	return runs[:claimed]
}

func (t *Tree) mergeInMemory() {
	t.tidying.Lock()
	defer t.tidying.Unlock()
	t.mu.Lock()
	v := t.current.Load()
	runs := unclaimed(v.runs[:v.inMemory])
	t.mu.Unlock()
	percent := int64(idlePercent)
	if t.isBusy.Load() {
		percent = memoryPercent
	}
	runs = due(runs, percent, percent)
	if runs == nil {
		return
	}
	tables, _, err := t.mergeTable(runs, nil, target{inMemory: true})
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fail(err)
	if err == nil {
		t.replace(runs, newRuns(tables, nil, false), nil)
	}
}

// startMerges starts whatever is due among the stored runs that no merge has. The caller has the tree's lock.
func (t *Tree) startMerges() {
	for rest := t.current.Load().stored(); len(rest) > 0 && t.failure == nil && !t.isClosing(); {
		free := unclaimed(rest)
		hasOldest := len(free) == len(rest)
		runs := t.dueOnDisk(free, hasOldest, len(t.current.Load().stored()))
		if hasOldest && len(free) > 1 && t.isWasteful(free) {
			runs = free
		}
		if runs != nil {
			t.startMerge(runs, len(runs) == len(rest))
		}
		rest = rest[min(len(free)+1, len(rest)):]
	}
}

// isWasteful reports whether stepping over deletions has cost as much as a merge that drops them would.
func (t *Tree) isWasteful(runs []*run) bool {
	const usualRecordBytes = 64
	return t.wasted.Load()*usualRecordBytes > runs[len(runs)-1].weight
}

// merge replaces stored runs by one, a table at a time. So it needs little spare room, and a restart loses little of its work.
// The tree has output, if that has any tables yet, and right beneath it inputs, whose floors are above all of output.
type merge struct {
	tree *Tree
	target
	output, inputs []*run
}

func (t *Tree) startMerge(runs []*run, isOldest bool) {
	for _, r := range runs {
		r.merging = true
	}
	if isOldest {
		t.wasted.Store(0)
	}
	t.merges++
	m := &merge{tree: t, inputs: runs}
	m.target = target{isOldest: isOldest, pace: m.rest}
	t.background.Go(m.run)
}

func (m *merge) run() {
	var err error
	for len(m.inputs) > 0 && err == nil {
		err = m.step()
	}
	t := m.tree
	t.press()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fail(err)
	for _, r := range m.output {
		r.merging = false
	}
	t.merges--
	t.startMerges()
	t.merged.Broadcast()
}

func (m *merge) step() error {
	kept := m.untouched()
	if kept != nil {
		m.advance([]*table{kept}, successor(nil, kept.last))
		return nil
	}
	written, next, err := m.tree.mergeTable(m.inputs, nil, m.target)
	if err != nil {
		return err
	}
	dropped := m.advance(written, next)
	err = m.tree.save()
	if err != nil {
		return err
	}
	return m.tree.removeAll(dropped, m.rest)
}

func (t *Tree) removeAll(tables []*table, pace func(bytes int)) error {
	for _, table := range tables {
		err := t.remove(table, pace)
		if err != nil {
			return err
		}
	}
	return nil
}

// remove deletes a table that no manifest names. A disk may stall while it is told of freed blocks, so the file
// shrinks a step at a time, unless somebody is still reading it. Freeing is paced as a quarter of writing.
func (t *Tree) remove(table *table, pace func(bytes int)) error {
	const stepBytes, share = 1 << 20, 4
	err := table.file.pin()
	if err != nil {
		return err
	}
	disk := t.disk
	path := t.pathOf(tableName(table.number))
	for size := table.bytes() - stepBytes; size > 0 && table.detached.Load() && !t.isClosing(); size -= stepBytes {
		err := disk.writer.InTurn(func() error { return errors.Join(os.Truncate(path, size), disk.syncPath(path)) })
		if err != nil {
			return err
		}
		pace(stepBytes / share)
	}
	return disk.writer.InTurn(func() error { return os.Remove(path) })
}

// untouched returns the next table of the output, if an input has it as it is. That is how a merge resumes after a restart.
func (m *merge) untouched() *table {
	lowest := slices.MinFunc(m.inputs, func(a, b *run) int { return bytes.Compare(a.lowest(), b.lowest()) })
	first := lowest.tables[0]
	overlaps := func(r *run) bool { return r != lowest && bytes.Compare(r.lowest(), first.last) <= 0 }
	switch {
	case bytes.Compare(lowest.floor, first.first()) > 0, slices.ContainsFunc(m.inputs, overlaps):
		return nil
	case first.filterBits != m.tree.filterBits(m.target), first.deletions > 0, first.bytes() < m.tree.tableBytes()/2:
		return nil
	}
	return first
}

// advance adds to the output, and raises the inputs' floors to a key, or with nil ends them. It returns the tables that are of no more use.
func (m *merge) advance(added []*table, floor []byte) (dropped []*table) {
	var inputs []*run
	for _, r := range m.inputs {
		var left []*table
		if floor != nil {
			left = r.from(floor)
		}
		dropped = append(dropped, r.tables[:len(r.tables)-len(left)]...)
		inputs = append(inputs, newRuns(slices.Clone(left), higher(r.floor, floor), true)...)
	}
	dropped = slices.DeleteFunc(dropped, func(t *table) bool { return slices.Contains(added, t) })
	if m.output != nil {
		added = slices.Concat(m.output[0].tables, added)
	}
	output := newRuns(added, nil, true)
	m.tree.mu.Lock()
	defer m.tree.mu.Unlock()
	m.tree.replace(slices.Concat(m.output, m.inputs), slices.Concat(output, inputs), dropped)
	m.output = output
	m.inputs = inputs
	return dropped
}
