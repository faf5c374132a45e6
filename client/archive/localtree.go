package archive

import (
	"os"
	"path/filepath"
	"strings"
)

// localTree tells which of its entries a path names. It cleans no path as text before it has followed its symlinks.
type localTree struct {
	// top has no symlink.
	top    string
	isFile bool
	// real remembers what realPath has said of folders.
	real map[string]string
}

func newLocalTree(top string) *localTree {
	info, err := os.Stat(top)
	return &localTree{top: top, isFile: err == nil && !info.IsDir(), real: map[string]string{}}
}

// realPath follows symlinks, as the system has done for the working directory, for as far as the path exists.
func realPath(name string) string {
	if !filepath.IsAbs(name) {
		here, _ := os.Getwd() // without one, no relative path exists
		name = here + "/" + name
	}
	real, err := filepath.EvalSymlinks(name)
	if err == nil {
		return real
	}
	dir, last := filepath.Split(strings.TrimRight(name, "/"))
	return filepath.Join(realPath(dir), last)
}

func (t *localTree) realFolder(dir string) string {
	if t.real[dir] == "" {
		t.real[dir] = realPath(dir)
	}
	return t.real[dir]
}

// resolve returns the path from the top of what a line names.
func (t *localTree) resolve(base, name string) (within string, isWithin bool) {
	for _, spelling := range []string{name, respelt(name)} {
		if !filepath.IsAbs(spelling) {
			spelling = base + "/" + spelling
		}
		within, isWithin = t.locate(spelling)
		if isWithin {
			break
		}
	}
	return within, isWithin
}

func (t *localTree) locate(whole string) (within string, isWithin bool) {
	if t.isFile {
		return ".", realPath(whole) == t.top
	}
	dir, last := filepath.Split(whole)
	within, err := filepath.Rel(t.top, filepath.Join(t.realFolder(dir), last))
	if err == nil && filepath.IsLocal(within) {
		return within, true
	}
	// A path that leaves the tree by a symlink names something that the copy will lack.
	for i := range len(dir) {
		if dir[i] == '/' && !strings.Contains(whole[i:]+"/", "/../") && t.realFolder(dir[:i+1]) == t.top {
			return filepath.Clean("." + whole[i:]), true
		}
	}
	return "", false
}
