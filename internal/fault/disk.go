package fault

import (
	"errors"
	"os"
	"syscall"

	"ledgerline/internal/daemon/disk"
)

var errSabotage = errors.New("the executor has deleted its own data, as it was told to")

// sabotage deletes what the executor has newly been told to, and reports whether there was any.
func (n *Node) sabotage() bool {
	journal := n.deleteOnce(DeleteJournal, "journal")
	store := n.deleteOnce(DeleteStore, "store")
	return journal || store
}

func (n *Node) deleteOnce(kind Kind, dir string) bool {
	s := n.in.find(kind)
	if s == nil || n.in.hasStruck(s) {
		return false
	}
	n.in.strike(s)
	_ = n.Env.Disk().Remove(dir) // a file that a job writes meanwhile may stay
	return true
}

// Disk decorates a node's folder.
func (in *Injector) Disk(fs disk.FS) disk.FS { return folder{fs, in} }

type folder struct {
	disk.FS
	in *Injector
}

func (d folder) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return file{f, d.in}, nil
}

type file struct {
	disk.File
	in *Injector
}

// WriteAt on a full disk leaves half of the write behind.
func (f file) WriteAt(p []byte, offset int64) (int, error) {
	f.awaitDisk()
	if !f.in.strikes(FullDisk) {
		return f.File.WriteAt(p, offset)
	}
	n, _ := f.File.WriteAt(p[:len(p)/2], offset)
	return n, os.NewSyscallError("pwrite", syscall.ENOSPC)
}

func (f file) awaitDisk() {
	for f.in.Sleep != nil && f.in.strikes(HungDisk) {
		f.in.Sleep(stallFor)
	}
}

func (f file) Sync() error {
	f.awaitDisk()
	if f.in.strikes(FailSyncs) {
		return os.NewSyscallError("fdatasync", syscall.EIO)
	}
	if s := f.in.find(SlowSyncs); f.in.Sleep != nil && f.in.strike(s) {
		f.in.Sleep(s.Span)
	}
	return f.File.Sync()
}
