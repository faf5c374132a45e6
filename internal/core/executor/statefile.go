package executor

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// The file holds a digest of the rest, the version in one byte, and a wire.KeptState.
	stateFileName    = "monitor-state"
	stateFileVersion = 1

	// maxMonitorKeys is enough for five monitors that have each had a new key twice.
	maxMonitorKeys = 16

	// maxStateFileBytes has room for the keys and for a copy, which came in one message.
	maxStateFileBytes = wire.MaxMessageBytes + 1<<20
)

// stateFile keeps what a recovery needs beside the journal and the checkpoints.
// The executor itself never uses it. The copy in the file is never replaced by an
// older one, which a monitor with a stale log would send.
type stateFile struct {
	env    node.Env
	worker node.Worker
	// news waits for the write under way, or is nil.
	news    *wire.KeptState
	writing bool
}

func newStateFile(env node.Env) *stateFile {
	// It has a worker of its own, so that no reply waits for its syncs.
	return &stateFile{env: env, worker: env.NewWorker("state")}
}

func (f *stateFile) keepCopy(c *wire.StateCopy) { f.keep(&wire.KeptState{Copy: c}) }

func (f *stateFile) keepMonitor(certificate []byte) {
	f.keep(&wire.KeptState{Monitors: [][]byte{certificate}})
}

func (f *stateFile) keep(news *wire.KeptState) {
	f.news = mergeKept(f.news, news)
	f.writeNews()
}

func (f *stateFile) writeNews() {
	if f.writing || f.news == nil {
		return
	}
	news := f.news
	f.news = nil
	f.writing = true
	f.worker.Do(func() error { return updateKept(f.env.Disk(), news) }, func() {
		f.writing = false
		f.writeNews()
	})
}

// mergeKept changes neither of its arguments. The first may be nil.
func mergeKept(old, news *wire.KeptState) *wire.KeptState {
	merged := &wire.KeptState{Copy: old.GetCopy(), Monitors: slices.Clone(old.GetMonitors())}
	if news.Copy != nil && !stateOf(news.Copy).Before(stateOf(merged.Copy)) {
		merged.Copy = news.Copy
	}
	for _, certificate := range news.Monitors {
		merged.Monitors = slices.DeleteFunc(merged.Monitors, func(known []byte) bool { return bytes.Equal(known, certificate) })
		merged.Monitors = append(merged.Monitors, certificate)
	}
	merged.Monitors = merged.Monitors[max(len(merged.Monitors)-maxMonitorKeys, 0):]
	return merged
}

// stateOf returns nil, which is older than any state, for a copy that is missing or unreadable.
func stateOf(c *wire.StateCopy) *wire.State {
	s := new(wire.State)
	err := proto.Unmarshal(c.GetState(), s)
	if err != nil {
		return nil
	}
	return s
}

func updateKept(fs disk.FS, news *wire.KeptState) error {
	old, err := ReadKeptState(fs)
	if err != nil {
		return err
	}
	merged := mergeKept(old, news)
	if proto.Equal(old, merged) {
		return nil
	}
	body, err := proto.MarshalOptions{}.MarshalAppend([]byte{stateFileVersion}, merged)
	if err != nil {
		return err
	}
	digest := wire.Hash(body)
	return disk.Replace(fs, stateFileName, slices.Concat(digest[:], body))
}

// ReadKeptState returns what an executor's folder keeps of the monitors' state. A
// damaged file counts as an empty one, since the leader sends all of it again.
func ReadKeptState(fs disk.FS) (*wire.KeptState, error) {
	data, err := readStateFile(fs)
	if err != nil {
		return nil, err
	}
	kept := new(wire.KeptState)
	body := data[min(len(wire.Digest{}), len(data)):]
	digest := wire.Hash(body)
	if len(body) == 0 || !bytes.HasPrefix(data, digest[:]) {
		return kept, nil
	}
	if body[0] != stateFileVersion {
		return nil, fmt.Errorf("%w: %s has version %d, but this program reads version %d", node.ErrForeign, stateFileName, body[0], stateFileVersion)
	}
	if hasTooManyFields(body[1:]) {
		return kept, nil
	}
	err = proto.Unmarshal(body[1:], kept)
	return kept, err
}

// readStateFile returns nothing of a file that is longer than any honest one.
func readStateFile(fs disk.FS) ([]byte, error) {
	f, err := fs.Open(stateFileName)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size == 0 || size > maxStateFileBytes {
		return nil, err
	}
	data := make([]byte, size)
	_, err = f.ReadAt(data, 0)
	return data, err
}

// hasTooManyFields keeps a liar's empty keys from being decoded: each takes many times its length in memory.
func hasTooManyFields(encoded []byte) bool {
	// This is far more than an honest file has, and still costs little.
	const maxFields = 4096
	for range maxFields {
		_, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return false // the end, or an error that decoding reports
		}
		encoded = encoded[length:]
	}
	return true
}
