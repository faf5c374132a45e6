package fault

import (
	"errors"
	"os"
	"syscall"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/osdisk"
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
	if _, simulated := f.(forgetful); simulated {
		return file{f, d.in, nil}, nil
	}
	losses, err := lossesOf(d.FS, name)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return file{f, d.in, losses}, nil
}

// Remove takes a real file's list of losses with it.
func (d folder) Remove(name string) error {
	if _, real := d.FS.(osdisk.Dir); real {
		return errors.Join(d.FS.Remove(listOf(name)), d.FS.Remove(name))
	}
	return d.FS.Remove(name)
}

// forgetful is a simulated file, which can lose the pages of a failed sync by itself.
type forgetful interface{ LoseUnsynced() }

type file struct {
	disk.File
	in *Injector
	// losses is nil for a forgetful file.
	losses *losses
}

// WriteAt on a full disk leaves half of the write behind.
func (f file) WriteAt(p []byte, offset int64) (int, error) {
	f.awaitDisk()
	if f.losses != nil {
		f.losses.beforeWrite(f.File, p, offset, f.in.find(FailSyncs) != nil)
	}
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
		return errors.Join(os.NewSyscallError("fdatasync", syscall.EIO), f.loseUnsynced())
	}
	if s := f.in.find(SlowSyncs); f.in.Sleep != nil && f.in.strike(s) {
		f.in.Sleep(s.Span)
	}
	err := f.File.Sync()
	if err != nil || f.losses == nil {
		return err
	}
	return f.losses.synced()
}

func (f file) loseUnsynced() error {
	if f.losses != nil {
		return f.losses.syncFailed()
	}
	f.File.(forgetful).LoseUnsynced()
	return nil
}
