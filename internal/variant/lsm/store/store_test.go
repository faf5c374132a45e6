package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

var filesFlag = flag.Int("files", 2_000_000, "how many files BenchmarkStandby loads")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newOptions(t testing.TB, memoryBytes int64) variant.Options {
	dir := t.TempDir()
	reader := pagecache.New(dir)
	return variant.Options{Dir: dir, MemoryBytes: memoryBytes, Reader: reader, Writer: background.Alone()}
}

func open(t testing.TB, options variant.Options) *Store {
	s, err := Open(options)
	must(t, err)
	return s
}

const filesInDirectory = 50

func fileKey(file int) layout.Key {
	return layout.Entries.Named(uint64(file/filesInDirectory), fmt.Sprintf("%03d-%x", file%filesInDirectory, uint64(file)*0x9e3779b97f4a7c15))
}

func fileNode(file int) []byte {
	random := rand.New(rand.NewPCG(uint64(file), 1))
	var digest []byte
	for range 4 {
		digest = binary.BigEndian.AppendUint64(digest, random.Uint64())
	}
	now := time.Now().UnixNano()
	node := layout.Node{Type: meta.TypeFile, Inode: uint64(file), Version: uint64(file), Ctime: now, Mtime: now, Atime: now, Digest: digest}
	return node.Encode()
}

func entries(from, to, stride int) (batch record.Batch) {
	for file := from; file < to; file += stride {
		batch.Put(fileKey(file).Append(nil), fileNode(file))
	}
	return batch
}

func TestForeignFolderIsLeftAlone(t *testing.T) {
	for _, name := range []string{formatFile, "CURRENT"} {
		options := newOptions(t, 64<<20)
		must(t, os.WriteFile(filepath.Join(options.Dir, name), []byte("ledgerline pebble 3\n"), 0o600))
		_, err := Open(options)
		left, _ := os.ReadDir(options.Dir)
		if !errors.Is(err, variant.ErrForeignFormat) || len(left) != 1 {
			t.Errorf("with a foreign %s: %v, and %d files are left", name, err, len(left))
		}
	}
}

// Taken for another release's, a damaged store would never be rebuilt.
func TestAScribbledFormatIsDamage(t *testing.T) {
	options := newOptions(t, 64<<20)
	must(t, open(t, options).Close())
	must(t, os.WriteFile(filepath.Join(options.Dir, formatFile), []byte("ledger\x9c\x02T\xe1~\x11k\xf0ble 2.3\n"), 0o600))
	_, err := Open(options)
	if !errors.Is(err, variant.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestDamageIsReported(t *testing.T) {
	damages := map[string]func(path string, contents []byte) error{
		"a flipped bit": func(path string, contents []byte) error {
			contents[len(contents)/2] ^= 1
			return os.WriteFile(path, contents, 0o600)
		},
		"half a table": func(path string, contents []byte) error { return os.Truncate(path, int64(len(contents)/2)) },
		"no table":     func(path string, _ []byte) error { return os.Remove(path) },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t, 64<<20)
			s := open(t, options)
			must(t, errors.Join(s.Load(entries(0, 20_000, 1)), s.Flush(), s.Close()))
			tables, _ := filepath.Glob(filepath.Join(options.Dir, filesKind.folder, "*.table"))
			contents, err := os.ReadFile(tables[0])
			must(t, errors.Join(err, damage(tables[0], contents)))
			s, err = Open(options)
			if err == nil {
				defer s.Close()
				err = s.Scan(nil, nil, func(_, _ []byte) bool { return true })
			}
			if !errors.Is(err, variant.ErrCorrupt) {
				t.Errorf("got %v, want corruption", err)
			}
		})
	}
}

// TestUpperLevelsCostNoReads rewrites every other directory of a load, so that two levels span them all.
func TestUpperLevelsCostNoReads(t *testing.T) {
	const files, samples = 200_000, 100
	options := newOptions(t, 256<<20)
	s := open(t, options)
	must(t, s.Load(entries(0, files, 1)))
	loaded := time.Now().UnixNano()
	var changes record.Batch
	for from := 0; from < files; from += 2 * filesInDirectory {
		changes = append(changes, entries(from, from+filesInDirectory, 1)...)
	}
	must(t, errors.Join(s.Apply(1, changes), s.Flush()))
	must(t, s.Close())
	for name, c := range map[string]struct {
		mostReads uint64
		read      func(*Store, layout.Key) error
	}{
		"a missing name": {samples / 10, func(s *Store, key layout.Key) error {
			_, err := s.Fetch(nil, key.Successor())
			return err
		}},
		"a file that has an older version": {samples * 11 / 10, func(s *Store, key layout.Key) error {
			key = fileKey(int(key.Major-1) * filesInDirectory)
			value, err := s.Fetch(nil, key)
			if err == nil && layout.ParseNode(value).Ctime < loaded {
				return fmt.Errorf("%v has its older value", key)
			}
			return err
		}},
		"the first entry of a directory": {samples * 11 / 10, func(s *Store, key layout.Key) error {
			_, err := s.FetchRange(nil, layout.Entries.Of(key.Major), 1, 1)
			return err
		}},
	} {
		s = open(t, options)
		reader := options.Reader.(*pagecache.Reader)
		before := reader.Reads()
		for sample := range samples {
			must(t, c.read(s, fileKey(sample*files/samples+filesInDirectory)))
		}
		reads := reader.Reads() - before
		if reads > c.mostReads {
			t.Errorf("%s: %d reads for %d", name, reads, samples)
		}
		must(t, s.Close())
	}
}

// TestDirectoryCacheIsNeverWrong gives the cache several times what it can hold.
func TestDirectoryCacheIsNeverWrong(t *testing.T) {
	cache := newDirectoryCache(0)
	truth := map[string][]byte{}
	random := rand.New(rand.NewPCG(1, 1))
	var unknown int
	for range 400_000 {
		key := []layout.Table{layout.Directories, layout.Parents}[random.IntN(2)].Of(random.Uint64N(60_000))
		value, known := cache.find(key, key.Hash())
		if known && !bytes.Equal(value, truth[key.Encoded()]) {
			t.Fatalf("%v is %x in the cache, and %x in truth", key, value, truth[key.Encoded()])
		}
		if !known && key.Table == layout.Directories {
			unknown++
		}
		_, err := cache.fill(key, func(layout.Key) ([]byte, error) {
			stale := truth[key.Encoded()]
			if random.IntN(2) == 0 {
				truth[key.Encoded()] = slices.Repeat([]byte{byte(random.Uint32())}, 200*random.IntN(4))
				cache.follow(key, truth[key.Encoded()], random.IntN(2) == 0)
			}
			return append([]byte(nil), stale...), nil
		})
		must(t, err)
	}
	if unknown == 0 {
		t.Error("no directory was ever evicted")
	}
}

// BenchmarkStandby resyncs a store, scans it, and applies a minute of checkpoints of evenly spread writes as fast as it can.
func BenchmarkStandby(b *testing.B) {
	const filesInBatch, writesInCheckpoint, checkpoints = 50_000, 21_000, 240
	files := *filesFlag
	var batches []record.Batch
	for from := 0; from < files; from += filesInBatch {
		var backlinks record.Batch
		for file := from; file < from+filesInBatch; file++ {
			key := fileKey(file)
			backlinks.Put(layout.Backlink(uint64(file), layout.Place{Directory: key.Major, Name: key.Name()}).Append(nil), nil)
		}
		batches = append(batches, entries(from, from+filesInBatch, 1), backlinks)
	}
	slices.SortFunc(batches, func(x, y record.Batch) int { return bytes.Compare(x[2:20], y[2:20]) })
	s := open(b, newOptions(b, 4<<30))
	defer s.Close()

	began := time.Now()
	for _, batch := range batches {
		must(b, s.Load(batch))
	}
	must(b, errors.Join(s.Apply(1, nil), s.Flush()))
	b.ReportMetric(float64(files)/time.Since(began).Seconds(), "loaded/s")

	began = time.Now()
	must(b, s.Scan(nil, nil, func(_, _ []byte) bool { return true }))
	b.ReportMetric(float64(files)/time.Since(began).Seconds(), "scanned/s")

	random := rand.New(rand.NewPCG(1, 1))
	var total, slowest time.Duration
	for checkpoint := range checkpoints {
		stride := files / writesInCheckpoint
		changes := entries(random.IntN(stride), files, stride)
		began = time.Now()
		must(b, s.Apply(uint64(2+checkpoint), changes))
		total += time.Since(began)
		slowest = max(slowest, time.Since(began))
	}
	b.ReportMetric(writesInCheckpoint*checkpoints/total.Seconds(), "applied/s")
	b.ReportMetric(slowest.Seconds()*1000, "ms/slowest-apply")
}

// TestReplayLeavesALaterTreeAlone crashes twice. The first leaves the trees at different marks, and the second cuts the replay short.
func TestReplayLeavesALaterTreeAlone(t *testing.T) {
	options := newOptions(t, 64<<20)
	older := entries(0, 1, 1)
	newer := entries(0, 1, 1)
	s := open(t, options)
	must(t, errors.Join(s.Apply(1, older), s.Apply(2, newer), s.Apply(3, nil), s.engineOf[layout.Entries].Flush(), s.Close()))
	s = open(t, options)
	must(t, errors.Join(s.Apply(1, older), s.engineOf[layout.Entries].Flush(), s.Apply(2, newer)))
	for _, table := range []layout.Table{layout.Globals, layout.Directories, layout.Backlinks} {
		must(t, s.engineOf[table].Flush())
	}
	must(t, s.Close())

	s = open(t, options)
	defer s.Close()
	oldest, newest := s.Marks()
	must(t, s.Apply(3, nil))
	value, err := s.Fetch(nil, fileKey(0))
	want, _, _ := newer.Next()
	if oldest != 2 || newest != 3 || err != nil || !bytes.Equal(value, want.Value) {
		t.Errorf("with marks %d and %d the record is %x, %v, want %x", oldest, newest, value, err, want.Value)
	}
}
