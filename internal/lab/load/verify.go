package load

import (
	"context"
	"slices"
	"strings"

	"ledgerline/internal/lab/naming"
	"ledgerline/meta"
)

// listWindow bounds the pages in flight, each of up to meta.PageBytes.
const listWindow = 256

// Dirs is the number of directories that Verify reports progress for.
func (ns *Namespace) Dirs() int { return len(ns.dirsToVerify()) }

// dirsToVerify are in order.
func (ns *Namespace) dirsToVerify() (ids []dirID) {
	if ns.sown != nil {
		ids = ns.sown.dirsToVerify()
	}
	for id := ns.dirs.skipped; id < ns.dirs.len(); id++ {
		ids = append(ids, dirID(id))
	}
	return ids
}

func (ns *Namespace) filesToVerify(yield func(fileID) bool) {
	if ns.sown != nil {
		for _, id := range ns.sown.filesToVerify() {
			if !yield(id) {
				return
			}
		}
	}
	for id := ns.files.skipped; id < ns.files.len(); id++ {
		if !yield(fileID(id)) {
			return
		}
	}
}

// Verify lists every directory to its end and reads every extended attribute.
// Each entry must be as it was last acknowledged and the counts must agree, so
// every acknowledged write is there and no refused one is. What it finds wrong
// goes to the findings; its error says that it could not finish.
//
// Of a large sown tree it reads all that the run has written, and a sample of the rest.
func (ns *Namespace) Verify(ctx context.Context, conns []Conn, progress Progress) error {
	sent := ns.awaitNextTick()
	p := newPipeline(ctx, conns, listWindow)
	dirs := ns.dirsToVerify()
	for _, id := range dirs {
		// A directory that should not exist is noticed in its parent.
		if ns.dir(id).inode.Load() != 0 && !p.start(ns.listing(id, sent)) {
			break
		}
		progress(1)
	}
	if err := p.wait(); err != nil {
		return err
	}
	p = newPipeline(ctx, conns, fillWindow)
	for id := range ns.filesToVerify {
		s, exists := ns.claim(id, sent, anyFile)
		_, listed := slices.BinarySearch(dirs, s.dir)
		if exists && !listed && !p.start(ns.attrReading(s)) {
			break
		}
		if s, ok := ns.claim(id, sent, ns.hasXattr); ok && !p.start(ns.xattrReading(s)) {
			break
		}
	}
	return p.wait()
}

// awaitNextTick returns a tick that is later than all that has happened.
func (ns *Namespace) awaitNextTick() tick {
	last := ns.now()
	for ns.now() == last {
	}
	return ns.now()
}

func (ns *Namespace) listing(id dirID, sent tick) *job {
	count := 0
	request := meta.Request{Op: meta.OpList, Path: ns.dirPath(id), Limit: meta.MaxList}
	return &job{request: request, answered: func(j *job, code meta.Code, reply *meta.Reply) bool {
		if code != meta.OK {
			ns.judge(&j.request, ns.checkPathFailure(code, sent, id))
			return false
		}
		count += reply.Page.Len
		_, problem := ns.checkPage(id, &j.request, reply, sent, "")
		if problem == nil {
			problem = ns.checkCount(id, count, reply.More, sent)
		}
		ns.judge(&j.request, problem)
		j.request.Name = strings.Clone(reply.Page.Last)
		return reply.More && problem == nil
	}}
}

func (ns *Namespace) attrReading(s subject) *job {
	request := meta.Request{Op: meta.OpStat, Path: ns.path(s.place)}
	return ns.reading(s, request, func(reply *meta.Reply) error { return ns.checkAttr(s, &reply.Attr) })
}

func (ns *Namespace) xattrReading(s subject) *job {
	request := meta.Request{Op: meta.OpGetXattr, Path: ns.path(s.place), Name: naming.XattrName}
	return ns.reading(s, request, func(reply *meta.Reply) error { return ns.checkXattr(s, reply.Value) })
}

func (ns *Namespace) reading(s subject, request meta.Request, check func(*meta.Reply) error) *job {
	return &job{request: request, answered: func(j *job, code meta.Code, reply *meta.Reply) bool {
		if code == meta.OK {
			ns.judge(&j.request, check(reply))
		} else {
			ns.judge(&j.request, ns.checkFailure(s, code))
		}
		return false
	}}
}
