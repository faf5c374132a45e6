package rules

import (
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/pagelog/store"
	"ledgerline/meta"
)

type countingReader struct {
	variant.Reader
	batches int
}

func (r *countingReader) Read(batch []variant.Read) error {
	r.batches += min(len(batch), 1)
	return r.Reader.Read(batch)
}

// A Stat knows its page after one pass, and a listing only after two.
func TestAPlanReadsTheDiskOnce(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	reader := &countingReader{Reader: pagecache.New(dir)}
	disk, err := store.Open(store.Options{
		Disk: store.Folder(dir), Reader: reader, MemoryBytes: 64 << 20, Filtered: FilteredTables, Favoured: FavouredTables, Pinned: PinnedTables,
	})
	must(err)
	defer disk.Close()
	resident, err := LoadResident(disk, 64<<20)
	must(err)
	call := func(op meta.Op, path string) meta.Call { return meta.Call{Request: meta.Request{Op: op, Path: path}} }

	maker, err := Start(disk, resident, 0, 0)
	must(err)
	var made variant.Results
	round := &variant.Round{Number: 1, Rules: meta.NewestRules, Writes: []meta.Call{call(meta.OpMkdir, "/d"), call(meta.OpCreate, "/d/f")}}
	view, err := maker.Apply(round, nil, 0, &made)
	must(err)
	view.Release()
	maker.Stop()
	must(disk.Load(made.Changes.Sorted()))

	m, err := Start(disk, resident, 0, 0)
	must(err)
	defer m.Stop()
	reader.batches = 0
	p, err := m.PrepareReads([]meta.Call{call(meta.OpStat, "/d/f"), call(meta.OpList, "/d")})
	must(err)
	p.Release()
	if reader.batches != 1 {
		t.Fatalf("the plan read %d batches", reader.batches)
	}
}
