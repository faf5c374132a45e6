package cell

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/fault"
)

// ErrNoVolumes says that this machine cannot show a power loss.
var ErrNoVolumes = errors.New("power loss needs root, mkfs.ext4 and loop devices")

// volume is an ext4 file system in a sparse file. Only what the kernel has
// written to that file survives a shutdown.
//
// At most one loop device can write to the file system's part of the image.
type volume struct {
	image, dir string
	// device is the path of the loop device of the latest mount.
	device string
}

const (
	volumeBytes = 8 << 30

	ext4Shutdown   = 0x8004587d // EXT4_IOC_SHUTDOWN
	ext4NoLogFlush = 2          // write neither data nor the journal
)

// addVolume moves a folder's contents to a new volume. It leaves a symlink in
// the folder's place, so that no volume is mounted on another.
func (c *Cell) addVolume(dir string) (*volume, error) {
	mountPoint := filepath.Join(c.options.Dir, fmt.Sprintf("volume-%d", len(c.volumes)))
	v := &volume{image: mountPoint + ".ext4", dir: mountPoint}
	err := errors.Join(os.MkdirAll(dir, 0o755), os.Mkdir(v.dir, 0o755), os.WriteFile(v.image, nil, 0o600), os.Truncate(v.image, volumeBytes))
	if err != nil {
		return nil, err
	}
	err = run("mkfs.ext4", "-q", "-T", "largefile", "-J", "size=16", "-E", "lazy_itable_init,lazy_journal_init", "-d", dir, v.image)
	if err == nil {
		err = v.mount()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoVolumes, err)
	}
	c.volumes = append(c.volumes, v)
	return v, errors.Join(os.Remove(filepath.Join(v.dir, "lost+found")), os.RemoveAll(dir), os.Symlink(v.dir, dir))
}

// moveToVolumes stops the cell, whose status has named the nodes' folders, and
// starts it again with a volume for each that keeps data.
func (c *Cell) moveToVolumes(ctx context.Context) error {
	nodes := slices.DeleteFunc(slices.Clone(c.Status().Nodes), func(n Node) bool { return n.Kind == "gateway" })
	if err := c.machines[0].warden.stop(); err != nil {
		return err
	}
	for _, n := range nodes {
		if _, err := c.addVolume(n.Dir); err != nil {
			return err
		}
	}
	if err := c.machines[0].volume.sync(); err != nil {
		return err
	}
	if err := c.launch(ctx); err != nil {
		return err
	}
	_, err := c.Await(ctx, Status.Whole)
	return err
}

// volumeOf returns the volume that a node has to itself, or nil.
func (c *Cell) volumeOf(n Node) *volume {
	dir, _ := os.Readlink(n.Dir)
	if i := slices.IndexFunc(c.volumes, func(v *volume) bool { return v.dir == dir }); i >= 0 {
		return c.volumes[i]
	}
	return nil
}

// mount uses a new loop device each time: the old one lives on, dead, until the
// last file on it is closed.
func (v *volume) mount() error {
	image, err := os.OpenFile(v.image, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer image.Close()
	for {
		device, err := attach(image)
		if errors.Is(err, unix.EBUSY) {
			continue // another process took the free device first
		} else if err != nil {
			return err
		}
		defer device.Close()
		v.device = device.Name()
		return os.NewSyscallError("mount", unix.Mount(device.Name(), v.dir, "ext4", 0, "discard,noinit_itable"))
	}
}

// attach tries again if another program takes the free device first.
func attach(image *os.File) (device *os.File, err error) {
	for range 100 {
		device, err = attachOnce(image)
		if !errors.Is(err, unix.EBUSY) && !errors.Is(err, unix.ENXIO) {
			break
		}
		time.Sleep(time.Millisecond)
	}
	return device, err
}

func attachOnce(image *os.File) (*os.File, error) {
	control, err := os.Open("/dev/loop-control")
	if err != nil {
		return nil, err
	}
	defer control.Close()
	number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
	if err != nil {
		return nil, err
	}
	device, err := os.OpenFile(fmt.Sprintf("/dev/loop%d", number), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	config := unix.LoopConfig{Fd: uint32(image.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	if err := unix.IoctlLoopConfigure(int(device.Fd()), &config); err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return device, nil
}

func (v *volume) shutDown() error {
	dir, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return os.NewSyscallError("shutdown", unix.IoctlSetPointerInt(int(dir.Fd()), ext4Shutdown, ext4NoLogFlush))
}

// unplug moves the loop device past the image's end. A file system that was shut down
// still writes its cached bitmaps and inodes when its last file is closed, and
// those would overwrite what the next mount has written by then.
func (v *volume) unplug() error {
	device, err := os.OpenFile(v.device, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer device.Close()
	info := unix.LoopInfo64{Offset: volumeBytes, Flags: unix.LO_FLAGS_AUTOCLEAR}
	return os.NewSyscallError("unplug", unix.IoctlLoopSetStatus64(int(device.Fd()), &info))
}

func (v *volume) sync() error { return run("sync", "--file-system", v.dir) }

func (v *volume) unmount() error {
	return os.NewSyscallError("umount", unix.Unmount(v.dir, unix.MNT_DETACH))
}

// cutPower drops what was not synced to some volumes, and mounts them afresh.
func cutPower(volumes ...*volume) (err error) {
	for _, v := range volumes {
		err = errors.Join(err, v.shutDown())
	}
	for _, v := range volumes {
		err = errors.Join(err, v.unplug(), v.unmount(), v.mount(), fault.Reboot(v.dir))
	}
	return err
}

func (c *Cell) unmountVolumes() (err error) {
	for _, v := range c.volumes {
		err = errors.Join(err, v.unmount())
	}
	return err
}
