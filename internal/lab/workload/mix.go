package workload

import (
	"encoding/json"
	"fmt"
	"slices"
)

// Op is an operation of a mix.
type Op uint8

// The reads come first, then the writes.
const (
	Stat Op = iota
	StatMissing
	List
	GetXattr

	OpenRead
	OpenWrite
	Close
	Create
	Mkdir
	SetAttr
	SetXattr
	RenameSameDir
	RenameCrossDir
	RenameDir
	Link
	Unlink
	Rmdir
	LeaseAcquire
	LeaseRenew

	// OpCount is the number of operations.
	OpCount
)

var opNames = [OpCount]string{
	"stat", "stat_missing", "list", "getxattr",
	"open_read", "open_write", "close", "create", "mkdir", "setattr", "setxattr", "rename_same_dir",
	"rename_cross_dir", "rename_dir", "link", "unlink", "rmdir", "lease_acquire", "lease_renew",
}

func (o Op) String() string { return opNames[o] }

// IsRead reports whether o leaves the state alone.
func (o Op) IsRead() bool { return o <= GetXattr }

// Mix is the weight of each operation.
type Mix [OpCount]float64

// Share is the part of all operations that are op.
func (m *Mix) Share(op Op) float64 { return m[op] / m.total() }

func (m *Mix) total() float64 {
	sum := 0.0
	for _, weight := range m {
		sum += weight
	}
	return sum
}

// UnmarshalJSON reads an object of weights by name.
func (m *Mix) UnmarshalJSON(data []byte) error {
	var weights map[string]float64
	if err := json.Unmarshal(data, &weights); err != nil {
		return err
	}
	for name, weight := range weights {
		op := slices.Index(opNames[:], name)
		if op < 0 {
			return fmt.Errorf("mix: unknown operation %q", name)
		}
		m[op] = weight
	}
	return nil
}

// MarshalJSON writes the weights that are not 0.
func (m Mix) MarshalJSON() ([]byte, error) {
	weights := map[string]float64{}
	for op, weight := range m {
		if weight != 0 {
			weights[opNames[op]] = weight
		}
	}
	return json.Marshal(weights)
}
