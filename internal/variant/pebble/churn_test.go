package pebble

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/record"
)

// Each flush stands for ten seconds in which a quarter of all files are replaced. What
// the tier holds, on disk and in memory, must not grow with what has passed through it.
func TestChurnLevelsOff(t *testing.T) {
	const files, flushes, bytesPerFile = 8000, 12 * compactedFlushes, 100
	tier, random := openTier(t, 64<<20), rand.New(rand.NewPCG(13, 14))
	inodes, lastInode := make([]uint64, files), uint64(0)
	for flush := range uint64(flushes) {
		var changes record.Batch
		for i := range inodes {
			if flush > 0 && random.IntN(4) > 0 {
				continue
			}
			changes.Delete(key{tableEntry, uint64(i % 50), fmt.Sprint("a file's name ", inodes[i])}.append(nil))
			changes.Delete(key{table: tableInode, number: inodes[i]}.append(nil))
			lastInode++
			inodes[i] = lastInode
			changes.Put(key{tableEntry, uint64(i % 50), fmt.Sprint("a file's name ", inodes[i])}.append(nil), []byte("inode"))
			changes.Put(key{table: tableInode, number: inodes[i]}.append(nil), []byte(strings.Repeat("r", 50)))
		}
		tier.apply(flush+1, []record.Batch{changes.Sorted()})
		check(t, tier.flush(nil))
		awaitCompactions(t, tier)

		// At worst the files, and the flushes that a compaction is waiting for.
		const limitBytes = files * bytesPerFile * (2 + compactedFlushes/2)
		v := tier.view.Load()
		if disk, open := tableBytes(t, tier.dir), v.files.sizeBytes(); max(disk, open) > limitBytes {
			t.Fatalf("after flush %d the disk holds %d bytes and the view %d; the limit is %d", flush, disk, open, limitBytes)
		}
		if len(v.open.runs)+len(v.sealed.runs) > 0 {
			t.Fatalf("flush %d left runs in memory", flush)
		}
	}
}

// awaitCompactions returns once none is due, and the files that they replaced are gone.
func awaitCompactions(t *testing.T, tier *durableTier) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		m := tier.db.Metrics()
		if m.Levels[0].Sublevels < compactedFlushes && m.Compact.NumInProgress == 0 && tableBytes(t, tier.dir) == m.Total().TablesSize {
			return
		}
	}
	t.Fatal("compactions never came to rest")
}

func tableBytes(t *testing.T, dir string) (total int64) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	check(t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil { // it may have just been removed
			total += info.Size()
		}
	}
	return total
}

func (s *fileSet) sizeBytes() (total int64) {
	for _, f := range s.byPath {
		total += f.sizeBytes
	}
	return total
}
