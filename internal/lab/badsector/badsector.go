// Package badsector is ext4 on a block device whose sectors can be made unreadable. A program
// on it gets its errors from the kernel, and for folders too. It needs root, FUSE and loop devices.
package badsector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	blockBytes = 4096
	diskBytes  = 8 << 30
)

// Disk is a mounted file system.
type Disk struct {
	// Dir is where it is mounted.
	Dir string
	// image is the path under which server shows the device.
	image  string
	server *fuse.Server
	device device
}

// New makes a disk in an empty folder.
func New(dir string) (*Disk, error) {
	d := &Disk{Dir: filepath.Join(dir, "disk"), image: filepath.Join(dir, "device", "image")}
	blocks, err := os.Create(filepath.Join(dir, "blocks"))
	if err != nil {
		return nil, err
	}
	d.device.blocks = blocks
	err = errors.Join(os.Mkdir(d.Dir, 0o755), os.Mkdir(filepath.Dir(d.image), 0o755), blocks.Truncate(diskBytes))
	if err == nil {
		err = run("mkfs.ext4", "-q", "-b", strconv.Itoa(blockBytes), "-T", "largefile", "-J", "size=16", blocks.Name())
	}
	if err == nil {
		err = d.serve()
	}
	if err != nil {
		return nil, errors.Join(err, blocks.Close())
	}
	err = d.mount()
	if err != nil {
		return nil, errors.Join(err, d.server.Unmount(), blocks.Close())
	}
	return d, nil
}

func (d *Disk) serve() (err error) {
	root := new(fs.Inode)
	d.server, err = fs.Mount(filepath.Dir(d.image), root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild(filepath.Base(d.image), root.NewPersistentInode(ctx, &d.device, fs.StableAttr{}), true)
		},
	})
	return err
}

// mount takes a new loop device each time, since another mount namespace may still hold the last one, and its caches.
func (d *Disk) mount() error {
	printed, err := exec.Command("losetup", "--find", "--show", d.image).Output()
	if err != nil {
		return fmt.Errorf("losetup: %w", err)
	}
	loop := strings.TrimSpace(string(printed))
	// A device that is in use is detached only with its last mount.
	return errors.Join(run("mount", "-t", "ext4", "-o", "noinit_itable,errors=continue", loop, d.Dir), run("losetup", "--detach", loop))
}

// Spoil makes the first block that a file or a folder has on the disk unreadable, until it is written. The name
// is relative to Dir. It empties the kernel's caches as a boot would, so nothing may be open.
func (d *Disk) Spoil(name string) error {
	err := errors.Join(run("mount", "-o", "remount,ro", d.Dir), run("umount", d.Dir))
	if err != nil {
		return err
	}
	printed, err := exec.Command("debugfs", "-R", "blocks "+name, d.device.blocks.Name()).Output()
	first, _, _ := strings.Cut(string(printed), " ")
	block, _ := strconv.ParseInt(first, 10, 64) // 0 stands for any failure
	if block == 0 {
		return errors.Join(fmt.Errorf("debugfs finds no block of %s", name), err, d.mount())
	}
	d.device.bad.Store(block, true)
	return d.mount()
}

// Close unmounts the disk. The kernel lets go of the device a little later.
func (d *Disk) Close() error {
	err := errors.Join(syscall.Unmount(d.Dir, syscall.MNT_DETACH), syscall.Unmount(filepath.Dir(d.image), syscall.MNT_DETACH))
	go func() {
		d.server.Wait()
		d.device.blocks.Close()
	}()
	return err
}

func run(program string, arguments ...string) error {
	printed, err := exec.Command(program, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, printed)
	}
	return nil
}

// device is the file behind the loop device.
type device struct {
	fs.Inode
	blocks *os.File
	// bad has the numbers of the unreadable blocks.
	bad sync.Map
}

func (d *device) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, diskBytes
	return 0
}

func (d *device) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH, 0
}

func (d *device) Read(_ context.Context, _ fs.FileHandle, p []byte, at int64) (fuse.ReadResult, syscall.Errno) {
	for block := at / blockBytes; block*blockBytes < at+int64(len(p)); block++ {
		if _, bad := d.bad.Load(block); bad {
			return nil, syscall.EIO
		}
	}
	n, err := d.blocks.ReadAt(p, at)
	return fuse.ReadResultData(p[:n]), fs.ToErrno(err)
}

func (d *device) Write(_ context.Context, _ fs.FileHandle, p []byte, at int64) (uint32, syscall.Errno) {
	for block := at / blockBytes; block*blockBytes < at+int64(len(p)); block++ {
		d.bad.Delete(block)
	}
	n, err := d.blocks.WriteAt(p, at)
	return uint32(n), fs.ToErrno(err)
}

// Fsync has nothing to do, since the device never loses its power.
func (d *device) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }
