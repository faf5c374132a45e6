package mount

import (
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// This file is about a lost directory: one that has moved, and is now removed or out of the user's reach. It has no new
// place to show, so the kernel is made to give its inode up. Every step from that inode then fails with EIO, ".." included.
// A lookup that finds the directory again gives the kernel a new one.

// giveUp goes on in the background after moveTime, since it needs the root's lock, which its caller may hold.
func (g *parentGuard) giveUp(c climb) {
	done := make(chan struct{})
	earlier, isUnderWay := g.givingUp.LoadOrStore(c.from, done)
	if !isUnderWay {
		go func() {
			defer close(done)
			defer g.givingUp.Delete(c.from)
			g.moving <- struct{}{}
			defer func() { <-g.moving }()
			if g.tree.isListed(c.from) && g.spoil(c.from) {
				g.afterBarrier(func(threads map[uint32]bool, barrier uint64) { g.tree.giveUp(c, threads, barrier) })
			}
		}()
	}
	select {
	case <-earlier.(chan struct{}):
	case <-time.After(moveTime):
	}
}

// spoil has the kernel find a file with a directory's node ID, at which it marks the directory's inode as bad.
func (g *parentGuard) spoil(directory uint64) (done bool) {
	onThreadApart(func() {
		thread := uint32(unix.Gettid())
		g.spoiling.Store(thread, directory)
		defer g.spoiling.Delete(thread)
		done = g.inodeAt(filepath.Join(g.dir, viewName)) == directory
	})
	return done || g.nodes.get(directory) == nil
}

// enterSpoiler answers the lookup of spoil, and reports whether this was one.
func (g *parentGuard) enterSpoiler(header *fuse.InHeader, out *fuse.EntryOut) bool {
	directory, found := g.spoiling.Load(header.Pid)
	if !found {
		return false
	}
	n := g.nodes.get(directory.(uint64))
	if n == nil { // the kernel has forgotten it meanwhile
		return false
	}
	attr := n.stored()
	out.NodeId = g.nodes.remember(&attr).id
	out.Attr = fuse.Attr{Ino: n.inode, Mode: syscall.S_IFREG}
	return true
}
