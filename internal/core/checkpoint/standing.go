package checkpoint

import (
	"errors"
	"fmt"
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
)

// standingFile says what the store beside it is worth. A store is whole only if a file
// says so, since a disk can empty a file or lose it, and cannot make one up.
const standingFile = "standing"

// formerOffChainFile is not empty if release 0.5.0 left the store off the chain.
const formerOffChainFile = "off-chain"

// standing is what standingFile holds.
type standing struct {
	// whole is false from before a resync touches the store until all of it is durable.
	whole bool
	// offChain is as in Manager. After a restart the monitors may have forgotten the certificate that showed it.
	offChain bool
}

// standingTexts are all that the file may hold, so it needs no checksum. Each has its own length.
var standingTexts = map[standing]string{
	{whole: true}:                 "whole\n",
	{whole: true, offChain: true}: "contradicted by the monitors' log, and whole\n",
	{}:                            "being rebuilt\n",
	{offChain: true}:              "contradicted by the monitors' log, and being rebuilt\n",
}

func (s standing) write(fs disk.FS) error {
	return disk.Replace(fs, standingFile, []byte(standingTexts[s]))
}

// readStanding sees through one spoilt byte. That would otherwise cost a sound store, and
// the executor's word on its journal, for which a leader may be waiting after a power cut.
func readStanding(fs disk.FS) (_ standing, isIntact bool, err error) {
	text, err := disk.ReadFile(fs, standingFile)
	if err != nil {
		return standing{}, false, err
	}
	for s, known := range standingTexts {
		if len(text) == len(known) && differingBytes(text, known) <= 1 {
			return s, string(text) == known, nil
		}
	}
	return standing{}, false, fmt.Errorf("%w: the file that says whether its store is whole is unreadable", node.ErrDamaged)
}

func differingBytes(text []byte, known string) (count int) {
	for i := range text {
		if text[i] != known[i] {
			count++
		}
	}
	return count
}

// survey is what the small files of an executor's folder say of its store.
type survey struct {
	standing
	// missing is empty exactly if the store is whole.
	missing []span
	// names are all that are in the folder.
	names []string
	// recorded is what standingFile holds, or nil unless it is there and intact.
	recorded *standing
}

func (s *survey) has(name string) bool { return slices.Contains(s.names, name) }

// readList takes a store that is being rebuilt to lack everything if its list is spoilt. It is no copy of anything, so nothing is lost.
func (s *survey) readList(fs disk.FS) ([]span, error) {
	missing, err := readMissing(fs)
	if !errors.Is(err, node.ErrDamaged) || !s.has(standingFile) {
		return missing, err
	}
	recorded, _, unreadable := readStanding(fs)
	if unreadable != nil || recorded.whole {
		return nil, err
	}
	return wholeSpans(), nil
}

// surveyFolder changes nothing. It opens only files that exist, since to open one creates it.
func surveyFolder(fs disk.FS) (s survey, err error) {
	if s.names, err = fs.List("."); err != nil {
		return s, err
	}
	if s.has(missingFile) {
		if s.missing, err = s.readList(fs); err != nil {
			return s, err
		}
	}
	s.whole = len(s.missing) == 0
	switch {
	case s.has(standingFile):
		recorded, isIntact, err := readStanding(fs)
		if err != nil {
			return s, err
		}
		endedByEarlierRelease := s.has(missingFile) && !s.has(unfinishedMark)
		if s.whole && !recorded.whole && !endedByEarlierRelease {
			return s, fmt.Errorf("%w: its store was being rebuilt, and the progress of that is lost", node.ErrDamaged)
		}
		if isIntact {
			s.recorded = &recorded
		}
		s.offChain = recorded.offChain
	case s.has(missingFile):
		// Releases 0.4.0 and 0.5.0 left an empty list beside a whole store, and this one leaves none.
	case s.has(storeDir) && !s.has(SeedFile):
		return s, fmt.Errorf("%w: nothing says that its store is whole", node.ErrDamaged)
	}
	if s.has(formerOffChainFile) {
		text, err := disk.ReadFile(fs, formerOffChainFile)
		s.offChain = s.offChain || len(text) > 0
		return s, err
	}
	return s, nil
}

// adoptFolder surveys a folder and puts the result on record. It comes before the store is opened or made.
func adoptFolder(fs disk.FS) (survey, error) {
	s, err := surveyFolder(fs)
	if err == nil && !s.whole && !s.has(unfinishedMark) {
		err = disk.Touch(fs, unfinishedMark)
	}
	if err == nil && (s.recorded == nil || *s.recorded != s.standing) {
		err = s.write(fs)
	}
	if err != nil {
		return s, err
	}
	if s.whole && (s.has(missingFile) || s.has(unfinishedMark)) {
		err = removeMissing(fs)
	}
	if s.has(formerOffChainFile) {
		err = errors.Join(err, fs.Remove(formerOffChainFile))
	}
	return s, err
}

// amendStanding runs on the storing worker.
func (mgr *Manager) amendStanding(s standing) error {
	if s == mgr.standing {
		return nil
	}
	mgr.standing = s
	return s.write(mgr.env.Disk())
}

// recordMissing runs on the storing worker. Whenever a crash comes, a store that is being rebuilt has its list.
func (mgr *Manager) recordMissing(missing []span) error {
	s := standing{whole: len(missing) == 0, offChain: mgr.standing.offChain}
	if !s.whole {
		if err := writeMissing(mgr.env.Disk(), missing); err != nil {
			return err
		}
	}
	if err := mgr.amendStanding(s); err != nil || !s.whole {
		return err
	}
	return removeMissing(mgr.env.Disk())
}

// HoldsStore reports whether an executor's folder has a store that is not being
// rebuilt, or a backup to make one from. It does not open the store.
func HoldsStore(fs disk.FS) (bool, error) {
	s, err := surveyFolder(fs)
	return err == nil && (s.has(SeedFile) || s.has(storeDir) && s.whole), err
}
