package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/user"
	"path/filepath"

	"ledgerline/internal/front/mount/contents"
)

// This file is about mapped writes whose writer an unmount may have cut off. To save them may spoil
// a sound file, and to drop them may lose a finished one. So the file stays as it is, and they go to a copy on this machine.

// maxAsideNameBytes bounds how much of a file's name its copy has.
const maxAsideNameBytes = 100

var errCutOff = errors.New("the unmount may have cut off a mapping's writer")

// asideFolders returns some that outlast a reboot, the best first.
func asideFolders() (folders []string) {
	state := os.Getenv("XDG_STATE_HOME")
	self, err := user.Current()
	if !filepath.IsAbs(state) && err == nil {
		state = filepath.Join(self.HomeDir, ".local", "state")
	}
	if filepath.IsAbs(state) {
		folders = append(folders, filepath.Join(state, "ledgerline"))
	}
	return append(folders, "/var/tmp")
}

// setAside copies out the draft of a handle's file, drops it, and returns an error that says where to. It takes the work lock.
func (fs *filesystem) setAside(h *handle) error {
	n, name := h.node, h.place.name
	n.work.Lock()
	defer n.work.Unlock()
	if n.draft == nil {
		return nil
	}
	defer fs.abandon(n, errCutOff) // or else the release of a lock on another file could save it
	what := fmt.Sprintf("%q (inode %d) keeps its saved contents, since %v", name, n.inode, errCutOff)
	pattern := fmt.Sprintf("ledgerline-unsaved-%d-%s-*", n.inode, name[:min(len(name), maxAsideNameBytes)])
	var failures error
	for _, folder := range asideFolders() {
		path, err := copyDurably(n.scratch, folder, pattern)
		if err == nil {
			return fmt.Errorf("%s; the unsaved version is in %s", what, path)
		}
		failures = errors.Join(failures, err)
	}
	return fmt.Errorf("%s; the unsaved version is lost: %w", what, failures)
}

// copyDurably makes a private file in a folder, whose name follows a pattern as for os.CreateTemp.
func copyDurably(source *contents.Copy, folder, pattern string) (path string, err error) {
	err = os.MkdirAll(folder, 0o700)
	if err != nil {
		return "", err
	}
	file, err := os.CreateTemp(folder, pattern)
	if err != nil {
		return "", err
	}
	_, err = io.Copy(sparseWriter{file}, io.NewSectionReader(source, 0, source.Size()))
	err = errors.Join(err, file.Truncate(source.Size()), file.Sync(), file.Close(), syncFolders(folder))
	if err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}

// sparseWriter leaves holes for zeros.
type sparseWriter struct{ file *os.File }

func (w sparseWriter) Write(data []byte) (int, error) {
	if bytes.Count(data, []byte{0}) < len(data) {
		return w.file.Write(data)
	}
	_, err := w.file.Seek(int64(len(data)), io.SeekCurrent)
	return len(data), err
}

// syncFolders syncs one, and as far as it can those above it, which may be new too.
func syncFolders(folder string) error {
	file, err := os.Open(folder)
	if err != nil {
		return err
	}
	if parent := filepath.Dir(folder); parent != folder {
		_ = syncFolders(parent) // one that refuses was not made just now
	}
	return errors.Join(file.Sync(), file.Close())
}
