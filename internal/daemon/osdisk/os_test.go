package osdisk

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/lab/nosyscall"
)

func TestASyncOfADeletedFileFails(t *testing.T) {
	dir := Dir(t.TempDir())
	f, err := dir.Open("log/0000.log")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	err = dir.Remove("log")
	if err != nil {
		t.Fatal(err)
	}
	if f.Sync() == nil {
		t.Error("a sync vouched for a file that no restart will find")
	}
}

// The call that waits for a piece is made to fail, which shows who makes it.
func TestOnlyAPacedFileWaitsForItsPieces(t *testing.T) {
	dir := Dir(t.TempDir())
	for folder, paced := range map[disk.FS]bool{dir: false, Holding{dir}: false, disk.Paced{FS: dir}: true} {
		f, err := folder.Open("log/0000.log")
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		err = nosyscall.Run(unix.SYS_SYNC_FILE_RANGE, unix.EDOM, func() error {
			_, err := f.WriteAt(make([]byte, 2*bulkBytes), 0)
			return err
		})
		if paced && !errors.Is(err, unix.EDOM) || !paced && err != nil {
			t.Errorf("a large write in a %T gives %v", folder, err)
		}
	}
}
