package warden

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/disposal"
	"ledgerline/internal/daemon/osdisk"
)

// oldStore is the whole folder of a decommissioned incarnation, under a name that ends
// with that incarnation. It lies beside the executor's folder, and so out of its reach.
type oldStore struct {
	// path is empty if there is none.
	path        string
	incarnation uint64
}

const AsideMark = ".aside-"

// The obstacles to setting a store aside. Status shows them to any client, so they name no path.
var (
	errNoRoom     = errors.New("its disk has no room for a second store")
	errMountPoint = errors.New("its folder is a mount point, which cannot be set aside")
)

// maxSymlinks is the kernel's own limit.
const maxSymlinks = 40

// target follows an operator's symlinks to another disk, even if the folder there is missing.
func (f folder) target() string {
	path := string(f)
	for range maxSymlinks {
		next, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(next) {
			next = filepath.Join(filepath.Dir(path), next)
		}
		path = filepath.Clean(next)
	}
	return path
}

// PlaceOf returns where a node's folder really is, and so beside what its store is set aside.
func PlaceOf(dir string) string { return folder(dir).target() }

// oldStore finds the store that is set aside, if any.
func (f folder) oldStore() oldStore {
	parent, own := filepath.Split(f.target())
	names, _ := osdisk.Dir(parent).List(".") // a folder that cannot be read takes no rename either
	for _, name := range names {
		number, ok := strings.CutPrefix(name, own+AsideMark)
		incarnation, err := strconv.ParseUint(number, 10, 64)
		if ok && err == nil {
			return oldStore{filepath.Join(parent, name), incarnation}
		}
	}
	return oldStore{}
}

// setStoreAside leaves the executor an empty folder, and destroys nothing. It takes one
// rename, and after a crash it may be called again for the same incarnation.
func (f folder) setStoreAside(incarnation uint64) error {
	names, err := osdisk.Dir(f).List(".")
	if err != nil && !disk.IsUnreadable(err) {
		return withoutPath(err)
	}
	if err == nil && len(names) == 0 {
		return withoutPath(f.create())
	}
	if f.oldStore().path != "" {
		return disposal.ErrOneIsAside
	}
	target := f.target()
	if !hasRoomForAnother(target) {
		return errNoRoom
	}
	parent, own := filepath.Split(target)
	aside := fmt.Sprint(own, AsideMark, incarnation)
	err = osdisk.Dir(parent).Rename(own, aside)
	if errors.Is(err, syscall.EBUSY) {
		return errMountPoint
	}
	if err != nil {
		return withoutPath(err)
	}
	// The next incarnation runs as the same user as the last.
	aside = filepath.Join(parent, aside)
	return withoutPath(errors.Join(os.Lchown(aside, os.Geteuid(), -1), os.Chmod(aside, 0o700), f.create()))
}

// create makes the folder if it is missing.
func (f folder) create() error {
	target := f.target()
	err := os.MkdirAll(target, 0o700)
	if err != nil {
		return err
	}
	return syncPath(filepath.Dir(target))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func withoutPath(err error) error {
	var errno syscall.Errno
	if errors.As(err, &errno) {
		return fmt.Errorf("its folder cannot be set aside (%w)", errno)
	}
	return err
}

// hasRoomForAnother reports whether a folder's disk could take as much again, and a quarter more for an engine to work in.
func hasRoomForAnother(dir string) bool {
	used := spaceOf(context.Background(), dir).Bytes
	var space syscall.Statfs_t
	err := syscall.Statfs(dir, &space)
	return err == nil && space.Bavail*uint64(space.Bsize) >= used+used/4
}

func (o oldStore) delete(ctx context.Context) error {
	parent, name := filepath.Split(o.path)
	return errors.Join(osdisk.Dir(o.path).WipeUntil(ctx), osdisk.Dir(parent).RemoveUntil(ctx, name))
}
