package backup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"ledgerline/internal/core/backup/format"
	"ledgerline/meta"
)

// writeOldBackup writes one of the first specification whose root holds so many directories, each with one file.
func writeOldBackup(t *testing.T, directories uint64) *io.SectionReader {
	file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	w := format.NewWriter(file)
	w.Begin(format.Cell{Name: "cell-0"})
	one := state{}
	flush := func() {
		for key, value := range one {
			w.Put([]byte(key), []byte(value))
		}
		clear(one)
	}
	name := func(i uint64) string { return fmt.Sprintf("%0100d", i) }
	for i := range directories {
		one.oldEntry(meta.Root, name(i), 2+2*i, meta.TypeDirectory)
		flush()
	}
	for i := range directories {
		one.oldEntry(2+2*i, "f", 3+2*i, meta.TypeFile)
		flush()
	}
	w.Put([]byte("g"), encoder{}.uint(2+2*directories, 0, 0, 1, 1))
	one.oldInode(meta.Attr{Inode: meta.Root, Type: meta.TypeDirectory, Nlink: 2 + directories, Size: directories, Parent: meta.Root})
	flush()
	for i := range directories {
		one.oldInode(meta.Attr{Inode: 2 + 2*i, Type: meta.TypeDirectory, Nlink: 2, Size: 1, Parent: meta.Root, Text: name(i)})
		flush()
		one.oldInode(meta.Attr{Inode: 3 + 2*i, Type: meta.TypeFile, Nlink: 1, Text: name(i)})
		flush()
	}
	_, _ = w.End() // the reader would find a failure
	size, _ := file.Seek(0, io.SeekCurrent)
	return io.NewSectionReader(file, 0, size)
}

// Short runs make a small backup meet the bounds that a sorter otherwise meets at gigabytes.
func TestMemoryDoesNotGrowWithTheFiles(t *testing.T) {
	const few, many, allowedPerInode = 30_000, 120_000, 16
	peakBytes := func(directories uint64) (peak uint64) {
		job := testJob(t)
		job.Scratch.RunBytes = 32 << 10
		job.Progress = func(Progress) {
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			peak = max(peak, memory.HeapAlloc)
		}
		file := writeOldBackup(t, directories)
		reports, digest, err := job.CheckFile(t.Context(), file)
		if err != nil || reports[0].Problems > 0 {
			t.Fatal(reports, err)
		}
		err = job.Seed(t.Context(), file, digest, time.Now(), [][]string{{t.TempDir()}})
		if err != nil {
			t.Fatal(err)
		}
		return peak
	}
	small := peakBytes(few)
	large := peakBytes(many)
	t.Logf("%d inodes took %d bytes, and %d took %d", 2*few, small, 2*many, large)
	if large > small+2*(many-few)*allowedPerInode {
		t.Error("that grows with the files")
	}
}
