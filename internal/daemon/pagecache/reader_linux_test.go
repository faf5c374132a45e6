package pagecache

import (
	"bytes"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/variant"
)

const (
	block      = variant.BlockBytes
	fileBlocks = 64
	tailBytes  = 100
)

// eachWay runs a test on a file that was written but not synced, and on one of which the cache holds only every third block.
func eachWay(t *testing.T, test func(t *testing.T, r *Reader, f variant.File, contents []byte)) {
	for _, way := range []string{"unsynced", "patchy"} {
		t.Run(way, func(t *testing.T) {
			dir := t.TempDir()
			contents := make([]byte, fileBlocks*block+tailBytes)
			rand.Read(contents)
			err := os.WriteFile(filepath.Join(dir, "f"), contents, 0o600)
			if err != nil {
				t.Fatal(err)
			}
			r := New(dir)
			f, err := r.Open("f")
			if err != nil {
				t.Fatal(err)
			}
			defer f.Close()
			if way == "patchy" {
				keepEveryThirdBlock(t, f.(*file))
			}
			test(t, r, f, contents)
		})
	}
}

func keepEveryThirdBlock(t *testing.T, f *file) {
	err := errors.Join(f.Sync(), unix.Fadvise(f.descriptor, 0, 0, unix.FADV_DONTNEED))
	for offset := int64(0); err == nil && offset < fileBlocks*block; offset += 3 * block {
		_, err = f.ReadAt(make([]byte, block), offset)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestCallersWithDeepBatchesGetTheirOwnBlocks(t *testing.T) {
	eachWay(t, func(t *testing.T, r *Reader, f variant.File, contents []byte) {
		var callers sync.WaitGroup
		for _, length := range []int{0, 1, 7, 300, 300, 700} {
			callers.Go(func() {
				batch := make([]variant.Read, length)
				for i := range batch {
					batch[i] = variant.Read{File: f, Offset: mathrand.Int64N(fileBlocks+2) * block, Into: r.Buffer(1 + i%5)}
					if i%2 != 0 {
						batch[i].Offset += mathrand.Int64N(block)
						batch[i].Into = batch[i].Into[mathrand.IntN(block):]
					}
				}
				err := r.Read(batch)
				if err != nil {
					t.Error(err)
				}
				for _, read := range batch {
					start := min(int(read.Offset), len(contents))
					want := contents[start:min(start+len(read.Into), len(contents))]
					if !bytes.Equal(read.Into[:read.Filled], want) {
						t.Errorf("%d bytes at %d gave %d that are not the file's %d", len(read.Into), read.Offset, read.Filled, len(want))
						return
					}
				}
			})
		}
		callers.Wait()
	})
}

func TestABadReadFailsItsBatchAndNoLaterOne(t *testing.T) {
	eachWay(t, func(t *testing.T, r *Reader, f variant.File, _ []byte) {
		good := variant.Read{File: f, Into: r.Buffer(1)}
		for name, bad := range map[string]variant.Read{
			"a negative offset": {File: f, Offset: -block, Into: r.Buffer(1)},
			"no bytes":          {File: f},
		} {
			err := r.Read([]variant.Read{good, bad, {File: f, Into: r.Buffer(1)}})
			if err == nil {
				t.Errorf("%s was read", name)
			}
		}
		err := r.Read([]variant.Read{good})
		if err != nil {
			t.Error(err)
		}
	})
}

// A read across the file's end is never filled at the first try, whatever the cache holds.
func TestOnlySoManyMissesAreStartedAtOnce(t *testing.T) {
	eachWay(t, func(t *testing.T, r *Reader, f variant.File, contents []byte) {
		batch := make([]variant.Read, 2*machineDepth+1)
		for i := range batch {
			batch[i] = variant.Read{File: f, Offset: fileBlocks * block, Into: r.Buffer(1)}
		}
		if started, _ := r.start(batch); started != machineDepth {
			t.Errorf("the first caller started %d", started)
		}
		if started, _ := r.start(batch); started != 1 {
			t.Errorf("the second caller started %d", started)
		}
		held := r.inFlight.Load()
		err := r.Read(batch)
		if err != nil {
			t.Fatal(err)
		}
		for i, read := range batch {
			if !bytes.Equal(read.Into[:read.Filled], contents[read.Offset:]) {
				t.Fatalf("beside those, read %d got %d bytes, or the wrong ones", i, read.Filled)
			}
		}
		if left := r.inFlight.Load() - held; left != 0 {
			t.Errorf("%d reads still count as in flight", left)
		}
	})
}
