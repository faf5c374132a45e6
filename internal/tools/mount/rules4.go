package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"ledgerline/meta"
)

// This file is about the first contents of a file beneath a default retention, in a cell that still follows rules 4. That seals
// the file as they are saved, so that must wait for the last of its writers. The kernel tells a mount of
// every close, but says which was the last only after that has returned, too late to report a failure.

// searchTime bounds a search for descriptors. Looking at one may wait
// for a process that is starting a program, which may wait for this mount. Only tests change it.
var searchTime = 3 * time.Second

// statusTime bounds one wait for the cells to say which rules they follow.
const statusTime = 3 * time.Second

// rulesTime bounds all of those waits together. Only tests change it.
var rulesTime = Patience

var errRulesUnknown = errors.New("the cell does not say which rules it follows, so a save might seal the file half written")

// saveWouldSeal is true under rules 4, where the first save locks the file, and
// with an error if the cell may follow those. It needs the work lock.
func (fs *filesystem) saveWouldSeal(n *node) (bool, error) {
	attr := n.stored()
	// Under rules 4 no file has both a default and a digest.
	if n.draft == nil || n.draft.blank || attr.DefaultMode == 0 || attr.Digest != (meta.Digest{}) {
		return false, nil
	}
	return fs.followsRules4(int(meta.CellOf(n.inode)))
}

// saveMaySeal is for those who need not report a doubt.
func (fs *filesystem) saveMaySeal(n *node) bool {
	seals, _ := fs.saveWouldSeal(n)
	return seals
}

func (fs *filesystem) followsRules4(cell int) (bool, error) {
	if _, known := fs.switched.Load(cell); known {
		return false, nil
	}
	for deadline := time.Now().Add(rulesTime); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), statusTime)
		status, err := fs.cell.client.Status(ctx)
		cancel()
		if err != nil || cell >= len(status.Cells) || status.Cells[cell].Rules == 0 {
			continue
		}
		rules := status.Cells[cell].Rules
		if rules > meta.Rules4 {
			fs.switched.Store(cell, true)
		}
		return rules == meta.Rules4, nil
	}
	return true, errRulesUnknown
}

// hasWritingDescriptor reports whether any process still has a file open for writing. It
// says yes if it cannot tell in time: the release then saves the file, which is not sealed too soon.
//
// It needs the work lock, which keeps every other close of the file from returning. A descriptor
// that moves to another number or process behind the first pass is therefore found by the second.
func (fs *filesystem) hasWritingDescriptor(n *node, closer uint32) bool {
	ctx, cancel := context.WithTimeout(context.Background(), searchTime)
	defer cancel()
	found := make(chan bool, 1)
	go func() {
		found <- fs.processWrites(fmt.Sprint(closer), n) || fs.anyProcessWrites(ctx, n) || fs.anyProcessWrites(ctx, n)
	}()
	select {
	case answer := <-found:
		return answer
	case <-ctx.Done():
		return true
	}
}

func (fs *filesystem) anyProcessWrites(ctx context.Context, n *node) bool {
	for _, name := range namesIn("/proc") {
		isProcess := name[0] >= '0' && name[0] <= '9'
		if ctx.Err() != nil || isProcess && fs.processWrites(name, n) {
			return true
		}
	}
	return false
}

func (fs *filesystem) processWrites(process string, n *node) bool {
	for _, number := range namesIn("/proc/" + process + "/fd") {
		path := "/proc/" + process + "/fd/" + number
		link, err := os.Lstat(path)
		if err != nil || link.Mode()&0o200 == 0 {
			continue // the link's mode is the descriptor's
		}
		device, inode, err := identify(path)
		if err == nil && device == fs.device.Load() && inode == n.inode {
			return true
		}
	}
	return false
}

// namesIn finds none for a process that has ended, or that the mount may not look at.
func namesIn(path string) []string {
	dir, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	return names
}
