package warden

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/osdisk"
)

// A monitor or a gateway that meets a bad sector ends, and would meet it again at every start. So its warden looks for one,
// and has the node begin anew as after a lost disk. It deletes nothing, and waits while the whole disk fails, which often heals.

const (
	// failuresPerScan is after how many failures in a row the folder is read. The first so many take about 7 s.
	failuresPerScan = 10
	// unreadableMark follows the name of a folder that was set aside whole.
	unreadableMark = ".unreadable-"
)

// leaveBadSectors follows each instance, and each failure to begin one.
func (sv *supervisor) leaveBadSectors() {
	if sv.node.Kind == node.Executor || sv.failures == 0 || sv.failures%failuresPerScan != 0 {
		return
	}
	var err error
	switch ofNames, ofContents := sv.folder.scan(); {
	case ofNames != nil:
		sv.log.Warn("setting the unreadable folder aside", "error", ofNames)
		err = sv.folder.replace()
	case ofContents != nil:
		sv.log.Warn("setting the unreadable data aside", "error", ofContents)
		err = tryDisk(osdisk.Dir(sv.folder), "trial")
		if err == nil {
			err = sv.folder.setAside()
		}
	}
	if err != nil {
		sv.log.Error("cannot set it aside: check or replace the disk", "error", err)
	}
}

// leaveUnreadableKeys replaces a folder of keys that cannot be listed, and so takes no new one. Those in it are lost like any other.
func (w *Warden) leaveUnreadableKeys(keys folder) error {
	w.replacingKeys.Lock()
	defer w.replacingKeys.Unlock()
	ofNames, _ := keys.scan()
	if ofNames == nil {
		return nil
	}
	w.log.Warn("setting the unreadable folder of keys aside", "folder", keys, "error", ofNames)
	return keys.replace()
}

// scan reads all that a node reads as it starts: every name, and the files that are not set aside.
func (f folder) scan() (ofNames, ofContents error) {
	tree := os.DirFS(string(f))
	_ = fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error { // which never fails
		if err == nil {
			_, err = entry.Info()
		}
		if disk.IsUnreadable(err) {
			ofNames = err
		}
		if err != nil || !entry.Type().IsRegular() || strings.HasPrefix(name, asideDir+"/") {
			return nil
		}
		err = readThrough(tree, name)
		if disk.IsUnreadable(err) {
			ofContents = err
		}
		return nil
	})
	return ofNames, ofContents
}

func readThrough(tree fs.FS, name string) error {
	file, err := tree.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file)
	return err
}

// replace renames the whole folder, since one that cannot be listed can be neither emptied nor moved into another.
func (f folder) replace() error {
	parent, own := filepath.Split(f.target())
	err := tryDisk(osdisk.Dir(parent), own+".trial")
	if err != nil {
		return err
	}
	err = osdisk.Dir(parent).Rename(own, fmt.Sprint(own, unreadableMark, time.Now().Unix()))
	if err != nil {
		return err
	}
	return f.create()
}

// tryDisk fails unless a new file can be made durable.
func tryDisk(dir osdisk.Dir, name string) error {
	return errors.Join(disk.Replace(dir, name, []byte(name)), dir.Remove(name))
}
