package warden

import (
	"os"
	"path/filepath"
	"strconv"

	"ledgerline/internal/disk"
)

// folder is a node's data folder. The warden keeps one file of its own there,
// with the number of the life that is using it. That file is only a hint, and
// is not synced.
type folder string

func (f folder) lifeFile() string { return filepath.Join(string(f), "life") }

// prepare creates the folder if it is gone, and marks it as the given life's.
func (f folder) prepare(life uint64) error {
	// Going through disk makes the folder itself durable.
	file, err := f.parent().Open(f.name() + "/life")
	if err != nil {
		return err
	}
	file.Close()
	return os.WriteFile(f.lifeFile(), strconv.AppendUint(nil, life, 10), 0o600)
}

// lastLife returns the life that the folder was last prepared for, or 0.
func (f folder) lastLife() uint64 {
	text, _ := os.ReadFile(f.lifeFile())
	life, err := strconv.ParseUint(string(text), 10, lifeBits)
	if err != nil {
		return 0
	}
	return life
}

// lifeBits holds the milliseconds of a few centuries. A larger number is junk.
const lifeBits = 43

func (f folder) wipe() error { return f.parent().Remove(f.name()) }

// setAside moves the data out of the node's sight. Of repeated attempts, the
// first is kept, which an operator may need, and the latest.
func (f folder) setAside() error {
	aside := f.name() + ".damaged"
	if _, err := os.Stat(string(f) + ".damaged"); err == nil {
		aside += "-again"
	}
	if err := f.parent().Remove(aside); err != nil {
		return err
	}
	return f.parent().Rename(f.name(), aside)
}

func (f folder) parent() disk.Dir { return disk.Dir(filepath.Dir(string(f))) }
func (f folder) name() string     { return filepath.Base(string(f)) }
