package blob

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/lab/nosyscall"
)

func folderIn(t *testing.T, dir string) *folder {
	err := errors.Join(os.MkdirAll(filepath.Join(dir, "cluster/00"), 0o700), os.Mkdir(filepath.Join(dir, cellsDir("cluster")), 0o700))
	if err != nil {
		t.Fatal(err)
	}
	f := &folder{path: dir}
	f.bounded()
	return f
}

func filled(size int) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(bytes.Repeat([]byte{1}, size)), 0, int64(size))
}

func TestContentsLeaveADiskItsReserve(t *testing.T) {
	const diskBytes, inodes = 16 << 20, 200
	whole := func(f *folder, name string, size int) error { return f.put(t.Context(), name, filled(size)) }
	staged := func(f *folder, name string, size int) error {
		s, err := f.stage(t.Context(), name)
		if err != nil {
			return err
		}
		defer s.(*stagedFile).file.Close()
		return s.putPart(t.Context(), 0, 0, bytes.Repeat([]byte{1}, size))
	}
	for _, save := range []func(*folder, string, int) error{whole, staged} {
		for _, size := range []int{1, 1 << 20, 14 << 20} {
			dir := t.TempDir()
			err := unix.Mount("small", dir, "tmpfs", 0, fmt.Sprint("size=", diskBytes, ",nr_inodes=", inodes))
			if err != nil {
				t.Skip("a small disk needs root: ", err)
			}
			t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
			f := folderIn(t, filepath.Join(dir, "contents"))
			err = f.trySaving("cluster")
			if err != nil {
				t.Errorf("the trial of an empty disk gives %v", err)
			}
			for i := 0; err == nil; i++ {
				err = save(f, fmt.Sprint("cluster/00/", i), size)
			}
			var left unix.Statfs_t
			if !errors.Is(err, syscall.ENOSPC) || unix.Statfs(dir, &left) != nil || left.Ffree < inodes/4 || left.Bavail*uint64(left.Bsize) < diskBytes/4 {
				t.Errorf("blobs of %d bytes left %d blocks and %d inodes, and then gave %v", size, left.Bavail, left.Ffree, err)
			}
			for i := 0; whole(f, fmt.Sprint("cluster/00/last", i), blockBytes) == nil; i++ {
			}
			err = f.trySaving("cluster")
			if !errors.Is(err, errReserve) {
				t.Errorf("after blobs of %d bytes, the trial gives %v", size, err)
			}
			err = whole(f, cellsDir("cluster")+"/note", 2<<20)
			if err != nil {
				t.Errorf("a collection's note gives %v", err)
			}
		}
	}
}

func TestACrowdOfBlobsNeedsNoSyncFileRange(t *testing.T) {
	f := folderIn(t, t.TempDir())
	f.crowdedAt.Store(new(time.Now().Add(time.Hour)))
	err := nosyscall.Run(unix.SYS_SYNC_FILE_RANGE, unix.ENOSYS, func() error { return f.put(t.Context(), "cluster/00/blob", filled(1)) })
	if err != nil {
		t.Error(err)
	}
}
