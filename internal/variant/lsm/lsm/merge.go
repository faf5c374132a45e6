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
	// storedPercent is low, because each stored run may cost a listing a read.
	storedPercent = 80
	// oldestPercent bounds the space that old values take.
	oldestPercent = 50
)

const (
	// At urgentRuns stored runs no merge rests, and at maxRuns a flush waits.
	urgentRuns = 30
	maxRuns    = 36
)

// shape trades the bytes that merges write against the runs that a lookup passes through.
type shape struct {
	// A merge that is larger than a flush waits until it has leastRuns inputs. Past manyRuns stored runs, merges speed up.
	leastRuns, manyRuns int
}

// shape allows a large tree fewer runs, since there each costs a lookup a wait for memory, and may cost a listing one for the disk.
func (t *Tree) shape() shape {
	const largeBytes = 4 << 30
	if weightOf(t.current.Load().stored()) > largeBytes {
		return shape{leastRuns: 3, manyRuns: 8}
	}
	return shape{leastRuns: 8, manyRuns: 20}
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

// dueOnDisk is due for stored runs. A stretch that is not worth merging yet may begin with one that is.
func (t *Tree) dueOnDisk(runs []*run, lastPercent int64) []*run {
	stretch := due(runs, storedPercent, lastPercent)
	if len(stretch) >= t.shape().leastRuns || weightOf(stretch) <= t.options.MemoryBytes {
		return stretch
	}
	return t.dueOnDisk(stretch[:len(stretch)-1], storedPercent)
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

func (t *Tree) mergeInMemory() {
	t.tidying.Lock()
	defer t.tidying.Unlock()
	v := t.current.Load()
	percent := int64(idlePercent)
	if t.isBusy.Load() {
		percent = memoryPercent
	}
	runs := due(v.runs[:v.inMemory], percent, percent)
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

// flush turns the runs in memory into one stored run, all at once, since its mark must be true of all of it.
func (t *Tree) flush() error {
	t.mu.Lock()
	for t.merges > 0 && len(t.current.Load().stored()) >= maxRuns {
		t.merged.Wait()
	}
	v := t.current.Load()
	runs := v.runs[:v.inMemory]
	to := target{isOldest: len(v.stored()) == 0, pace: t.paceFlush}
	mark := t.applied
	err := t.failure
	t.mu.Unlock()

	var tables []*table
	for from := []byte{}; from != nil && err == nil; {
		var written []*table
		written, from, err = t.mergeTable(runs, from, to)
		tables = append(tables, written...)
	}
	if err != nil {
		for _, table := range tables {
			t.detach(table)
		}
		return err
	}
	t.mu.Lock()
	if len(runs) > 0 {
		t.replace(runs, newRuns(tables, nil, false), nil)
		t.startMerges()
	}
	t.flushed = mark
	t.mu.Unlock()
	return t.save()
}

// startMerges starts whatever is due among the stored runs that no merge has. The caller has the tree's lock.
func (t *Tree) startMerges() {
	isMerging := func(r *run) bool { return r.merging }
	for rest := t.current.Load().stored(); len(rest) > 0 && t.failure == nil && !t.isClosing(); {
		free := rest
		busy := slices.IndexFunc(rest, isMerging)
		if busy >= 0 {
			free = rest[:busy]
		}
		var runs []*run
		switch {
		case busy >= 0:
			runs = t.dueOnDisk(free, storedPercent)
		case len(free) > 1 && t.isWasteful(free):
			runs = free
		default:
			runs = t.dueOnDisk(free, oldestPercent)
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
	for _, table := range dropped {
		if err == nil {
			err = m.remove(table)
		}
	}
	return err
}

// remove deletes a table that no manifest names. A disk may stall while it is told of freed blocks, so the file
// shrinks a step at a time, unless somebody is still reading it. Freeing is paced as a quarter of writing.
func (m *merge) remove(table *table) error {
	const stepBytes, share = 2 << 20, 4
	path := m.tree.pathOf(tableName(table.number))
	for size := table.bytes() - stepBytes; size > 0 && table.detached.Load() && !m.tree.isClosing(); size -= stepBytes {
		err := errors.Join(os.Truncate(path, size), Sync(path))
		if err != nil {
			return err
		}
		m.rest(stepBytes / share)
	}
	return os.Remove(path)
}

// untouched returns the next table of the output, if an input has it as it is. That is how a merge resumes after a restart.
func (m *merge) untouched() *table {
	lowest := slices.MinFunc(m.inputs, func(a, b *run) int { return bytes.Compare(a.lowest(), b.lowest()) })
	first := lowest.tables[0]
	overlaps := func(r *run) bool { return r != lowest && bytes.Compare(r.lowest(), first.last) <= 0 }
	switch {
	case bytes.Compare(lowest.floor, first.first()) > 0, slices.ContainsFunc(m.inputs, overlaps):
		return nil
	case first.filterBits != m.tree.filterBits(m.target), first.deletions > 0, first.bytes() < m.tree.options.TableBytes/2:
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
