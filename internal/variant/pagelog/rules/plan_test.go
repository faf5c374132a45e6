package rules

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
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
		Disk: store.Folder(dir, background.Alone()), Reader: reader, MemoryBytes: 64 << 20, Filtered: FilteredTables, Favoured: FavouredTables, Pinned: PinnedTables,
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

// Each write comes to a store that has nothing in its caches, and whose directories lie in different pages.
func TestPlansReadWhatLocksNeed(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	setup := []meta.Request{{Op: meta.OpMkdir, Path: "vault"}, {Op: meta.OpMakeVault, Path: "vault", TTL: 10}}
	for _, path := range []string{"a", "a/b", "a/b/c", "x", "x/y", "x/y/z", "vault/p", "vault/p/q"} {
		setup = append(setup, meta.Request{Op: meta.OpMkdir, Path: path})
		for i := range 200 {
			setup = append(setup, meta.Request{Op: meta.OpMkdir, Path: fmt.Sprint(path, "/filler", i, strings.Repeat("-", 100))})
		}
	}
	for _, path := range []string{"single", "linked", "held", "vault/p/q/settled"} {
		setup = append(setup, meta.Request{Op: meta.OpCreate, Path: path, Mode: 0o644})
	}
	for _, name := range []string{"linked", "held"} {
		setup = append(setup, meta.Request{Op: meta.OpLink, Path: name, ToPath: "a/b/c/" + name}, meta.Request{Op: meta.OpLink, Path: name, ToPath: "x/y/z/" + name})
	}
	setup = append(setup, meta.Request{Op: meta.OpHold, Path: "held", Name: "case"})
	apply := func(m variant.Machine, number uint64, requests ...meta.Request) (out variant.Results) {
		round := &variant.Round{Number: number, Rules: meta.NewestRules, LeaseTime: 100 * number}
		for _, request := range requests {
			round.Writes = append(round.Writes, meta.Call{Request: request, Caller: meta.Caller{Name: "operator", Admin: true}})
		}
		p, err := m.Prepare(round)
		must(err)
		defer p.Release()
		view, err := m.Apply(round, p, 0, &out)
		must(err)
		view.Release()
		for i, request := range requests {
			code := meta.Code(out.Reply(i)[0])
			if code != meta.OK {
				t.Fatalf("%v of %s was refused: %v", request.Op, request.Path, code)
			}
		}
		return out
	}

	for _, request := range []meta.Request{
		{Op: meta.OpRename, Path: "single", ToPath: "a/b/c/single", Flags: meta.AndHold, Name: "case"},
		{Op: meta.OpRename, Path: "single", ToPath: "a/b/c/single", Flags: meta.AndRetain, RetainMode: meta.Governance, Until: 1e12},
		{Op: meta.OpRetain, Path: "linked", RetainMode: meta.Governance, Until: 1e12},
		{Op: meta.OpHold, Path: "linked", Name: "case"},
		{Op: meta.OpUnhold, Path: "held", Name: "case"},
		{Op: meta.OpSetAttr, Path: "vault/p/q/settled", Flags: meta.Override, Set: meta.SetMode, Mode: 0o600},
	} {
		dir := t.TempDir()
		disk, err := store.Open(store.Options{
			Disk: store.Folder(dir, background.Alone()), Reader: pagecache.New(dir), MemoryBytes: 64 << 20, Filtered: FilteredTables, Favoured: FavouredTables, Pinned: PinnedTables,
		})
		must(err)
		resident, err := LoadResident(disk, 64<<20)
		must(err)
		m, err := Start(disk, resident, 0, 0)
		must(err)
		made := apply(m, 1, setup...)
		m.Stop()
		must(disk.Load(made.Changes.Sorted()))
		m, err = Start(disk, resident, 0, 0)
		must(err)
		out := apply(m, 2, request)
		m.Stop()
		must(disk.Close())
		if out.Fetches != 0 {
			t.Errorf("%v with flags %#x waited for the disk %d times", request.Op, request.Flags, out.Fetches)
		}
	}
}
