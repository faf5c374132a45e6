package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/meta"
)

// A lock protects only the path by which it was made, and none if that was before rules 5 (spec/SPEC.md §19.2).

// passingHold is placed and lifted to anchor a file's other holds, since a hold cannot be repeated.
const passingHold = "ledgerline-repeat"

// repeatLocks makes an entry's retention and holds again as they stand. Here names the entry.
func (p *protector) repeatLocks(e *treeEntry, here meta.Request) error {
	retained := e.attr.RetainMode != 0 && e.attr.RetainUntil > time.Now().UnixNano()
	if !retained && len(e.attr.Holds) == 0 {
		return nil
	}
	inVault, err := p.isVaulted(here)
	if err != nil || inVault {
		return err // a vault's paths are locked already
	}
	var writes []meta.Request
	if retained {
		retain := here
		retain.Op, retain.RetainMode, retain.Until = meta.OpRetain, e.attr.RetainMode, e.attr.RetainUntil
		retain.IfVersion = e.attr.Version // a retention that has been lifted since must stay so
		writes = append(writes, retain)
	}
	here.Name = passingHold
	if len(e.attr.Holds) > 0 && !slices.Contains(e.attr.Holds, passingHold) {
		here.Op = meta.OpHold
		writes = append(writes, here)
	}
	if len(e.attr.Holds) > 0 {
		here.Op = meta.OpUnhold
		writes = append(writes, here)
	}
	for _, write := range writes {
		reply, err := p.session.Do(p.ctx, &write)
		if err != nil {
			return err
		}
		e.attr = reply.Attr
	}
	return nil
}

// repeatInTurn keeps the links of one file from spoiling each other's versions.
func (p *protector) repeatInTurn(e *treeEntry, here meta.Request) error {
	if !isLinked(&e.attr) {
		return p.repeatLocks(e, here)
	}
	p.linked.Lock()
	defer p.linked.Unlock()
	stat := here
	stat.Op = meta.OpStat
	reply, err := p.Do(p.ctx, &stat)
	if err != nil {
		return err
	}
	if reply.Attr.Inode != e.attr.Inode {
		return meta.VersionMismatch
	}
	e.attr = reply.Attr
	return p.repeatLocks(e, here)
}

// isVaulted reports whether an entry is a vault, or is in one.
func (p *protector) isVaulted(here meta.Request) (bool, error) {
	reply, err := p.Do(p.ctx, &meta.Request{Op: meta.OpUsage, At: here.At, Path: here.Path, Flags: here.Flags & (meta.Follow | meta.Heavy)})
	return err == nil && reply.Vault.Inode != 0, err
}

func isLinked(attr *meta.Attr) bool { return attr.Type != meta.TypeDirectory && attr.Nlink > 1 }

// coverLinks follows the locking of a file. It protects the paths of its other links, or says that it cannot.
func (p *protector) coverLinks(shown string, file *meta.Attr) error {
	var err error
	switch {
	case !isLinked(file):
		return nil
	case p.request.Op == meta.OpHold:
		p.warn("%s has %d links, and a hold protects the path of only one; `hold -r` on the directories of the others protects theirs", printable(shown), file.Nlink)
	case p.request.Op == meta.OpRetain && p.request.RetainMode != 0:
		err = p.retainEachLink(file.Inode)
	}
	if errors.Is(err, meta.NotPermitted) {
		p.warn("%s has %d links, and only an administrator can find the others; retain each to protect its path", printable(shown), file.Nlink)
		return nil
	}
	return err
}

// retainEachLink meets every link, since those of a retained file can be neither renamed nor removed.
func (p *protector) retainEachLink(inode uint64) error {
	if _, done := p.covered.LoadOrStore(inode, true); done {
		return nil
	}
	places := meta.Request{Op: meta.OpPlaces, At: inode}
	for {
		reply, err := p.Do(p.ctx, &places)
		if err != nil {
			return err
		}
		for _, place := range reply.Places {
			retain := p.request
			retain.At, retain.Path, retain.IfInode = place.Directory, place.Name, inode
			_, err = p.session.Do(p.ctx, &retain)
			if err != nil {
				return fmt.Errorf("%w (it is retained, but the path of its link %s in directory %d is not protected)", err, printable(place.Name), place.Directory)
			}
			places.HintAt, places.HintName = place.Directory, place.Name
		}
		if !reply.More {
			return nil
		}
	}
}

func (p *protector) warn(format string, args ...any) {
	p.warning.Lock()
	defer p.warning.Unlock()
	fmt.Fprintf(p.warnings, "warning: "+format+"\n", args...)
}
