// Package recovery makes a cell's log anew from its executors' folders, when the
// monitors have lost theirs (docs/operating/RECOVERY.md).
//
// Gather reads one machine's folders, all but the stores. Decide turns what was
// gathered into a Plan, and has no effects. Install puts the plan's Log on a machine.
//
// An executor's folder may be a liar's, and hold anything. A round or a certificate
// in it counts only if a monitor signed it, or two variants hold it, or the
// operator trusts that folder. So a liar can hide things, but invent none.
package recovery

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
)

// Origin names a cell of one cluster.
type Origin struct {
	// Cluster is the fingerprint of its authority.
	Cluster [sha256.Size]byte
	Cell    string
}

// Machine is one machine's part of a cell. Its warden must not be running.
type Machine struct {
	Name string
	// Dir is the warden's folder.
	Dir string
	// Orders is the machine's folder, which `deploy` wrote. It is empty for a cluster on one machine, where no monitor can miss a recovery.
	Orders string
	Cell   *cluster.Cell
	// Layout is that of Cell, as the authority signed it. It is nil where Orders is empty.
	Layout *wire.CellLayout
	Trust  pki.Trust
}

func (m Machine) origin() Origin { return Origin{Cluster: m.Trust.Fingerprint(), Cell: m.Cell.Name} }

// A file that travels between machines is one of these lines, a value in gob's
// encoding, and the SHA-256 of both.
const (
	gatheredHeading = "ledgerline gathered folders, version 2\n"
	logHeading      = "ledgerline recovered log, version 2\n"
)

// Write keeps what was gathered in a file, all or nothing.
func (g *Gathered) Write(path string) error { return writeFile(path, gatheredHeading, g) }

// ReadGathered reads what Gathered.Write wrote.
func ReadGathered(path string) (*Gathered, error) { return readFile[Gathered](path, gatheredHeading) }

// Write keeps the log in a file, all or nothing.
func (l *Log) Write(path string) error { return writeFile(path, logHeading, l) }

// ReadLog reads what Log.Write wrote.
func ReadLog(path string) (*Log, error) { return readFile[Log](path, logHeading) }

func writeFile(path, heading string, value any) error {
	contents := bytes.NewBufferString(heading)
	err := gob.NewEncoder(contents).Encode(value)
	if err != nil {
		return err
	}
	sum := sha256.Sum256(contents.Bytes())
	return disk.Replace(osdisk.Dir(filepath.Dir(path)), filepath.Base(path), slices.Concat(contents.Bytes(), sum[:]))
}

func readFile[T any](path, heading string) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(data, []byte(heading)) {
		return nil, fmt.Errorf("%s is not the file that this step needs, which begins %q: check its name, and that every step is run with the same release", path, heading)
	}
	contents := data[:max(len(data)-sha256.Size, len(heading))]
	sum := sha256.Sum256(contents)
	if !bytes.Equal(data[len(contents):], sum[:]) {
		return nil, fmt.Errorf("%s is damaged or cut short: copy it again", path)
	}
	value := new(T)
	err = gob.NewDecoder(bytes.NewReader(contents[len(heading):])).Decode(value)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return value, nil
}
