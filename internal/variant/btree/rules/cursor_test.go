package rules

import (
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/btree/store"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The fence between groups 255 and 300 is shorter than a stem, and is below the end of group 255.
func TestACursorEndsWhereAPageStopsBetweenGroups(t *testing.T) {
	const each = 20
	var a arena
	var records record.Batch
	for name := range byte(each) {
		records.Put(a.key(valueTable, 255, string(1+name)), make([]byte, 4060))
	}
	// These make the store expect many records in a leaf, so that it reads too few leaves.
	for number := range uint64(2000) {
		records.Put(a.key(valueTable, 300+number, "a name"), make([]byte, 20))
	}
	dir := t.TempDir()
	reader := pagecache.New(dir)
	options := variant.Options{Dir: dir, MemoryBytes: 64 << 20, Reader: reader, Writer: background.Alone()}
	tree := must(store.Open(options))
	must(0, tree.Load(records))
	must(0, tree.Close())
	tree = must(store.Open(options))
	defer tree.Close()
	m := NewMachine(tree, NewLedger(), Config{Routes: 1, Lanes: 1}, 0, 0)
	defer m.Stop()
	task := m.newTask(reading)
	task.moment = m.desk.filed.Load()
	for first := range byte(each) {
		count := 0
		for c := task.scan(a.key(valueTable, 255, string(1+first)), 1); !c.isDone(); c.advance() {
			count++
		}
		if count != int(each-first) {
			t.Fatalf("from record %d there are %d, want %d", first, count, each-first)
		}
	}
}
