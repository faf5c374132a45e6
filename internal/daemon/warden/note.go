package warden

import (
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/highwater"
)

// note is how a warden vouches for its monitor. It is a file in memory that each instance inherits.
// An instance writes there what it is about to acknowledge, and the next compares that with its folder.
// No disk holds the note, so none that is restored can bring back an old one.
type note struct{ file *os.File }

func (n *note) open() (*os.File, error) {
	if n.file == nil {
		descriptor, err := unix.MemfdCreate("ledgerline-note", unix.MFD_CLOEXEC)
		if err != nil {
			return nil, err
		}
		n.file = os.NewFile(uintptr(descriptor), "note")
	}
	return n.file, nil
}

func (sv *supervisor) noteName() highwater.Node {
	return highwater.Node{Cluster: sv.credentials.Trust.Fingerprint(), Cell: sv.group.name, ID: sv.node.ID, Moves: sv.read().incarnation / incarnation.Generation}
}

// takeNoteOver goes on with the note of a warden that has only just been stopped. Without that, the monitor asks its peers.
func (sv *supervisor) takeNoteOver() error {
	if sv.node.Kind != node.Monitor {
		return nil
	}
	noted := highwater.TakeOver(sv.noteName(), LastRun(string(sv.folder)))
	file, err := sv.note.open()
	if err == nil {
		_, err = file.WriteAt(noted, 0)
	}
	return err
}

// handNoteOver must wait until no instance is running.
func (sv *supervisor) handNoteOver() {
	if sv.note.file == nil {
		return
	}
	defer sv.note.file.Close()
	noted, err := io.ReadAll(io.NewSectionReader(sv.note.file, 0, math.MaxUint16))
	if err == nil && len(noted) > 0 {
		highwater.HandOver(sv.noteName(), string(sv.folder), LastRun(string(sv.folder)), noted)
	}
}
