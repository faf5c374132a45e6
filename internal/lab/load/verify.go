package load

import (
	"context"
	"strings"

	"ledgerline/meta"
)

// listWindow bounds the pages in flight, each of up to meta.PageBytes.
const listWindow = 256

// Dirs is the number of directories that Verify reports progress for.
func (ns *Namespace) Dirs() int { return int(ns.dirs.len()) }

// Verify lists every directory to its end and reads every extended attribute.
// Each entry must be as it was last acknowledged and the counts must agree, so
// every acknowledged write is there and no refused one is. What it finds wrong
// goes to the findings; its error says that it could not finish.
func (ns *Namespace) Verify(ctx context.Context, conns []Conn, progress Progress) error {
	sent := ns.awaitNextTick()
	p := newPipeline(ctx, conns, listWindow)
	for id := range dirID(ns.dirs.len()) {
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
	for id := range fileID(ns.files.len()) {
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

func (ns *Namespace) xattrReading(s subject) *job {
	request := meta.Request{Op: meta.OpGetXattr, Path: ns.path(s.place), Name: xattrName}
	return &job{request: request, answered: func(j *job, code meta.Code, reply *meta.Reply) bool {
		if code == meta.OK {
			ns.judge(&j.request, ns.checkXattr(s, reply.Value))
		} else {
			ns.judge(&j.request, ns.checkFailure(s, code))
		}
		return false
	}}
}
