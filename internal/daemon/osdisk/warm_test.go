package osdisk

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// coldFileBytes ends in the middle of a piece.
const coldFileBytes = 2*warmPieceBytes + warmPieceBytes/2

// coldFolder has two files that are not in the page cache, a pipe, and a link to a third such file elsewhere.
func coldFolder(t *testing.T) (folder Dir, own []string, outside string) {
	top := t.TempDir()
	dir := filepath.Join(top, "store")
	own = []string{filepath.Join(dir, "a"), filepath.Join(dir, "below", "b")}
	outside = filepath.Join(top, "outside")
	contents := make([]byte, coldFileBytes)
	err := errors.Join(MakeDir(filepath.Join(dir, "below")), os.WriteFile(own[0], contents, 0o600), os.WriteFile(own[1], contents, 0o600),
		os.WriteFile(outside, contents, 0o600), os.Symlink(outside, filepath.Join(dir, "link")), unix.Mkfifo(filepath.Join(dir, "pipe"), 0o600),
		Dir(top).Settle())
	if err != nil {
		t.Fatal(err)
	}
	if cachedBytes(t, own[0], own[1], outside) > 0 {
		t.Skip("this file system keeps its files in memory")
	}
	return Dir(dir), own, outside
}

func cachedBytes(t *testing.T, names ...string) (bytes int) {
	for _, name := range names {
		f, err := os.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		mapped, err := unix.Mmap(int(f.Fd()), 0, coldFileBytes, unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			t.Fatal(err)
		}
		pages := make([]byte, coldFileBytes/os.Getpagesize())
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), coldFileBytes, uintptr(unsafe.Pointer(&pages[0])))
		err = errors.Join(unix.Munmap(mapped), f.Close())
		if errno != 0 || err != nil {
			t.Fatal(errno, err)
		}
		for _, page := range pages {
			bytes += int(page&1) * os.Getpagesize()
		}
	}
	return bytes
}

func TestWarmingReadsItsShareAndMoreWhileMemoryIsSpare(t *testing.T) {
	for name, c := range map[string]struct {
		share, want int
		isSpare     bool
	}{
		"it fits":         {share: 2 * coldFileBytes, want: 2 * coldFileBytes},
		"it is too large": {share: warmPieceBytes, want: warmPieceBytes},
		"memory is spare": {share: warmPieceBytes, isSpare: true, want: 2 * coldFileBytes},
	} {
		t.Run(name, func(t *testing.T) {
			folder, own, outside := coldFolder(t)
			Warming{ShareBytes: int64(c.share), Neighbours: 1}.run(t.Context(), folder, func() bool { return c.isSpare })
			if got := cachedBytes(t, own...); got != c.want {
				t.Errorf("%d bytes are in the cache, and not %d", got, c.want)
			}
			if got := cachedBytes(t, outside); got != 0 {
				t.Errorf("%d bytes were read through a link", got)
			}
		})
	}
}

func TestWarmingThatIsStoppedReadsNoFurtherPiece(t *testing.T) {
	folder, own, _ := coldFolder(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	Warming{}.run(ctx, folder, func() bool {
		stop()
		return true
	})
	if got := cachedBytes(t, own...); got != warmPieceBytes {
		t.Errorf("%d bytes were read, and not the one piece under way", got)
	}
}

func TestALaterPassFetchesWhatTheCacheLostWhileMemoryIsSpare(t *testing.T) {
	for name, c := range map[string]struct {
		want    int
		isSpare bool
	}{
		"memory is spare": {isSpare: true, want: 2 * coldFileBytes},
		"memory is short": {},
	} {
		t.Run(name, func(t *testing.T) {
			folder, own, _ := coldFolder(t)
			passes := 0
			Warming{ShareBytes: 2 * coldFileBytes}.keep(t.Context(), folder, func() bool { return c.isSpare }, func() bool {
				passes++
				if passes == 1 {
					if err := folder.Settle(); err != nil {
						t.Fatal(err)
					}
				}
				return passes == 1
			})
			if got := cachedBytes(t, own...); got != c.want {
				t.Errorf("%d bytes are in the cache, and not %d", got, c.want)
			}
		})
	}
}

func TestWarmingLetsGoOfAFileThatIsDeleted(t *testing.T) {
	folder, own, _ := coldFolder(t)
	pieces := 0
	Warming{}.run(t.Context(), folder, func() bool {
		pieces++
		_, _ = os.Remove(own[0]), os.Remove(own[1])
		return true
	})
	if pieces != 1 {
		t.Errorf("%d pieces were read, and not the one under way", pieces)
	}
}
