package archive

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

// usbDisk is a file system like exFAT through FUSE: it ignores case, and has no links and no flags for a rename.
// It notes the steps that decide what outlasts a power cut.
type usbDisk struct {
	mu    sync.Mutex
	steps []string
	// refused has the attributes that it will not set, as bits such as fuse.FATTR_MODE.
	refused atomic.Uint32
}

func (d *usbDisk) note(step string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.steps = append(d.steps, step)
}

func (d *usbDisk) takeSteps() (steps []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	steps, d.steps = d.steps, nil
	return steps
}

type usbNode struct {
	*fs.LoopbackNode
	disk *usbDisk
}

func (n *usbNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	if stored, is := child.(*fs.LoopbackNode); is {
		return &usbNode{stored, n.disk}
	}
	return child
}

func (n *usbNode) spelling(name string) string {
	entries, _ := os.ReadDir(filepath.Join(n.RootData.Path, n.Path(nil)))
	for _, entry := range entries {
		if strings.EqualFold(entry.Name(), name) {
			return entry.Name()
		}
	}
	return name
}

// Lookup gives each other spelling an inode of its own.
func (n *usbNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	exact := n.spelling(name)
	found, errno := n.LoopbackNode.Lookup(ctx, exact, out)
	if errno != 0 || exact == name {
		return found, errno
	}
	return n.NewInode(ctx, &fs.MemRegularFile{Attr: out.Attr, Data: make([]byte, out.Size)}, fs.StableAttr{Mode: found.Mode()}), 0
}

// OpendirHandle hides the handle's own Fsyncdir, so that Fsync hears of it.
func (n *usbNode) OpendirHandle(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	type listing interface {
		fs.FileReaddirenter
		fs.FileReleasedirer
	}
	handle, _, errno := n.LoopbackNode.OpendirHandle(ctx, flags)
	if errno != 0 {
		return nil, 0, errno
	}
	return struct{ listing }{handle.(listing)}, 0, 0
}

func (n *usbNode) Link(context.Context, fs.InodeEmbedder, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, syscall.EPERM
}

func (n *usbNode) Setattr(ctx context.Context, file fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if in.Valid&n.disk.refused.Load() != 0 {
		return syscall.EPERM
	}
	return n.LoopbackNode.Setattr(ctx, file, in, out)
}

func (n *usbNode) Rename(ctx context.Context, name string, to fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	if flags != 0 {
		return syscall.EINVAL
	}
	n.disk.note("rename")
	return n.LoopbackNode.Rename(ctx, name, to, n.spelling(newName), 0)
}

func (n *usbNode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	if n.IsDir() {
		n.disk.note("sync names")
	} else {
		n.disk.note("sync contents")
	}
	return 0
}

// mountDisk mounts one on the local folder usb.
func (r *rig) mountDisk() *usbDisk {
	r.shell("mkdir usb medium")
	disk := new(usbDisk)
	root := &usbNode{must(fs.NewLoopbackRoot(r.local("medium"))).(*fs.LoopbackNode), disk}
	uncached := new(time.Duration)
	server, err := fs.Mount(r.local("usb"), root, &fs.Options{EntryTimeout: uncached, AttrTimeout: uncached, MountOptions: fuse.MountOptions{DirectMount: true}})
	if err != nil {
		r.Skip("FUSE cannot be used here: ", err)
	}
	r.Cleanup(func() { must(0, server.Unmount()) })
	return disk
}

func TestGetSyncsContentsBeforeTheirNameAndThatBeforeItEnds(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; echo deed > t/f")
	r.put("t", "/t")
	disk := r.mountDisk()
	for remote, local := range map[string]string{"/t": "usb/tree", "/t/f": "usb/file"} {
		r.get(remote, local)
		r.equal(local, disk.takeSteps(), []string{"sync contents", "rename", "sync names"})
	}
	r.failed(nil)
}

func TestGetNamesWhatADiskTakesForAnotherName(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/{Dir,dir}; cd t; echo 1 > Deed; echo 2 > deed; : > Empty; echo 3 > empty; echo 4 | tee Same same")
	r.put("t", "/t")
	r.mountDisk()
	for _, remote := range []string{"/t/", "/t", "/t/"} {
		r.get(remote, "usb/t")
		r.equal("failures", len(r.failures), 4)
		for _, name := range strings.Fields(r.shell("ls -A medium/t")) {
			r.equal(name+" has failed", r.failures["/t/"+name], nil)
			r.equal(name, r.shell("diff -r {t,medium/t}/"+name+" || true"), "")
		}
		clear(r.failures)
	}
}

func TestGetLeavesAnEmptyFileThatAnotherMachineMayBeWriting(t *testing.T) {
	r := newRig(t)
	r.mountDisk()
	r.shell("mkdir t medium/t; echo deed > t/f")
	r.put("t", "/t")
	writer := must(os.Create(r.local("medium/t/f")))
	defer writer.Close()
	r.get("/t", "usb/t")
	r.failed(map[string]error{"/t/f": ErrTaken})
}

func TestGetDeliversFilesWhoseAttributesADiskRefuses(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/sub; echo deed > t/sub/f; chmod 4755 t/sub/f")
	r.put("t", "/t")
	for _, path := range []string{"/t", "/t/sub", "/t/sub/f"} {
		r.send(meta.Request{Op: meta.OpSetAttr, Path: path, Set: meta.SetUID | meta.SetMode, UID: 1234, Mode: r.lstat(path).Mode})
	}
	disk := r.mountDisk()
	for name, c := range map[string]struct {
		refused uint32
		mode    string
	}{
		"owner": {fuse.FATTR_UID, "755"},
		"times": {fuse.FATTR_MTIME | fuse.FATTR_UID, "755"},
		"mode":  {fuse.FATTR_MODE, "600"},
	} {
		if name == "owner" && os.Geteuid() != 0 {
			continue // only root is promised that
		}
		disk.refused.Store(c.refused)
		for _, copied := range []uint64{1, 0} {
			r.equal(name, r.get("/t", "usb/"+name).Copied, copied)
			r.failed(map[string]error{"/t": syscall.EPERM, "/t/sub": syscall.EPERM, "/t/sub/f": syscall.EPERM})
			r.equal(name, r.shell("cd medium/"+name+"; cat sub/f; stat -c %a sub/f"), "deed\n"+c.mode+"\n")
		}
	}
}

func TestGetKeepsPrivateWhatItPutsInAFolderThatItCannotClose(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -m 700 t; echo deed > t/f")
	r.put("t", "/t")
	r.mountDisk().refused.Store(fuse.FATTR_MODE)
	r.shell("mkdir -m 755 medium/t")
	r.get("/t/", "usb/t")
	r.failed(map[string]error{"/t/": syscall.EPERM, "/t/f": syscall.EPERM})
	r.equal("the copy", r.shell("cat medium/t/f; stat -c %a medium/t/f"), "deed\n600\n")
}
