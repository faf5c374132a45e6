package load

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// stateVersion changes with the layout of any table. The tables are saved as
// they lie in memory, so a state is only for the machine that wrote it.
const stateVersion = 4

// stateHeader is the first line of a state file.
type stateHeader struct {
	Version int
	Plan    Plan
	Clock   tick
}

type savedTable interface {
	save(io.Writer) error
	restore(io.Reader) error
}

func (ns *Namespace) tables() []savedTable {
	return []savedTable{&ns.files, &ns.details, &ns.dirs, &ns.spots}
}

// Plan returns the plan that ns was laid out from.
func (ns *Namespace) Plan() Plan { return ns.plan }

// Save writes what is known of the namespace to a file, so that a later run can
// go on without a fill. No load may be running.
func (ns *Namespace) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	err = json.NewEncoder(file).Encode(stateHeader{stateVersion, ns.plan, ns.now()})
	for _, t := range ns.tables() {
		err = errors.Join(err, t.save(file))
	}
	return errors.Join(err, file.Close())
}

// Restore reads a file that Save wrote.
func Restore(path string) (*Namespace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := bufio.NewReader(file)
	var header stateHeader
	if line, err := r.ReadBytes('\n'); err != nil || json.Unmarshal(line, &header) != nil || header.Version != stateVersion {
		return nil, fmt.Errorf("%s is not a state file of version %d", path, stateVersion)
	}
	ns := NewNamespace(header.Plan)
	ns.epoch = ns.epoch.Add(-time.Duration(header.Clock) * time.Millisecond)
	for _, t := range ns.tables() {
		if err := t.restore(r); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return ns, nil
}
