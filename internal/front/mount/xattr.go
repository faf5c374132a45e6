package mount

import (
	"errors"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// isSupported leaves out the attributes that would promise access control that
// nothing enforces. The kernel also asks for the capabilities before every write.
func isSupported(name string) bool {
	return !strings.HasPrefix(name, "system.") && name != "security.capability"
}

// isOwn reports whether an attribute holds the service's settings or records. Programs that copy trees would spread and erase those.
func isOwn(name string) bool {
	return strings.HasPrefix(name, meta.OwnXattrPrefix) || strings.HasPrefix(name, meta.ShownXattrPrefix)
}

// isPortable reports whether a local file system would take an attribute on a file of some type. The cell takes
// any name, but programs copy all that are listed, and fail on the others. Those can still be read and removed by name.
func isPortable(name string, on meta.Type) bool {
	namespace, rest, _ := strings.Cut(name, ".")
	if rest == "" || !isSupported(name) || isOwn(name) {
		return false
	}
	if namespace == "user" {
		return on == meta.TypeFile || on == meta.TypeDirectory
	}
	return namespace == "trusted" || namespace == "security"
}

func (fs *filesystem) askAboutXattr(header *fuse.InHeader, request meta.Request) (*meta.Reply, error) {
	reply, err := fs.ask(header, request)
	if errors.Is(err, meta.NotFound) {
		return fs.answerXattrHere(fs.nodes.get(header.NodeId), request, err)
	}
	return reply, err
}

// fit copies a value into the caller's buffer, or says how large that must be.
func fit(buffer []byte, value string) (uint32, fuse.Status) {
	if copy(buffer, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (fs *filesystem) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (uint32, fuse.Status) {
	if !isSupported(name) {
		return 0, fuse.ENOTSUP
	}
	reply, err := fs.askAboutXattr(header, meta.Request{Op: meta.OpGetXattr, Name: name})
	if errors.Is(err, meta.AccessDenied) && strings.HasPrefix(name, "security.") {
		reply, err = fs.readLabel(header, name)
	}
	if fs.hadNoXattrs(header, err) {
		return 0, fuse.ENODATA
	}
	if err != nil {
		return 0, fs.status(staleIfGone(err))
	}
	return fit(buffer, reply.Value)
}

// readLabel reads a "security." attribute, for which Linux asks no right to the file. The cell shows an ordinary certificate only whether there is one.
func (fs *filesystem) readLabel(header *fuse.InHeader, name string) (*meta.Reply, error) {
	if fs.shared {
		n := fs.nodes.get(header.NodeId)
		return fs.reach(n, n.placeFor(header.Pid), meta.Request{Op: meta.OpGetXattr, Name: name, As: fs.vetted()}, fs.cell.do)
	}
	reply, err := fs.ask(header, meta.Request{Op: meta.OpListXattr})
	if err != nil {
		return nil, err
	}
	if slices.Contains(reply.Names, name) {
		return nil, meta.AccessDenied
	}
	return nil, meta.NoAttribute
}

// hadNoXattrs reports whether a read has failed because its file is gone, and can be answered as of when that was found.
func (fs *filesystem) hadNoXattrs(header *fuse.InHeader, failure error) bool {
	return isGone(failure) && fs.nodes.get(header.NodeId).stored().Xattrs == 0
}

func (fs *filesystem) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, buffer []byte) (uint32, fuse.Status) {
	reply, err := fs.askAboutXattr(header, meta.Request{Op: meta.OpListXattr})
	if fs.hadNoXattrs(header, err) {
		return 0, fuse.OK
	}
	if err != nil {
		return 0, fs.status(staleIfGone(err))
	}
	kind := fs.nodes.get(header.NodeId).stored().Type
	var names strings.Builder
	for _, name := range reply.Names {
		if isPortable(name, kind) && (header.Uid == 0 || !strings.HasPrefix(name, "trusted.")) {
			names.WriteString(name + "\x00")
		}
	}
	return fit(buffer, names.String())
}

func (fs *filesystem) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if !isPortable(name, fs.nodes.get(in.NodeId).stored().Type) {
		return fuse.ENOTSUP
	}
	request := meta.Request{Op: meta.OpSetXattr, Name: name, Value: string(value)}
	if in.Flags&unix.XATTR_CREATE != 0 {
		request.Flags |= meta.NoReplace
	}
	if in.Flags&unix.XATTR_REPLACE != 0 {
		request.Flags |= meta.MustExist
	}
	return fs.changeXattr(&in.InHeader, request)
}

func (fs *filesystem) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if isApart(header.Pid) {
		return fs.runWhileLocked(header.Pid)
	}
	return fs.changeXattr(header, meta.Request{Op: meta.OpRemoveXattr, Name: name})
}

func (fs *filesystem) changeXattr(header *fuse.InHeader, request meta.Request) fuse.Status {
	if !isSupported(request.Name) || isOwn(request.Name) {
		return fuse.ENOTSUP
	}
	_, err := fs.askAboutXattr(header, request)
	return fs.status(staleIfGone(err))
}
