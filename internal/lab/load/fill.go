package load

import (
	"context"
	"fmt"

	"ledgerline/internal/lab/naming"
	"ledgerline/meta"
)

// fillWindow is enough writes in flight for rounds of thousands.
const fillWindow = 8192

// Progress is told of each so many files, directories or attributes dealt with.
type Progress func(count int)

// Size is the number of files and directories that Fill creates.
func (ns *Namespace) Size() int { return int(ns.files.len() + ns.dirs.len()) }

// FillWrites is the progress that Fill reports in all: its Size, and the attributes that it sets.
func (ns *Namespace) FillWrites() int {
	return ns.Size() + (ns.plan.Namespace.Files+naming.XattrEvery-1)/naming.XattrEvery
}

// Fill creates the namespace through the service. Its writes belong to no
// session and start at their directory's inode, which spares the service a retry
// record and a walk for each.
func (ns *Namespace) Fill(ctx context.Context, conns []Conn, progress Progress) error {
	for depth := 1; depth < len(ns.filled.levels[0]); depth++ {
		if err := ns.fillLevel(newPipeline(ctx, conns, fillWindow), depth, progress); err != nil {
			return err
		}
	}
	if err := ns.fillFiles(newPipeline(ctx, conns, fillWindow), progress); err != nil {
		return err
	}
	return ns.fillXattrs(newPipeline(ctx, conns, fillWindow), progress)
}

func (ns *Namespace) fillLevel(p *pipeline, depth int, progress Progress) error {
	for volume := range ns.filled.levels {
		for _, id := range ns.filled.levels[volume][depth] {
			request := meta.Request{Path: ns.volumeNames[volume]}
			if !id.isVolume() {
				request = ns.requestAt(ns.dirPlace(id))
			}
			request.Op, request.Mode = meta.OpMkdir, naming.DirMode
			p.start(creation(request, func(attr *meta.Attr) {
				ns.dir(id).inode.Store(attr.Inode)
				progress(1)
			}))
		}
	}
	return p.wait()
}

func (ns *Namespace) fillFiles(p *pipeline, progress Progress) error {
	for id := range fileID(ns.files.len()) {
		f := ns.files.at(uint32(id))
		request := ns.requestAt(f.place(id))
		request.Op, request.Mode = meta.OpCreate, naming.FileMode
		request.Prefix = naming.BacklinkPrefix
		request.Size, request.Digest = ns.Content(id, 0)
		if !p.start(creation(request, func(attr *meta.Attr) {
			f.inode = uint32(attr.Inode)
			progress(1)
		})) {
			break
		}
	}
	return p.wait()
}

func (ns *Namespace) fillXattrs(p *pipeline, progress Progress) error {
	for id := fileID(0); ns.bornWithXattr(id); id += naming.XattrEvery {
		request := ns.requestAt(ns.files.at(uint32(id)).place(id))
		request.Op, request.Name, request.Value = meta.OpSetXattr, naming.XattrName, ns.Xattr(id, 0)
		// Otherwise a delayed attempt could overwrite a write of the load.
		request.Flags = meta.NoReplace
		if !p.start(creation(request, func(*meta.Attr) { progress(1) })) {
			break
		}
	}
	return p.wait()
}

func (ns *Namespace) requestAt(p place) meta.Request {
	return meta.Request{At: ns.dir(p.dir).inode.Load(), Path: ns.Spell(p.name)}
}

// creation is a job that makes something new. If it finds that an attempt of
// unknown outcome did so, it looks the result up.
func creation(request meta.Request, made func(*meta.Attr)) *job {
	return &job{request: request, answered: func(j *job, code meta.Code, reply *meta.Reply) bool {
		switch {
		case code == meta.OK:
			made(&reply.Attr)
		case code == meta.Exists && j.doubted:
			j.request = meta.Request{Op: meta.OpStat, At: j.request.At, Path: j.request.Path}
			return true
		default:
			j.pipeline.fail(fmt.Errorf("%s %s: %w", j.request.Op, j.request.Path, code))
		}
		return false
	}}
}
