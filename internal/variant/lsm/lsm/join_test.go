package lsm

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"testing"

	"ledgerline/internal/core/variant"
)

// loadPiece makes a table that is small beside those of newJoiningRig.
func (r *rig) loadPiece(family uint64) {
	changes := map[string][]byte{}
	for name := range 20 {
		changes[keyOf(family, name)] = bytes.Repeat([]byte{byte(r.Uint32())}, leastIngest/20)
	}
	r.check(r.tree.Load(r.batchOf(changes)))
}

// newJoiningRig returns a tree of which about seven pieces make a full table. It joins nothing until it is told to.
func newJoiningRig(t *testing.T, seed uint64) *rig {
	r := newRig(t, seed)
	r.tableBytes = 2400 << 10
	r.close()
	r.check(r.open())
	return r
}

func (r *rig) tables() (count int) {
	for _, run := range r.tree.current.Load().stored() {
		count += len(run.tables)
	}
	return count
}

// reopenToJoin opens the tree with so many small tables allowed. It joins nothing by itself until it is written to.
func (r *rig) reopenToJoin(smallTables int) {
	r.settle()
	r.close()
	r.smallTables = smallTables
	r.check(r.open())
}

func (r *rig) joinAll() {
	for wasDue := true; wasDue; {
		var err error
		wasDue, err = r.tree.join()
		r.check(err)
	}
}

func TestSmallTablesAreJoinedInAnyOrderOfLoads(t *testing.T) {
	r := newJoiningRig(t, 1)
	const pieces = 60
	for _, family := range r.Perm(pieces) {
		r.loadPiece(uint64(family) * 1000)
	}
	r.reopenToJoin(0)
	r.joinAll()
	if r.tables() > pieces/4 {
		t.Errorf("%d pieces are left as %d tables", pieces, r.tables())
	}
	r.compare()
	r.close()
	r.check(r.open())
	r.compare()
}

// TestJoinsBesideLoadsAndMerges leaves the joins to the background, and closes the tree in the middle of them.
func TestJoinsBesideLoadsAndMerges(t *testing.T) {
	r := newJoiningRig(t, 2)
	r.reopenToJoin(2)
	for step, family := range r.Perm(40) {
		r.loadPiece(uint64(family)*500 + 1)
		if step%3 == 0 {
			r.applyRandom()
			r.check(r.tree.Flush())
		}
		if step%15 == 0 {
			r.close()
			r.check(r.open())
			r.compare()
		}
	}
	r.compare()
}

func TestAJoinKeepsTheDeletionsOfANewerRun(t *testing.T) {
	r := newJoiningRig(t, 3)
	for family := range uint64(4) {
		r.loadPiece(family)
	}
	r.apply(map[string][]byte{keyOf(3, 1): nil})
	r.settle()
	// A merge has the oldest run, so the next load goes beside the deletion.
	r.tree.mu.Lock()
	r.tree.current.Load().runs[1].merging = true
	r.tree.mu.Unlock()
	r.loadPiece(4)
	r.reopenToJoin(0)
	r.joinAll()
	runs := r.tree.current.Load().runs
	if len(runs) != 2 || r.tables() != 2 || runs[0].tables[0].deletions != 1 {
		t.Errorf("%d runs have %d tables", len(runs), r.tables())
	}
	r.compare()
}

func TestAJoinGivesWayToALoadAndToAMerge(t *testing.T) {
	r := newJoiningRig(t, 4)
	r.loadPiece(1)
	r.loadPiece(3)
	stretch := r.tree.current.Load().runs[0].tables
	r.loadPiece(2)
	if r.tree.substitute(stretch, nil) {
		t.Error("tables were replaced around one that came between them")
	}
	run := r.tree.current.Load().runs[0]
	r.tree.mu.Lock()
	run.merging = true
	r.tree.mu.Unlock()
	if r.tree.substitute(run.tables, nil) {
		t.Error("the tables of a merge were replaced")
	}
	r.compare()
}

// countingReader knows the most files that were open at once.
type countingReader struct {
	variant.Reader
	mu         sync.Mutex
	open, most int
}

type countedFile struct {
	variant.File
	reader *countingReader
}

func (c *countingReader) add(count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open += count
	c.most = max(c.most, c.open)
}

func (c *countingReader) Open(name string) (variant.File, error) {
	file, err := c.Reader.Open(name)
	c.add(1)
	return countedFile{file, c}, err
}

func (f countedFile) Close() error {
	f.reader.add(-1)
	return f.File.Close()
}

func (c *countingReader) Read(batch []variant.Read) error {
	for i := range batch {
		batch[i].File = batch[i].File.(countedFile).File
	}
	return c.Reader.Read(batch)
}

func TestATreeOpensWithMoreTablesThanDescriptors(t *testing.T) {
	r := newJoiningRig(t, 5)
	for family := range uint64(60) {
		r.loadPiece(family * 1000)
	}
	r.settle()
	r.close()
	counted := &countingReader{Reader: r.reader}
	r.check(r.openWith(counted))
	r.compare()
	var batch []variant.Read
	for _, table := range r.tree.current.Load().runs[0].tables {
		batch = append(batch, variant.Read{File: table.file, Into: r.reader.Buffer(1)})
	}
	r.check(readAll(r.tree.disk.Source(), batch))
	r.close()
	if counted.most > int(r.descriptors)+mostBrief || counted.open != 0 {
		t.Errorf("%d files were open at once, and %d still are", counted.most, counted.open)
	}
}

func TestAScanOutlivesTheFilesOfTablesThatWereNotOpen(t *testing.T) {
	r := newJoiningRig(t, 6)
	r.descriptors = 0
	for family := range uint64(6) {
		r.loadPiece(family)
	}
	r.reopenToJoin(0)
	r.expectRange("a scan", slices.Sorted(maps.Keys(r.truth)), func(yield func(key, value []byte) bool) error {
		return r.tree.Scan(nil, nil, func(key, value []byte) bool {
			r.joinAll()
			return yield(key, value)
		})
	})
	if r.tables() != 1 {
		t.Errorf("%d tables are left", r.tables())
	}
}
