package cell

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// empty removes all that is in a folder.
func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func run(program string, args ...string) error {
	if printed, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, printed)
	}
	return nil
}

func (c *Cell) copyOf(in *Incident) string {
	return filepath.Join(c.options.Dir, fmt.Sprintf("copy-%d", in.ID))
}

// snapshot freezes the victim for the copy, which is then one that a crash
// could have left.
func (c *Cell) snapshot(in *Incident) error {
	signal(syscall.SIGSTOP, in.Victim.PID)
	defer signal(syscall.SIGCONT, in.Victim.PID)
	return run("cp", "-a", in.Victim.Dir, c.copyOf(in))
}

func (c *Cell) rollBack(in *Incident) error {
	defer os.RemoveAll(c.copyOf(in))
	victim, err := c.choose(c.ctx, in.Fault)
	if err != nil {
		c.say("not rolled back: %v", err)
		return nil
	}
	c.say("%s returns to its old disk", victim.ID)
	return c.restartAfter(in, victim.PID, func() error {
		return errors.Join(empty(victim.Dir), run("cp", "-a", c.copyOf(in)+"/.", victim.Dir))
	})
}

// ErrNoVolumes says that this machine cannot show a power loss.
var ErrNoVolumes = errors.New("power loss needs root, mkfs.ext4 and loop devices")

// volume is an ext4 file system in a sparse file. Only what the kernel has
// written to that file survives a shutdown.
type volume struct{ image, dir string }

const (
	volumeBytes = 8 << 30

	ext4Shutdown   = 0x8004587d // EXT4_IOC_SHUTDOWN
	ext4NoLogFlush = 2          // write neither data nor the journal
)

// addVolume moves a folder's contents to a new volume, mounted in its place.
func (c *Cell) addVolume(dir string) error {
	v := &volume{image: filepath.Join(c.options.Dir, fmt.Sprintf("volume-%d", len(c.volumes))), dir: dir}
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(v.image, nil, 0o600), os.Truncate(v.image, volumeBytes)); err != nil {
		return err
	}
	err := run("mkfs.ext4", "-q", "-T", "largefile", "-J", "size=16", "-E", "lazy_itable_init,lazy_journal_init", "-d", dir, v.image)
	if err == nil {
		err = v.mount()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoVolumes, err)
	}
	c.volumes = append(c.volumes, v)
	return os.Remove(filepath.Join(dir, "lost+found"))
}

// moveToVolumes stops the cell, whose status has named the nodes' folders, and
// starts it again with a volume on each.
func (c *Cell) moveToVolumes(ctx context.Context) error {
	nodes := c.Status().Nodes
	if err := c.up.stop(); err != nil {
		return err
	}
	for _, n := range nodes {
		if n.Kind == "gateway" {
			continue
		}
		if err := c.addVolume(n.Dir); err != nil {
			return err
		}
	}
	unix.Sync()
	if err := c.launch(ctx); err != nil {
		return err
	}
	_, err := c.Await(ctx, Status.Whole)
	return err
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
		return os.NewSyscallError("mount", unix.Mount(device.Name(), v.dir, "ext4", 0, "discard,noinit_itable"))
	}
}

func attach(image *os.File) (*os.File, error) {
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

func (v *volume) unmount() error {
	return os.NewSyscallError("umount", unix.Unmount(v.dir, unix.MNT_DETACH))
}

func (c *Cell) cutPower(dir string) error {
	for _, v := range c.volumes {
		if v.dir == dir {
			return cutPower(v)
		}
	}
	return fmt.Errorf("%s is no volume: %w", dir, ErrNoVolumes)
}

func (c *Cell) cutAllPower() error {
	if len(c.volumes) == 0 {
		return ErrNoVolumes
	}
	return cutPower(c.volumes...)
}

// cutPower drops what was not synced to some volumes, outer ones first, and
// mounts them afresh.
func cutPower(volumes ...*volume) (err error) {
	for _, v := range slices.Backward(volumes) {
		err = errors.Join(err, v.shutDown(), v.unmount())
	}
	for _, v := range volumes {
		err = errors.Join(err, v.mount())
	}
	return err
}

func (c *Cell) unmountVolumes() (err error) {
	for _, v := range slices.Backward(c.volumes) {
		err = errors.Join(err, v.unmount())
	}
	return err
}
