package blob

import (
	"fmt"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"ledgerline/client"
)

// localMachine is the name of the one machine of `up`. Its gateways are on loopback, so its clients can see its folder.
const localMachine = "local"

// home is where a cell runs.
type home struct {
	// Folders has the warden's folder on each machine with a monitor.
	Folders map[string]string `json:"folders,omitempty"`
	// Stamp tells the folder of `up` from a copy at the same path, as on another machine.
	Stamp string `json:"stamp,omitempty"`
}

// homeOf needs an administrator's status.
func homeOf(status client.CellStatus) home {
	h := home{Folders: map[string]string{}}
	for _, n := range status.Nodes {
		if n.Kind == "monitor" && n.Dir != "" {
			h.Folders[n.Machine] = filepath.Join(n.Dir, "../../..") // above data/CELL/NODE
		}
	}
	h.Stamp = stampOf(h.Folders[localMachine])
	return h
}

// stampOf returns a folder's true path, inode and time of birth, or nothing if it cannot be seen.
func stampOf(dir string) string {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	if err != nil {
		return ""
	}
	return fmt.Sprint(resolved(dir), " ", stat.Ino, " ", stat.Btime.Sec, ".", stat.Btime.Nsec)
}

func resolved(path string) string {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return path
	}
	return target
}

// hasMovedTo reports whether the cell of an assignment may be a copy of the one that was given the store.
// A deployment's machines come and go, so it has moved only if all that remain have other folders.
func (a assignment) hasMovedTo(now home) bool {
	dir := now.Folders[localMachine]
	// A store inside the folder is copied with it, and no copy at the same path can reach another's.
	inside := dir == a.Home.Folders[localMachine] && strings.HasPrefix(resolved(a.Where), resolved(dir)+"/")
	if a.Home.Stamp != "" && now.Stamp != "" {
		return a.Home.Stamp != now.Stamp && !inside
	}
	moved := false
	for machine, folder := range now.Folders {
		then, remains := a.Home.Folders[machine]
		if then == folder {
			return false
		}
		moved = moved || remains
	}
	return moved
}

// mayShare reports whether the cell of an assignment may be a copy, and a store its original's. A folder that
// was only renamed keeps its inode and its time of birth, and a store inside the folder is the copy's own.
func (a assignment) mayShare(now home, where string) bool {
	dir := now.Folders[localMachine]
	if now.Stamp == "" {
		return a.hasMovedTo(now)
	}
	identity := strings.TrimPrefix(now.Stamp, resolved(dir))
	then, isSame := strings.CutSuffix(a.Home.Stamp, identity)
	wasRenamed := isSame && stampOf(then) == "" // a snapshot of the file system has both too
	return a.hasMovedTo(now) && !wasRenamed && !strings.HasPrefix(resolved(where), resolved(dir)+"/")
}
