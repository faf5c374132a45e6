package pagecache

import (
	"bufio"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/variant"
)

var (
	dirFlag    = flag.String("reads.dir", "", "keep the benchmark's file in this folder, and use it again if it is there")
	blocksFlag = flag.Int64("reads.blocks", 4096, "how many blocks of that file are read")
)

// BenchmarkReads reports what a read costs. For misses, run it in a memory cgroup that is smaller than its file.
func BenchmarkReads(b *testing.B) {
	dir, blocks := *dirFlag, *blocksFlag
	if dir == "" {
		dir = b.TempDir()
	}
	err := writeOffsets(filepath.Join(dir, "offsets"), blocks*block)
	if err != nil {
		b.Fatal(err)
	}
	r := New(dir)
	f, err := r.Open("offsets")
	if err != nil {
		b.Fatal(err)
	}
	defer f.Close()
	uniform := func() int64 { return rand.Int64N(blocks) }
	// Zipf's law, with the ranks scattered over the file by a prime.
	skewed := func() int64 { return int64(math.Pow(float64(blocks), rand.Float64())) * 1_000_003 % blocks }
	for _, length := range []int{1, 4, 32} {
		b.Run(fmt.Sprint("uniform/", length), func(b *testing.B) { timeReads(b, r, f, length, uniform) })
		b.Run(fmt.Sprint("skewed/", length), func(b *testing.B) { timeReads(b, r, f, length, skewed) })
	}
}

// writeOffsets makes a file in which every eight bytes hold their own offset.
func writeOffsets(path string, size int64) error {
	if info, err := os.Stat(path); err == nil && info.Size() >= size {
		return nil
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	for offset := int64(0); err == nil && offset < size; offset += 8 {
		_, err = w.Write(binary.LittleEndian.AppendUint64(w.AvailableBuffer(), uint64(offset)))
	}
	return errors.Join(err, w.Flush(), f.Sync(), f.Close())
}

func timeReads(b *testing.B, r *Reader, f variant.File, length int, draw func() int64) {
	timeBefore, blocksBefore := usage(b)
	b.RunParallel(func(pb *testing.PB) {
		batch := make([]variant.Read, length)
		for i := range batch {
			batch[i] = variant.Read{File: f, Into: r.Buffer(1)}
		}
		for pb.Next() {
			for i := range batch {
				batch[i].Offset = draw() * block
			}
			err := r.Read(batch)
			for _, read := range batch {
				if err != nil || read.Filled != block || binary.LittleEndian.Uint64(read.Into) != uint64(read.Offset) {
					b.Errorf("the block at %d was not read: %v", read.Offset, err)
					return
				}
			}
		}
	})
	timeAfter, blocksAfter := usage(b)
	reads := float64(b.N * length)
	b.ReportMetric(float64(timeAfter-timeBefore)/1000/reads, "cpu-µs/read")
	b.ReportMetric(float64(blocksAfter-blocksBefore)/reads, "disk-blocks/read")
	b.ReportMetric(reads/b.Elapsed().Seconds(), "reads/s")
}

func usage(b *testing.B) (nanoseconds, diskBlocks int64) {
	var u unix.Rusage
	err := unix.Getrusage(unix.RUSAGE_SELF, &u)
	if err != nil {
		b.Fatal(err)
	}
	return u.Utime.Nano() + u.Stime.Nano(), int64(u.Inblock) * 512 / block
}
