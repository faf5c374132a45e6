package warden

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/osdisk"
)

// Machines that have lost everything look just like new ones. So a cell begins only on a permit, which whoever
// lays it out puts in the folders of orders, and whoever sees it begun takes away (journal/permits-to-begin.md).

// PermitsDir holds a file for each cell that may begin, with the time until which it may.
const PermitsDir = "may-begin"

// PermitLasts bounds the harm of a copy of a folder that never learns of the beginning.
const PermitLasts = 24 * time.Hour

// Permit lets a cell begin from a folder of orders, unless that has a note that it has begun.
func Permit(dir, cell string, until time.Time) error {
	err := disk.Replace(osdisk.Dir(dir), PermitsDir+"/"+cell, until.UTC().AppendFormat(nil, time.RFC3339))
	if err != nil {
		return err
	}
	return giveToOwner(dir, PermitsDir, cell)
}

// giveToOwner keeps a command that root runs from leaving a cell's file where the folder's owner cannot read it.
func giveToOwner(dir, kind, cell string) error {
	var owner unix.Stat_t
	err := unix.Stat(dir, &owner)
	if err != nil || os.Geteuid() != 0 || owner.Uid == 0 {
		return err
	}
	root, err := os.OpenRoot(dir) // so that the owner's symlinks lead nowhere else
	if err != nil {
		return err
	}
	defer root.Close()
	uid, gid := int(owner.Uid), int(owner.Gid)
	err = errors.Join(root.Lchown(kind+"/"+cell, uid, gid), root.Lchown(kind, uid, gid))
	if errors.Is(err, fs.ErrPermission) {
		return nil // this root may not give files away, as in some containers
	}
	return err
}

// PermittedUntil returns the zero time if the folder has no sound permit for the cell.
func PermittedUntil(dir, cell string) time.Time {
	text, _ := os.ReadFile(filepath.Join(dir, PermitsDir, cell))
	until, _ := time.Parse(time.RFC3339, string(text))
	return until
}

// NoteFounding notes in a folder of orders that a cell has begun, and takes its permit away.
func NoteFounding(dir, cell string) error {
	if !hasNote(dir, cell) {
		// A folder that is just being replaced must not be made again.
		_, err := os.Stat(dir)
		if err != nil {
			return err
		}
		// Several commands may do this at once, so the note is made with no draft.
		note, err := osdisk.Dir(dir).Open(FoundedDir + "/" + cell)
		if err == nil {
			err = errors.Join(giveToOwner(dir, FoundedDir, cell), note.Sync(), note.Close())
		}
		if err != nil {
			return err
		}
	}
	return osdisk.Dir(dir).Remove(PermitsDir + "/" + cell)
}

// PermitAgain is Permit on an operator's word, which outweighs the note.
func PermitAgain(dir, cell string, until time.Time) error {
	// With such a note, even an empty one, the monitors begin a new life.
	err := NoteLife(dir, cell, NotedLife(cell, dir))
	if err == nil {
		err = osdisk.Dir(dir).Remove(FoundedDir + "/" + cell)
	}
	if err != nil {
		return err
	}
	return Permit(dir, cell, until)
}

// Beginning is what one folder of orders passes on to another about a cell.
type Beginning struct {
	Founded        bool
	PermittedUntil time.Time
}

// BeginningIn reads a cell's from a folder.
func BeginningIn(dir, cell string) Beginning {
	return Beginning{Founded: hasNote(dir, cell), PermittedUntil: PermittedUntil(dir, cell)}
}

// Write adds it to what a folder knows. A note in either outweighs a permit in either.
func (b Beginning) Write(dir, cell string) error {
	switch {
	case b.Founded || hasNote(dir, cell):
		return NoteFounding(dir, cell)
	case b.PermittedUntil.After(PermittedUntil(dir, cell)):
		return Permit(dir, cell, b.PermittedUntil)
	}
	return nil
}

func hasNote(dir, cell string) bool {
	_, err := os.Lstat(filepath.Join(dir, FoundedDir, cell))
	return err == nil
}
