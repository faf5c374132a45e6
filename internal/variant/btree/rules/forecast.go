package rules

import (
	"bytes"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/dchest/siphash"
)

const forecastSlots = 1 << 15

// A forecast has the places to which directories are about to be renamed. A client need not wait for
// a rename before it uses the new path, so a plan that finds no entry asks here where the path will lead.
// What it then fetches is true whether or not the rename happens, so a wrong forecast only wastes a read.
type forecast struct {
	secret  [2]uint64
	renames [forecastSlots]atomic.Pointer[expectation]

	mu sync.Mutex
	// planning has the number of each round whose plan is being made, by a channel that is closed once it is.
	planning map[chan struct{}]uint64
}

// begin notes that a round's plan may add to the forecast, until end is called.
func (f *forecast) begin(round uint64) (end func()) {
	done := make(chan struct{})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.planning[done] = round
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.planning, done)
		close(done)
	}
}

// awaitBefore waits for the plans that earlier rounds have begun. That delays nothing, since those are applied first.
func (f *forecast) awaitBefore(round uint64) {
	f.mu.Lock()
	planning := maps.Clone(f.planning)
	f.mu.Unlock()
	for done, number := range planning {
		if number < round {
			<-done
		}
	}
}

// An expectation is a directory's node, with the key that it is expected to get.
type expectation struct{ key, node []byte }

func (f *forecast) slot(key []byte) *atomic.Pointer[expectation] {
	return &f.renames[siphash.Hash(f.secret[0], f.secret[1], key)%forecastSlots]
}

// expect notes that an inode is being renamed to a place. A file that moves is in the overlay, and needs no forecast.
func (f footprint) expect(i *inode, to place) {
	if f.stage != preparing || i == nil || !i.isDirectory() || to.way == nil {
		return
	}
	key := f.key(directoryTable, to.directory().number, to.name)
	f.machine.forecast.slot(key).Store(&expectation{bytes.Clone(key), bytes.Clone(i.record)})
}

// expected returns the directory that is on its way to a place, or nil.
func (t *task) expected(directory uint64, name string) *inode {
	key := t.key(directoryTable, directory, name)
	a := t.machine.forecast.slot(key).Load()
	if a == nil || !bytes.Equal(a.key, key) {
		return nil
	}
	i := t.newInode()
	*i = inode{directory: directory, name: name}
	t.load(i, a.node)
	return i
}
