package archive

import (
	"errors"
	"os"
	"path"
	"syscall"

	"ledgerline/meta"
)

// localLinks has the paths within a tree of each file with several names, by its file system and inode.
type localLinks map[[2]uint64][]string

// add passes over what it cannot read, which the copy itself will name.
func (l localLinks) add(top, dir string) {
	entries, _ := os.ReadDir(top + "/" + dir)
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		if entry.IsDir() {
			l.add(top, name)
			continue
		}
		info, err := entry.Info()
		if err != nil {
			continue
		}
		if stat := info.Sys().(*syscall.Stat_t); stat.Nlink > 1 {
			key := [2]uint64{uint64(stat.Dev), stat.Ino}
			l[key] = append(l[key], name)
		}
	}
}

// hasSameNames reports whether each name of a copy is that of one original, so that a change of the copy reaches no other file.
func (p *putter) hasSameNames(e *placing, found *meta.Attr) (bool, error) {
	if e.Parent == nil || e.Attr.Nlink < found.Nlink {
		return false, nil
	}
	places := map[meta.Place]bool{}
	for _, name := range p.localLinks()[[2]uint64{e.Attr.Parent, e.Attr.Inode}] {
		other, err := p.change(&meta.Request{Op: meta.OpStat, At: p.topInode, Path: name, Flags: e.Weight()})
		if unlessGone(err) != nil && !errors.Is(err, meta.NotDirectory) {
			return false, err
		}
		if err == nil && other.Inode == found.Inode {
			places[meta.Place{Directory: other.Parent, Name: path.Base(name)}] = true
		}
	}
	return uint64(len(places)) == found.Nlink, nil
}
