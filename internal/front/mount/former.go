package mount

import (
	"errors"
	"fmt"
	"io"
	"os"

	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file is about mapped writes that are saved after an unmount which may have been forced. Nothing shows
// for certain that their writer had finished. To drop them may lose a whole file, and so may a save. So both versions are kept.

// keepFormerContents copies out what such saves will replace. It adds a file to those that must stay unsaved if that fails.
func (fs *filesystem) keepFormerContents(open map[uint64]*handle, unsaved map[*node]bool) (failures error) {
	tried := map[*node]bool{}
	for _, h := range open {
		n := h.node
		if !h.writes() || !h.unreported.Load() || unsaved[n] || tried[n] {
			continue
		}
		tried[n] = true
		err := fs.keepFormer(n)
		if err != nil {
			unsaved[n] = true
			failures = errors.Join(failures, fmt.Errorf("mapped writes to inode %d are not saved, since its former contents could not be kept: %w", n.inode, err))
		}
	}
	return failures
}

func (fs *filesystem) keepFormer(n *node) error {
	n.work.Lock()
	defer n.work.Unlock()
	if n.draft == nil {
		return nil
	}
	err := fs.refresh(n)
	if errors.Is(err, meta.NotFound) {
		return nil // no save can replace anything
	}
	if err != nil {
		return err
	}
	attr := n.stored()
	if attr.Size == 0 || attr.Digest == (meta.Digest{}) {
		return nil
	}
	former, err := contents.Open(fs.store, &attr)
	if err != nil {
		return err
	}
	defer former.Close()
	kept, err := os.CreateTemp("", fmt.Sprintf("ledgerline-former-%d-", n.inode))
	if err != nil {
		return err
	}
	_, err = io.Copy(kept, io.NewSectionReader(former, 0, former.Size()))
	err = errors.Join(err, kept.Sync(), kept.Close())
	if err != nil {
		return errors.Join(err, os.Remove(kept.Name()))
	}
	fs.Log.Warn("the unmount may have cut off a mapping's writer, so the file's former contents are kept: check the file, and then remove the copy",
		"inode", n.inode, "copy", kept.Name())
	return nil
}
