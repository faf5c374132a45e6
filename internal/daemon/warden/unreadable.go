package warden

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/osdisk"
)

// A node that meets a bad sector ends, in whatever way and however long after its start, and would meet it again. So its
// warden looks for one. A monitor or a gateway then begins anew as after a lost disk, and of an executor the monitors are told.
// The warden deletes nothing for it, and waits while the whole disk fails, which often heals.

const (
	// failuresPerScan is after how many failures in a row the folder is read. The first so many take about 7 s.
	failuresPerScan = 10
	// restsPerScan is how many times as long as it took to find nothing an executor's folder is then left alone.
	restsPerScan = 4
	// unreadableMark follows the name of a folder that was set aside whole.
	unreadableMark = ".unreadable-"
)

// leaveBadSectors follows each instance, and each failure to begin one.
func (sv *supervisor) leaveBadSectors(ctx context.Context) {
	if sv.node.Kind == node.Executor || sv.failures == 0 || sv.failures%failuresPerScan != 0 {
		return
	}
	var err error
	switch ofNames, ofContents := osdisk.Dir(sv.folder).Scan(ctx, asideDir); {
	case ofNames != nil:
		sv.log.Warn("setting the unreadable folder aside", "error", ofNames)
		err = sv.folder.replace()
	case ofContents != nil:
		sv.log.Warn("setting the unreadable data aside", "error", ofContents)
		err = sv.folder.tryDisk()
		if err == nil {
			err = sv.folder.setAside()
		}
	}
	if err != nil {
		sv.log.Error("cannot set it aside: check or replace the disk", "error", err)
	}
}

// inspect reads an executor's folder after its failures, until ctx ends. The executor runs on meanwhile, since a large store takes long.
func (sv *supervisor) inspect(ctx context.Context) {
	for {
		select {
		case <-sv.failed:
		case <-ctx.Done():
			return
		}
		began, s := time.Now(), sv.read()
		if s.hasBadSector() {
			continue
		}
		found := badSectorIn(ctx, sv.folder)
		if found != nil {
			sv.log.Warn("its folder has a bad sector", "incarnation", s.incarnation, "error", found)
			sv.update(func(now *state) { now.badSectorIn, now.versions.stopped = s.incarnation, program{} })
			continue
		}
		select {
		case <-time.After(restsPerScan * time.Since(began)):
		case <-ctx.Done():
		}
	}
}

func (s state) hasBadSector() bool { return s.badSectorIn != 0 && s.badSectorIn == s.incarnation }

// badSectorIn returns the error of a read that fails twice, while the disk works before and after each try.
func badSectorIn(ctx context.Context, f folder) (found error) {
	for range 2 {
		if f.tryDisk() != nil {
			return nil
		}
		found = cmp.Or(osdisk.Dir(f).Scan(ctx, ""))
		if found == nil {
			return nil
		}
	}
	if f.tryDisk() != nil {
		return nil
	}
	return found
}

// leaveUnreadableKeys replaces a folder of keys that cannot be listed, and so takes no new one. Those in it are lost like any other.
func (w *Warden) leaveUnreadableKeys(keys folder) error {
	w.replacingKeys.Lock()
	defer w.replacingKeys.Unlock()
	ofNames, _ := osdisk.Dir(keys).Scan(context.Background(), "")
	if ofNames == nil {
		return nil
	}
	w.log.Warn("setting the unreadable folder of keys aside", "folder", keys, "error", ofNames)
	return keys.replace()
}

// replace leaves an empty folder in the place of one that cannot be listed, and so can be neither emptied nor moved into another.
func (f folder) replace() error {
	err := f.abandon(filepath.Base(f.target()))
	if err != nil {
		return err
	}
	return f.create()
}

// abandon renames a folder so that only an operator will look at it, unless its whole disk fails. The name says whose it was.
func (f folder) abandon(owner string) error {
	err := f.tryDisk()
	if err != nil {
		return err
	}
	parent, own := filepath.Split(f.target())
	return osdisk.Dir(parent).Rename(own, fmt.Sprint(owner, unreadableMark, time.Now().UnixMilli()))
}

// abandoned returns the path of a folder that was abandoned for this one, if any.
func (f folder) abandoned() string {
	parent, own := filepath.Split(f.target())
	names, _ := osdisk.Dir(parent).List(".") // a folder that cannot be read takes no rename either
	for _, name := range names {
		if strings.HasPrefix(name, own+unreadableMark) {
			return filepath.Join(parent, name)
		}
	}
	return ""
}

// tryDisk fails unless the folder's disk works. The bad sector may be the folder's own, so it tries beside that if it can.
func (f folder) tryDisk() error {
	target := f.target()
	if isMountPoint(target) {
		return osdisk.Dir(target).Try()
	}
	err := osdisk.Dir(filepath.Dir(target)).Try()
	if errors.Is(err, fs.ErrPermission) {
		return osdisk.Dir(target).Try()
	}
	return err
}

func (f folder) parent() folder { return folder(filepath.Dir(string(f))) }

func isMountPoint(path string) bool {
	_, err := os.Stat(path)
	return err == nil && !onOneDisk(path, filepath.Dir(path))
}
