package cell

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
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
		return errors.Join(empty(victim.Dir), run("cp", "-a", c.copyOf(in)+"/.", victim.Dir))
	})
}
