package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
)

// Log is a cell's new log. It is made once, so that every monitor gets the same.
type Log struct {
	Origin Origin
	// State is the encoded wire.State with which it begins, and Rounds the encoded rounds that follow.
	State  []byte
	Rounds [][]byte
	// LeftOut names the folders that it was made without.
	LeftOut []string
	// Restored names the folders that were decommissioned, and that it needs their executors to run on.
	Restored []string
	// Layout is the encoded wire.CellLayout that it was made for. There is none under `up`, or from release 0.7.0.
	Layout []byte
	// Reached has the last round that each executor was gathered with, by machine and ID. There is none from release 0.7.0.
	Reached map[string]map[string]uint64
}

// RecoveredAt returns the time of the recovery, which is the least term of the new log.
func (l *Log) RecoveredAt() (uint64, error) {
	first := new(wire.State)
	err := proto.Unmarshal(l.State, first)
	return first.RecoveredAt, err
}

const (
	// What a recovery replaces goes to a folder with this name, followed by the time of the recovery.
	asidePrefix = "before-recovery-"
	draftName   = "recovery-draft"
	// restoredMark follows a node's folder in the name of the note which says what was put back there.
	restoredMark = ".restored-from"
)

// Install gives a machine's monitors the log, and says what it did. It deletes nothing:
// their old logs are set aside, and so are the folders of executors that were left
// out, which would refute the log, and those whose place a restored one takes.
// If it is interrupted, it can be run again.
func Install(m Machine, log *Log) (steps []string, err error) {
	if log.Origin != m.origin() {
		return steps, fmt.Errorf("the log is not that of this cluster's %s", m.Cell.Name)
	}
	first := new(wire.State)
	err = proto.Unmarshal(log.State, first)
	if err != nil {
		return steps, err
	}
	err = cmp.Or(checkLayout(m, log), checkFollows(m, first))
	if err != nil {
		return steps, err
	}
	installed := map[string]uint64{}
	folders := Gather(m).Folders
	for _, f := range folders {
		if f.RecoveredAt > first.RecoveredAt {
			return steps, fmt.Errorf("%s has the log of a later recovery than this one", f.Name)
		}
		installed[f.Name] = f.RecoveredAt
	}
	err = cmp.Or(checkLeftOut(m, log), checkUnchanged(m, log, first, folders))
	if err != nil {
		return steps, err
	}
	if m.Orders != "" {
		err = warden.NoteRecovery(m.Orders, m.Cell.Name, first.RecoveredAt)
		if err != nil {
			return steps, fmt.Errorf("noting the recovery: %w; let this user write in %s, or copy that folder from the deployment again", err, m.Orders)
		}
	}
	if m.Layout != nil {
		// The new log names this layout's monitors, so they must start before it can commit anything.
		err = warden.NoteLayout(m.Dir, m.Layout, first.RecoveredAt)
		if err != nil {
			return steps, fmt.Errorf("noting the layout: %w", err)
		}
	}
	aside := fmt.Sprint(asidePrefix, first.RecoveredAt)
	for _, n := range m.Cell.Nodes {
		dir := warden.PlaceOf(warden.DataDir(m.Dir, m.Cell.Name, n.ID))
		restored := slices.IndexFunc(log.Restored, func(name string) bool { return isAsideOf(n.ID, name) })
		for _, suffix := range leftOutAsides(m, n, log) {
			to := dir + "." + aside + suffix
			err = rescue(findAside(dir, suffix), to)
			if err != nil {
				return steps, fmt.Errorf("keeping %s%s: %w", n.ID, suffix, err)
			}
			steps = append(steps, fmt.Sprintf("%s%s is kept as %s", n.ID, suffix, to))
		}
		if n.Machine == m.Name && (restored >= 0 || slices.Contains(log.Restored, n.ID)) {
			// Every retired key stays refused, so the store needs a new one, or its warden would set it aside again.
			retired := (&state.State{State: first}).DirectiveOf(n.ID).GetDecommissioned()
			err = warden.RaiseIncarnation(m.Dir, n.Identity(m.Cell.Name), retired+1)
			if err != nil {
				return steps, fmt.Errorf("ordering a new key for %s: %w", n.ID, err)
			}
		}
		switch {
		case n.Machine != m.Name:
		case n.Kind == node.Monitor && installed[n.ID] == first.RecoveredAt:
			steps = append(steps, fmt.Sprintf("%s already has the new log.", n.ID))
		case n.Kind == node.Monitor:
			err = replaceLog(osdisk.Dir(dir), aside, new(m.Cell.Describe()), first, log.Rounds)
			if err != nil {
				return steps, fmt.Errorf("giving %s the new log: %w", n.ID, err)
			}
			steps = append(steps, fmt.Sprintf("%s has the new log. What it had is in %s", n.ID, filepath.Join(dir, aside)))
		case restored >= 0:
			name := log.Restored[restored]
			to := dir + "." + aside
			err = putBack(dir, strings.TrimPrefix(name, n.ID), to)
			if err != nil {
				return steps, fmt.Errorf("putting %s back: %w", name, err)
			}
			steps = append(steps, fmt.Sprintf("%s starts on what was %s. What it had is in %s", n.ID, name, to))
		case n.Kind == node.Executor && slices.Contains(log.LeftOut, n.ID):
			to := dir + "." + aside
			err = moveAside(dir, to)
			if err != nil {
				return steps, fmt.Errorf("setting %s aside: %w", n.ID, err)
			}
			steps = append(steps, fmt.Sprintf("%s starts empty. What it had is in %s", n.ID, to))
		}
	}
	return steps, nil
}

// leftOutAsides returns the endings of the names of a node's folders on this machine that were set aside, and are left out.
func leftOutAsides(m Machine, n cluster.Node, log *Log) (suffixes []string) {
	own := folderName(m, n)
	for _, name := range log.LeftOut {
		if isAsideOf(own, name) {
			suffixes = append(suffixes, strings.TrimPrefix(name, own))
		}
	}
	return suffixes
}

// checkLeftOut refuses a log that leaves out a folder which an earlier one has given back to its executor.
func checkLeftOut(m Machine, log *Log) error {
	for _, n := range m.Cell.Nodes {
		dir := warden.PlaceOf(warden.DataDir(m.Dir, m.Cell.Name, n.ID))
		for _, suffix := range leftOutAsides(m, n, log) {
			if isPutBack(dir, suffix) {
				return fmt.Errorf("%s%s is left out, but an earlier log has put it back as %[1]s: gather again, and leave out %[1]s", n.ID, suffix)
			}
		}
	}
	return nil
}

// findAside returns where a folder is that was set aside. An earlier log may have left it out, and so renamed it.
func findAside(dir, suffix string) (aside string) {
	aside = dir + suffix
	if !isMissing(aside) {
		return aside
	}
	beside, _ := os.ReadDir(filepath.Dir(dir)) // if that fails, the folder counts as missing
	for _, entry := range beside {
		if strings.HasPrefix(entry.Name(), filepath.Base(dir)+"."+asidePrefix) && strings.HasSuffix(entry.Name(), suffix) {
			aside = filepath.Join(filepath.Dir(dir), entry.Name())
		}
	}
	return aside
}

func isMissing(name string) bool {
	_, err := os.Lstat(name)
	return errors.Is(err, fs.ErrNotExist)
}

// isPutBack goes by a note, since a later log does not know the time of the one that did it.
func isPutBack(dir, suffix string) bool {
	restored, _ := os.ReadFile(dir + restoredMark) // without it, the folder counts as missing
	return isMissing(findAside(dir, suffix)) && string(restored) == filepath.Base(dir)+suffix
}

// rescue renames a folder that its warden would delete, unless that has been done.
func rescue(aside, to string) error {
	if aside == to || isMissing(aside) {
		return nil
	}
	return osdisk.Dir(filepath.Dir(aside)).Rename(filepath.Base(aside), filepath.Base(to))
}

// replaceLog works within the monitor's folder, which may be a disk of its own. A crash
// leaves the old log, no log, or the whole of the new one.
func replaceLog(folder osdisk.Dir, aside string, cell *node.Cell, first *wire.State, rounds [][]byte) error {
	err := folder.Remove(draftName)
	if err != nil {
		return err
	}
	draft := osdisk.Dir(filepath.Join(string(folder), draftName))
	err = monitor.WriteRecovered(draft, cell, first, rounds)
	if err != nil {
		return err
	}
	err = osdisk.MakeDir(filepath.Join(string(folder), aside))
	if err != nil {
		return err
	}
	old, err := folder.List(".")
	if err != nil {
		return err
	}
	for _, name := range old {
		if name == draftName || name == "lost+found" || strings.HasPrefix(name, asidePrefix) {
			continue
		}
		err = folder.Rename(name, freeName(folder, path.Join(aside, name)))
		if err != nil {
			return err
		}
	}
	written, err := draft.List(".")
	if err != nil {
		return err
	}
	for _, name := range written {
		err = folder.Rename(path.Join(draftName, name), name)
		if err != nil {
			return err
		}
	}
	return folder.Remove(draftName)
}

// freeName keeps a second attempt from replacing what the first set aside.
func freeName(folder osdisk.Dir, name string) string {
	for {
		_, err := os.Lstat(filepath.Join(string(folder), name))
		if err != nil {
			return name
		}
		name += ".again"
	}
}

// moveAside takes a folder out of its executor's reach, unless that has been done, and leaves an empty one.
func moveAside(dir, to string) error {
	err := osdisk.MakeDir(dir)
	if err != nil {
		return err
	}
	_, err = os.Lstat(to)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = osdisk.Dir(filepath.Dir(dir)).Rename(filepath.Base(dir), filepath.Base(to))
	if err != nil {
		return err
	}
	return osdisk.MakeDir(dir)
}

// putBack makes a folder that was set aside its executor's own again, unless that has been done.
func putBack(dir, suffix, to string) error {
	aside := findAside(dir, suffix)
	if isPutBack(dir, suffix) || isMissing(aside) && !isMissing(to) {
		return nil
	}
	_, err := os.Lstat(aside)
	if err == nil {
		err = disk.Replace(osdisk.Dir(filepath.Dir(dir)), filepath.Base(dir)+restoredMark, []byte(filepath.Base(dir)+suffix))
	}
	if err != nil {
		return err
	}
	err = moveAside(dir, to)
	if err != nil {
		return err
	}
	err = os.Remove(dir) // which fails unless it is empty
	if err != nil {
		return err
	}
	return osdisk.Dir(filepath.Dir(dir)).Rename(filepath.Base(aside), filepath.Base(dir))
}
