package highwater

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// handOverWithin makes a warden's absence no more than a pause of its machine. One that has been away for longer
// may have been replaced by a recovery, of which its monitor must hear from its peers.
const handOverWithin = 30 * time.Second

// handOverPath is not among those of the node's marks.
func (n Node) handOverPath() string {
	n.ID += " note"
	return fmt.Sprint(n.stem(), os.Geteuid())
}

// HandOver leaves a monitor's note for the next warden, once the last instance that could write it has ended.
func HandOver(n Node, folder string, run LastRun, note []byte) {
	k := &Keeper{path: n.handOverPath(), entry: entry{instance: run.Instance, folder: folder}}
	k.Keep(note)
	k.close()
}

// TakeOver returns the note that was just handed over with that run, or nil. It can be had only once, since it is soon outdated.
func TakeOver(n Node, run LastRun) []byte {
	path := n.handOverPath()
	info, err := os.Lstat(path)
	e, ok := readEntry(path)
	if err != nil || os.Remove(path) != nil || !ok || e.instance != run.Instance || run.NotedAt.After(info.ModTime()) {
		return nil
	}
	// A disk could be put back with the note on it.
	var system unix.Statfs_t
	if unix.Statfs(memoryDir, &system) != nil || system.Type != unix.TMPFS_MAGIC || time.Since(info.ModTime()).Abs() > handOverWithin {
		return nil
	}
	return e.mark
}
