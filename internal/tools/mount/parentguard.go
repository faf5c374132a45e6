package mount

import (
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

const (
	// maxClimbChecks bounds the reads that one request waits for at once.
	maxClimbChecks = 64
	// retryTime is ample for the kernel to repeat a call that it was refused.
	retryTime = 20 * time.Millisecond
)

// parentGuard serves a mount that is not shared, on which the kernel sends no request before it follows "..".
// The first request comes afterwards, and is about a directory that ".." may no longer lead to.
//
// A path may begin at any directory that the kernel knows. If the kernel has the request's directory above one of those
// where the cell has another, the guard shows the kernel the move and answers ESTALE. The kernel then walks the path again.
type parentGuard struct {
	*filesystem
	// refused has a *place for each thread whose latest request was a lookup that met a move.
	// Callers outside the mount's PID namespace all have the number 0, so their key is the place itself.
	refused sync.Map
	// showing has the false climbs that are being mended. A caller may have taken one just before it vanished.
	showing table[climb]
}

// climb is a way up the kernel's tree.
type climb struct {
	from, to uint64
	steps    int
}

// climbsTo returns the ways by which a caller could have come up to a directory.
func (g *parentGuard) climbsTo(directory uint64) (climbs []climb) {
	for _, c := range g.showing.all() {
		if c.to == directory {
			climbs = append(climbs, *c)
		}
	}
	return append(climbs, g.tree.climbsTo(directory)...)
}

// check fails with ESTALE if the request may be about the wrong directory.
func (g *parentGuard) check(header *fuse.InHeader) error {
	n, thread := g.nodes.get(header.NodeId), header.Pid
	g.refused.Delete(thread)
	if n.stored().Type != meta.TypeDirectory || thread == g.walker.Load() || isApart(thread) {
		return nil
	}
	var checks errgroup.Group
	checks.SetLimit(maxClimbChecks)
	for _, c := range g.climbsTo(n.inode) {
		checks.Go(func() error {
			reply, err := g.cell.do(&meta.Request{Op: meta.OpStat, At: c.from, Path: strings.Repeat("/..", c.steps)[1:]})
			if isRefusal(err) {
				return err
			}
			if err != nil || reply.Attr.Inode == n.inode {
				return nil // one that is gone or shut away has no new place to show
			}
			g.show(c)
			if slices.Contains(g.tree.climbsTo(c.to), c) {
				// A call that changes the old parent has it locked, and until it ends the kernel can move nothing out.
				time.AfterFunc(retryTime, func() { g.show(c) })
			}
			return syscall.ESTALE
		})
	}
	return checks.Wait()
}

// show has the kernel find the new place of the directory at which a false climb begins.
func (g *parentGuard) show(c climb) {
	defer g.showing.take(g.showing.add(&c))
	g.showPlace(c.from, func() bool { return true })
}

// Lookup refuses twice. If the kernel was only confirming a name, it takes a refusal
// to mean that the name has changed, and looks it up in the same directory.
func (g *parentGuard) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	sought := &place{header.NodeId, name}
	var caller any = header.Pid
	if header.Pid == 0 {
		caller = *sought
	}
	last, wasRefused := g.refused.LoadAndDelete(caller)
	if wasRefused && *last.(*place) == *sought {
		return g.status(syscall.ESTALE)
	}
	err := g.check(header)
	if err == syscall.ESTALE {
		g.refused.Store(caller, sought)
		time.AfterFunc(moveTime, func() { g.refused.CompareAndDelete(caller, sought) }) // the thread may ask nothing more
	}
	if err != nil {
		return g.status(err)
	}
	return g.filesystem.Lookup(cancel, header, name, out)
}

// guard answers a request unless check fails. The methods below are all that a path which ends in ".." can lead to.
func (g *parentGuard) guard(header *fuse.InHeader, answer func() fuse.Status) fuse.Status {
	err := g.check(header)
	if err != nil {
		return g.status(err)
	}
	return answer()
}

func (g *parentGuard) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return g.guard(&in.InHeader, func() fuse.Status { return g.filesystem.GetAttr(cancel, in, out) })
}

func (g *parentGuard) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return g.guard(&in.InHeader, func() fuse.Status { return g.filesystem.SetAttr(cancel, in, out) })
}

func (g *parentGuard) Access(cancel <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return g.guard(&in.InHeader, func() fuse.Status { return g.filesystem.Access(cancel, in) })
}

func (g *parentGuard) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return g.guard(&in.InHeader, func() fuse.Status { return g.filesystem.OpenDir(cancel, in, out) })
}

func (g *parentGuard) StatFs(cancel <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return g.guard(header, func() fuse.Status { return g.filesystem.StatFs(cancel, header, out) })
}

func (g *parentGuard) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return g.guard(&in.InHeader, func() fuse.Status { return g.filesystem.SetXAttr(cancel, in, name, value) })
}

func (g *parentGuard) RemoveXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return g.guard(header, func() fuse.Status { return g.filesystem.RemoveXAttr(cancel, header, name) })
}

func (g *parentGuard) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (size uint32, status fuse.Status) {
	status = g.guard(header, func() fuse.Status {
		size, status = g.filesystem.GetXAttr(cancel, header, name, buffer)
		return status
	})
	return size, status
}

func (g *parentGuard) ListXAttr(cancel <-chan struct{}, header *fuse.InHeader, buffer []byte) (size uint32, status fuse.Status) {
	status = g.guard(header, func() fuse.Status {
		size, status = g.filesystem.ListXAttr(cancel, header, buffer)
		return status
	})
	return size, status
}
