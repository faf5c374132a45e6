package simdisk

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"ledgerline/internal/core/disk"
)

func TestAPowerCutTearsOnlyWhatWasNotSynced(t *testing.T) {
	synced, unsynced := bytes.Repeat([]byte("s"), 100), bytes.Repeat([]byte("u"), 1000)
	var lost, torn, kept bool
	for seed := range uint64(50) {
		d := New(1 << 10)
		f, _ := d.Open("a/b")
		f.WriteAt(synced, 0)
		f.Sync()
		f.WriteAt(unsynced, int64(len(synced)))
		if !d.Holds("a", synced) || d.Holds("a", []byte("u")) || d.Backup().Holds("a", []byte("u")) {
			t.Fatal("the disk does not tell what is synced from what is not")
		}
		d.CutPower(rand.New(rand.NewPCG(seed, 0)))
		data, _ := disk.ReadFile(d, "a/b")
		if !bytes.HasPrefix(data, synced) {
			t.Fatalf("synced bytes were lost: %q", data)
		}
		n := bytes.Count(data, []byte("u"))
		lost, torn, kept = lost || n == 0, torn || n > 0 && bytes.Contains(data, []byte{0}), kept || n == len(unsynced)
	}
	if !lost || !torn || !kept {
		t.Errorf("lost %v, torn %v, kept %v: want each at some seed", lost, torn, kept)
	}
}

func TestRemoveTakesAFolderAndNotItsNamesakes(t *testing.T) {
	d := New(1 << 10)
	for _, name := range []string{"store/1", "store/sub/2", "stores"} {
		disk.Replace(d, name, []byte("x"))
	}
	if names, _ := d.List("store"); len(names) != 2 || names[1] != "sub" {
		t.Errorf("listed %q", names)
	}
	if d.Remove("store"); d.Holds("store", []byte("x")) || !d.Holds("stores", []byte("x")) {
		t.Error("the wrong files were removed")
	}
}

func TestNoSyncMakesUpForOneThatFailed(t *testing.T) {
	d := New(1 << 10)
	f, _ := d.Open("a/b")
	f.WriteAt([]byte("lost"), 0)
	d.Before = func(Op, string) error { return syscall.EIO }
	f.Sync()
	d.Before = nil
	f.WriteAt([]byte("kept"), 4)
	f.Sync()
	if data, _ := disk.ReadFile(d, "a/b"); string(data) != "lostkept" {
		t.Errorf("before the power cut it holds %q", data)
	}
	d.CutPower(rand.New(rand.NewPCG(1, 0)))
	if data, _ := disk.ReadFile(d, "a/b"); string(data) != "\x00\x00\x00\x00kept" {
		t.Errorf("after the power cut it holds %q", data)
	}
}
