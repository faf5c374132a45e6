package check

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"ledgerline/meta"
)

// walkers is how many directories are listed at once.
const walkers = 32

// tree is a directory and all beneath it, each directory just before its
// contents. Nothing may change while it is walked.
type tree []name

type name struct {
	path string
	meta.Attr
}

// comparePaths puts "a/b" before "a-", so that a directory's contents follow it.
func comparePaths(a, b string) int {
	return strings.Compare(strings.ReplaceAll(a, "/", "\x00"), strings.ReplaceAll(b, "/", "\x00"))
}

// walk lists a tree level by level, and enters no directory twice.
func (c *Checker) walk(dir string) (tree, error) {
	top := c.insist(c.clients[0], meta.Request{Op: meta.OpStat, Path: dir})
	if top.err != nil {
		return nil, fmt.Errorf("%s: %w", dir, top.err)
	}
	t, entered := tree{{dir, top.reply.Attr}}, map[uint64]bool{}
	for next := 0; next < len(t); {
		var dirs []string
		for ; next < len(t) && len(dirs) < walkers; next++ {
			if n := t[next]; n.Type == meta.TypeDirectory && !entered[n.Inode] {
				dirs, entered[n.Inode] = append(dirs, n.path), true
			}
		}
		var group sync.WaitGroup
		listings, errs := make([]tree, len(dirs)), make([]error, len(dirs))
		for i, dir := range dirs {
			group.Go(func() { listings[i], errs[i] = c.list(c.clients[i%clients], dir) })
		}
		group.Wait()
		for i, err := range errs {
			if t = append(t, listings[i]...); err != nil {
				return nil, fmt.Errorf("%s: %w", dirs[i], err)
			}
		}
	}
	slices.SortFunc(t, func(a, b name) int { return comparePaths(a.path, b.path) })
	return t, nil
}

func (c *Checker) list(via sender, dir string) (listing tree, err error) {
	for after, more := "", true; more; {
		page := c.insist(via, meta.Request{Op: meta.OpList, Path: dir, Name: after})
		if page.err != nil {
			return nil, page.err
		}
		for entry, attr := range page.reply.Page.All() {
			if entry <= after {
				return nil, fmt.Errorf("%q is listed after %q", entry, after)
			}
			listing, after = append(listing, name{dir + "/" + entry, *attr}), entry
		}
		more = page.reply.More
	}
	return listing, nil
}

func (t tree) search(p string) (int, bool) {
	return slices.BinarySearchFunc(t, p, func(n name, p string) int { return comparePaths(n.path, p) })
}

// beneath returns the part of t at and under a path.
func (t tree) beneath(p string) tree {
	start, _ := t.search(p)
	end := start
	for end < len(t) && within(t[end].path, p) {
		end++
	}
	return t[start:end]
}

// picture differs between two trees if any inode was written in between.
func (t tree) picture() string {
	var text strings.Builder
	for _, n := range t {
		fmt.Fprintf(&text, "    %s inode %d version %d %s\n", n.path[len(t[0].path):], n.Inode, n.Version, showAttr(&n.Attr))
	}
	return text.String()
}

// judge returns what is unsound in a tree whose files have no names elsewhere.
func (t tree) judge() (violations []string) {
	unsound := func(n name, format string, args ...any) {
		violations = append(violations, fmt.Sprintf("the tree is unsound: %s, inode %d, ", n.path, n.Inode)+fmt.Sprintf(format, args...))
	}
	names, entries, subdirs := map[uint64]uint64{}, map[string]uint64{}, map[string]uint64{}
	for _, n := range t {
		names[n.Inode]++
		entries[parent(n.path)]++
		if n.Type == meta.TypeDirectory {
			subdirs[parent(n.path)]++
		}
	}
	for _, n := range t {
		above, hasParent := t.search(parent(n.path))
		switch {
		case n.Type != meta.TypeDirectory:
			if n.Nlink != names[n.Inode] {
				unsound(n, "has nlink %d and %d names", n.Nlink, names[n.Inode])
			}
		case names[n.Inode] > 1:
			unsound(n, "is a directory with %d names", names[n.Inode])
		case n.Size != entries[n.path] || n.Nlink != 2+subdirs[n.path]:
			unsound(n, "has size %d and nlink %d, with %d entries and %d subdirectories", n.Size, n.Nlink, entries[n.path], subdirs[n.path])
		case hasParent && (n.Parent != t[above].Inode || n.Text != path.Base(n.path)):
			unsound(n, "calls itself %q in directory %d", n.Text, n.Parent)
		}
	}
	return violations
}
