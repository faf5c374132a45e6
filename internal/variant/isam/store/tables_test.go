package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
)

// testMemoryBytes makes sections of four pages, so that a few thousand rows split, spill and reorganise them.
const testMemoryBytes = 8 << 20

var testSchema = Schema{
	Unfiltered: "pt", SeldomRead: "t", Ranged: "et", Resident: []Residence{{"d", 64 << 10}},
	Packed: "de", Columns: []Column{{Numbers: 2}, {Numbers: 1, Near: true}, {Numbers: 3}},
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func options(t *testing.T, dir string) variant.Options {
	reader := pagecache.New(dir)
	return variant.Options{Dir: dir, MemoryBytes: testMemoryBytes, Reader: reader, Writer: background.Alone()}
}

// history returns the batches of checkpoints 1 and on. The first is large, so that later ones spill.
func history(checkpoints int) (batches []record.Batch) {
	random := rand.New(rand.NewPCG(1, 1))
	aside := rand.New(rand.NewPCG(5, 5))
	for i := range checkpoints {
		var batch record.Batch
		rows := 300
		if i == 0 {
			rows = 20_000
		}
		for range rows {
			key := fmt.Appendf(nil, "%c%d", "deep"[random.IntN(4)], random.IntN(8000))
			valueBytes := random.IntN(150)
			if random.IntN(1000) == 0 {
				valueBytes = 70_000
			}
			if i > 0 && random.IntN(3) == 0 {
				batch.Delete(key)
			} else {
				batch.Put(key, bytes.Repeat([]byte{byte(i)}, valueBytes))
			}
		}
		for n := 0; n < rows/6; n++ {
			key := fmt.Appendf(nil, "t%d", aside.IntN(8000))
			if i > 0 && n%5 == 0 {
				batch.Delete(key)
			} else {
				batch.Put(key, bytes.Repeat([]byte{byte(i)}, 100))
			}
		}
		// Some batches append enough to begin a section, which later ones change.
		for n := 0; i%10 == 5 && n < 200; n++ {
			batch.Put(fmt.Appendf(nil, "z%03d-%03d", i, n), make([]byte, 100))
		}
		batch.Delete(fmt.Appendf(nil, "z%03d-%03d", max(i-2, 0), random.IntN(250)))
		// Whole sections are emptied too.
		for n := 1000; i == checkpoints/2 && n < 3000; n++ {
			batch.Delete(fmt.Appendf(nil, "e%d", n))
		}
		batches = append(batches, batch.Sorted())
	}
	return batches
}

// compare checks both ways of reading against the given checkpoints.
func compare(t *testing.T, tables *Tables, batches []record.Batch) {
	t.Helper()
	var want, got record.Batch
	var query Query
	query.Begin(tables)
	defer query.End()
	for change := range record.Merge(batches...).All() {
		if !change.Deleted {
			want.Add(change)
		}
		value := query.Get(change.Key)
		if (value == nil) != change.Deleted || !bytes.Equal(value, change.Value) {
			t.Fatalf("at checkpoint %d, row %s is %.20q (%v), want %.20q", len(batches), change.Key, value, query.Err, change.Value)
		}
	}
	check(t, tables.Scan(nil, nil, func(key, value []byte) bool {
		got.Put(key, value)
		return true
	}))
	if !bytes.Equal(got, want) {
		t.Fatalf("at checkpoint %d, a scan gives %d bytes that differ from the %d wanted", len(batches), len(got), len(want))
	}
}

func filled(t *testing.T, batches []record.Batch) variant.Options {
	o := options(t, t.TempDir())
	tables, err := Open(o, testSchema)
	check(t, err)
	for i, batch := range batches {
		check(t, tables.Append(uint64(i+1), batch))
	}
	check(t, tables.Close())
	return o
}

func TestQueryKeepsItsStateWhileSectionsAreRewritten(t *testing.T) {
	batches := history(80)
	tables, err := Open(filled(t, batches[:1]), testSchema)
	check(t, err)
	var old Query
	old.Begin(tables)
	for i := 1; i < len(batches); i++ {
		check(t, tables.Append(uint64(i+1), batches[i]))
		if i%20 == 0 {
			compare(t, tables, batches[:i+1])
		}
	}
	for change := range batches[0].All() {
		value := old.Get(change.Key)
		if !bytes.Equal(value, change.Value) {
			t.Fatalf("row %s is %.20q (%v), want %.20q", change.Key, value, old.Err, change.Value)
		}
	}
	old.End()
	check(t, tables.Close())
}

func TestDamageIsReported(t *testing.T) {
	damages := map[string]func(file []byte) []byte{
		"flipped": func(file []byte) []byte {
			for at := 20; at < len(file); at += blockBytes {
				file[at] ^= 1
			}
			return file
		},
		"shifted":   func(file []byte) []byte { return append(make([]byte, blockBytes), file...) },
		"cut short": func(file []byte) []byte { return file[:len(file)/2] },
	}
	for _, name := range []string{catalogName, pagesName} {
		for kind, damage := range damages {
			o := filled(t, history(1))
			rewriteFile(t, filepath.Join(o.Dir, name), damage)
			tables, err := Open(o, testSchema)
			if err == nil {
				err = errors.Join(tables.Scan(nil, nil, func(_, _ []byte) bool { return true }), tables.Close())
			}
			if !errors.Is(err, variant.ErrCorrupt) {
				t.Errorf("%s %s: %v", name, kind, err)
			}
		}
	}
}

func TestDamagedRowIsReportedToAQuery(t *testing.T) {
	var batch record.Batch
	batch.Put([]byte("e1"), []byte("precious"))
	o := filled(t, []record.Batch{batch})
	rewriteFile(t, filepath.Join(o.Dir, pagesName), func(file []byte) []byte {
		return bytes.Replace(file, []byte("precious"), []byte("spurious"), 1)
	})
	tables, err := Open(o, testSchema)
	check(t, err)
	var query Query
	query.Begin(tables)
	value := query.Get([]byte("e1"))
	if value != nil || !errors.Is(query.Err, variant.ErrCorrupt) {
		t.Errorf("got %q and %v", value, query.Err)
	}
	query.End()
	check(t, tables.Close())
}

func TestLaterFormatIsLeftAlone(t *testing.T) {
	o := filled(t, history(1))
	rewriteFile(t, filepath.Join(o.Dir, catalogName), func(file []byte) []byte {
		file = bytes.Replace(file[:len(file)-4], []byte(catalogFormat), []byte("Ledgerline paged tables 99\n"), 1)
		return binary.LittleEndian.AppendUint32(file, crc32.Checksum(file, castagnoli))
	})
	before := contents(t, o.Dir)
	_, err := Open(o, testSchema)
	if !errors.Is(err, variant.ErrForeignFormat) || !maps.EqualFunc(before, contents(t, o.Dir), slices.Equal) {
		t.Errorf("Open gave %v, or changed a file", err)
	}
}

func rewriteFile(t *testing.T, path string, change func([]byte) []byte) {
	file, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, change(file), 0o600))
}

func contents(t *testing.T, dir string) map[string][]byte {
	entries, err := os.ReadDir(dir)
	check(t, err)
	files := map[string][]byte{}
	for _, entry := range entries {
		files[entry.Name()], err = os.ReadFile(filepath.Join(dir, entry.Name()))
		check(t, err)
	}
	return files
}
