package cell

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"ledgerline/internal/daemon/osdisk"
)

// wipe takes a node's data without stalling its neighbours, whose disk has not failed.
// A volume has no neighbours, and could not be unmounted while its blocks were being freed.
func (c *Cell) wipe(dir string) error {
	if c.options.Volumes {
		return empty(dir)
	}
	return osdisk.Dir(dir).Wipe()
}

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

// scribble damages each file early on, where even one that was sized in
// advance holds data.
func scribble(dir string, seed uint64) error {
	const reachBytes = 64 << 10
	random := rand.New(rand.NewPCG(seed, 0))
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		f, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		size, err := f.Seek(0, io.SeekEnd)
		if size > 0 {
			_, err = f.WriteAt(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Int64N(min(size, reachBytes)))
		}
		return errors.Join(err, f.Close())
	})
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
	c.hardware.Lock()
	defer c.hardware.Unlock()
	halt(in.Victim.PID, true)
	defer signal(syscall.SIGCONT, in.Victim.PID)
	return run("cp", "-a", in.Victim.Dir+"/.", c.copyOf(in))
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
		err := errors.Join(empty(victim.Dir), run("cp", "-a", c.copyOf(in)+"/.", victim.Dir))
		if err != nil || !c.options.Volumes {
			return err
		}
		// An old disk is durable. A later power cut must not tear the copy.
		return run("sync", "--file-system", victim.Dir+"/.")
	})
}
