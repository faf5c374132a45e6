package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
)

// Gathered is what one machine holds of a cell.
type Gathered struct {
	Origin  Origin
	Machine string
	Folders []*Folder
	// Confirmed has the high-water mark of each gateway that has one.
	Confirmed map[string]voter.Confirmed
	// Moves says how often each of those had moved when it wrote its mark.
	Moves map[string]uint64
	// Life is the latest that its warden knows to have committed, as wire.Life.At.
	Life uint64
}

// Folder is what was read in one folder of a monitor or an executor. Its
// names come from the layout; the rest of an executor's is not to be believed.
type Folder struct {
	// Name is the node's ID if this is the folder that the node runs on, and else longer.
	Name    string
	Node    string
	Machine string
	// Variant is empty for a monitor.
	Variant string
	// Incarnation is that of the node's present key on the machine, or of the one that takes the place of a lost key.
	Incarnation uint64
	// Trouble says why some of it could not be read.
	Trouble string

	// Rounds are an executor's journal without the replies, or a monitor's committed rounds.
	Rounds []*wire.JournalEntry

	// These are an executor's.
	HoldsStore   bool
	Certificates []*wire.Certificate
	Kept         *wire.KeptState

	// These are a monitor's, as in its last committed state.
	LastRound   uint64
	RecoveredAt uint64
	Revoked     []string
	// These are as in monitor.Log.
	Accepted []*wire.JournalEntry
	Last     rejoin.Position
	Term     uint64
}

func (f *Folder) isMonitors() bool { return f.Variant == "" }

// inUse reports whether it is the folder that its node runs on.
func (f *Folder) inUse() bool { return f.Name == f.Node }

// canBeRestored reports whether it has a whole store, and is in or beside the place where its executor runs.
func (f *Folder) canBeRestored() bool {
	return f.HoldsStore && (f.inUse() || isAsideOf(f.Node, f.Name))
}

func isAsideOf(executor, name string) bool { return strings.HasPrefix(name, executor+warden.AsideMark) }

// folderName is what a report calls a node's own folder on a machine.
func folderName(m Machine, n cluster.Node) string {
	if n.Machine != m.Name {
		return n.ID + "@" + m.Name
	}
	return n.ID
}

// Gather reads the folders that a machine has of a cell's monitors and executors,
// and those that were set aside or left by a node that moved. It changes nothing.
func Gather(m Machine) *Gathered {
	g := &Gathered{Origin: m.origin(), Machine: m.Name, Life: m.latestLife()}
	g.Confirmed, g.Moves = gatherConfirmed(m)
	for _, n := range m.Cell.Nodes {
		if n.Kind == node.Gateway {
			continue
		}
		name := folderName(m, n)
		dir := warden.PlaceOf(warden.DataDir(m.Dir, m.Cell.Name, n.ID))
		g.add(m, n, name, dir)
		beside, _ := os.ReadDir(filepath.Dir(dir)) // if that fails, so did the node's own folder
		for _, entry := range beside {
			suffix, setAside := strings.CutPrefix(entry.Name(), filepath.Base(dir)+warden.AsideMark)
			if setAside {
				g.add(m, n, name+warden.AsideMark+suffix, filepath.Join(filepath.Dir(dir), entry.Name()))
			}
		}
	}
	return g
}

func (g *Gathered) add(m Machine, n cluster.Node, name, path string) {
	root, err := os.OpenRoot(path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	f := &Folder{Name: name, Node: n.ID, Machine: g.Machine, Variant: n.Variant}
	f.Incarnation = warden.Incarnation(m.Dir, m.Trust, n.Identity(m.Cell.Name))
	g.Folders = append(g.Folders, f)
	if err != nil {
		f.Trouble = err.Error()
		return
	}
	defer root.Close()
	if n.Kind == node.Monitor {
		err = f.readMonitor(osdisk.ReadOnly(root), new(m.Cell.Describe()))
	} else {
		err = f.readExecutor(osdisk.ReadOnly(root))
	}
	if err != nil {
		f.Trouble = err.Error()
	}
}

func (f *Folder) readMonitor(folder disk.FS, cell *node.Cell) error {
	log, err := monitor.ReadLog(folder, cell)
	if err != nil {
		return err
	}
	f.LastRound = log.State.Round
	f.RecoveredAt = log.State.RecoveredAt
	f.Revoked = log.State.Revoked
	f.Rounds = entriesOf(log.Committed)
	f.Accepted = entriesOf(log.Accepted)
	f.Last = log.Last
	f.Term = log.Term
	return nil
}

func entriesOf(rounds []*wire.Delivery) (entries []*wire.JournalEntry) {
	for _, round := range rounds {
		entries = append(entries, &wire.JournalEntry{Number: round.Number, Hash: round.Hash, Round: round.Round})
	}
	return entries
}

// maxGatheredBytes bounds what is taken from one executor. A cell refuses requests
// before its log, and so an honest journal, grows that large.
const maxGatheredBytes = 2 << 30

// entryBytes is about what an entry takes in memory beside its contents.
const entryBytes = 256

// maxKeptBytes bounds the copy of the monitors' state, which can take thirty times its size once it is decoded.
const maxKeptBytes = 4 << 20

// smallFiles is a folder that opens no file above maxKeptBytes.
type smallFiles struct{ disk.FS }

func (s smallFiles) Open(name string) (disk.File, error) {
	file, err := s.FS.Open(name)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err == nil && size > maxKeptBytes {
		err = fmt.Errorf("%s is larger than any that a node writes", name)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func readKept(folder disk.FS) (*wire.KeptState, error) {
	kept, err := executor.ReadKeptState(smallFiles{folder})
	if len(kept.GetMonitors()) > maxKeysTried {
		kept.Monitors = slices.Clone(kept.Monitors[:maxKeysTried])
	}
	return kept, err
}

// readExecutor reads each part although another is damaged.
func (f *Folder) readExecutor(folder disk.FS) error {
	gathered := 0
	take := func(m proto.Message) error {
		gathered += entryBytes + proto.Size(m)
		if gathered > maxGatheredBytes {
			return errors.New("it holds more than any executor writes")
		}
		return nil
	}
	var storeErr, keptErr error
	f.HoldsStore, storeErr = checkpoint.HoldsStore(folder)
	f.Kept, keptErr = readKept(folder)
	logErr := checkpoint.Read(folder, func(_ uint64, c *wire.Certificate, _ record.Batch) error {
		if c == nil {
			return nil
		}
		f.Certificates = append(f.Certificates, c)
		return take(c)
	})
	journalErr := executor.ReadJournal(folder, func(entry *wire.JournalEntry) error {
		round := &wire.JournalEntry{Number: entry.Number, Hash: entry.Hash, Round: entry.Round, Signature: entry.Signature}
		f.Rounds = append(f.Rounds, round)
		return take(round)
	})
	return errors.Join(storeErr, keptErr, logErr, journalErr)
}
