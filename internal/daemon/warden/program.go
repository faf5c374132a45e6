package warden

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"ledgerline/internal/daemon/release"
	"ledgerline/meta"
)

// program is one edition of a node's program. Two are equal while the file is unchanged.
type program struct {
	inode    uint64
	modified int64
	size     int64
	// stamp is zero if the file has none, as while it is being copied.
	stamp release.Stamp
}

// edition tells the file from every other that has had its name.
func (p program) edition() string { return fmt.Sprintf("%x/%x/%x", p.inode, p.modified, p.size) }

// programFile is where a node's program is installed. Any goroutine may read it.
type programFile struct {
	path string

	mu sync.Mutex
	// last saves searching the same file for its stamp ten times a second.
	last program
}

// read returns what is installed now.
func (f *programFile) read() (program, error) {
	file, err := os.Open(f.path)
	if err != nil {
		return program{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return program{}, err
	}
	p := program{inode: info.Sys().(*syscall.Stat_t).Ino, modified: info.ModTime().UnixNano(), size: info.Size()}
	f.mu.Lock()
	defer f.mu.Unlock()
	if p.edition() == f.last.edition() && f.last.stamp != (release.Stamp{}) {
		return f.last, nil
	}
	p.stamp, err = release.Read(file)
	if err != nil && !errors.Is(err, release.ErrNoStamp) {
		return program{}, err
	}
	f.last = p
	return p, nil
}

// configVersion returns the newest that both this warden and the program know.
func (p program) configVersion() (release.ConfigVersion, bool) {
	return release.Own().Configs.Agree(p.stamp.Configs)
}

// check says why a program cannot be a node of a cell that follows the given
// rules, which are 0 while they are not known. A node checks them itself as well.
func (p program) check(rules meta.Rules) error {
	_, understood := p.configVersion()
	switch {
	case p.stamp == release.Stamp{}:
		return release.ErrNoStamp
	case !understood:
		return fmt.Errorf("release %s reads configuration %v, and its warden writes %v", p.stamp.Name, p.stamp.Configs, release.Own().Configs)
	case rules != 0 && !p.stamp.Rules.Has(rules):
		return fmt.Errorf("release %s has rules %v, and the cell follows %d", p.stamp.Name, p.stamp.Rules, rules)
	}
	return nil
}

// versions is how a node's programs stand to its cell and its data. It is part of
// a supervisor's state.
type versions struct {
	// installed is what the next instance would start with, and rules what the latest view named, or before that an old folder.
	installed program
	rules     meta.Rules
	// stopped is the program that last met the work of another release, or that kept
	// crashing before it was known, until an instance lasts.
	stopped program
}

// unfit says why the installed program is the wrong one, or is empty.
func (v versions) unfit() string {
	if v.installed == (program{}) {
		return "" // not looked at yet, or missing, which the warden's log shows
	}
	if err := v.installed.check(v.rules); err != nil {
		return err.Error()
	}
	if v.installed == v.stopped {
		return fmt.Sprintf("release %s does not know a format or the rules, or keeps crashing; the node's log says which", v.stopped.stamp.Name)
	}
	return ""
}

// attestedRules are the newest that the node has now, and would have after a restart.
// One that is down is judged by its file, so that no executor can bar a switch by exiting.
func (s state) attestedRules() meta.Rules {
	newest := s.versions.installed.stamp.Rules.Newest
	if s.pid != 0 {
		newest = min(newest, s.build.program.stamp.Rules.Newest)
	}
	return newest
}
