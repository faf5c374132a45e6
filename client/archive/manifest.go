package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/text/unicode/norm"

	"ledgerline/client/walk"
	"ledgerline/internal/input"
)

var (
	// ErrMismatch says that a file is not what a manifest says.
	ErrMismatch = errors.New("it does not match the manifest")
	// ErrUnlisted says that a manifest lacks a file.
	ErrUnlisted = errors.New("the manifest does not list it")
	// ErrNotThere says that a file which a manifest lists was not met.
	ErrNotThere = errors.New("the manifest lists it, but it is not there or could not be reached")
)

func mismatch(algorithm string, got, want []byte) error {
	return fmt.Errorf("%w: its %s is %x, not %x", ErrMismatch, algorithm, got, want)
}

// Manifest is a list of sums, or a bag, for one run of Put. All of it is in memory.
type Manifest struct {
	// top is the local tree as the user named it, and realTop without symlinks.
	top, realTop string
	// lines are by their paths from the top of the local tree, and loose by what other spellings of those have in common.
	lines, loose map[string]*manifestLine
	// own is a list's path from the top.
	own string
	// bag, unless nil, gives the lines once it has been checked.
	bag *bag
}

type manifestLine struct {
	sumLine
	met atomic.Bool
}

// ReadManifest reads a list that sha256sum or one of its kin has made, for a local file or tree. The paths may start from
// the tree, the list's folder or the working directory. A bag's folder, or any of its manifests, stands for the whole bag.
func ReadManifest(name, local string) (m *Manifest, err error) {
	m = &Manifest{top: local, realTop: realPath(local), lines: map[string]*manifestLine{}, loose: map[string]*manifestLine{}}
	dir, isBag := bagOf(name)
	if isBag {
		m.bag, err = openBag(dir)
	} else {
		err = m.readList(name)
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

func (m *Manifest) readList(name string) error {
	text, err := input.ReadText(name)
	if err != nil {
		return err
	}
	lines, err := parseSums(string(text), nil)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	name = realPath(name)
	m.own, _ = filepath.Rel(m.realTop, name)
	return m.add(name, lines, m.realTop, filepath.Dir(name), realPath("."), filepath.Dir(m.realTop))
}

// checkBag comes before anything is deposited, and does nothing for a plain list.
func (m *Manifest) checkBag(ctx context.Context, o Observer) error {
	if m.bag == nil {
		return nil
	}
	lines, err := m.bag.check(ctx, o)
	if err != nil {
		return err
	}
	return m.add(m.bag.dir, lines, m.bag.realDir, m.realTop, filepath.Dir(m.realTop))
}

// add takes the lines of a list that lead into the tree, from the likeliest of some folders.
func (m *Manifest) add(list string, lines []sumLine, bases ...string) error {
	tree := newLocalTree(m.realTop)
	base := likeliestBase(lines, tree, bases...)
	for _, line := range lines {
		within, isWithin := tree.resolve(base, line.name)
		if !isWithin || within == m.own {
			continue // a list that was made into the tree has a wrong sum for itself
		}
		if earlier := m.lines[within]; earlier != nil && !bytes.Equal(earlier.sum, line.sum) {
			return fmt.Errorf("%s: lines %d and %d give %s different sums", list, earlier.number, line.number, walk.Printable(line.name))
		}
		m.lines[within] = &manifestLine{sumLine: line}
		if other := loosely(within); other != within {
			m.loose[other] = m.lines[within]
		}
	}
	if len(m.lines) == 0 {
		return fmt.Errorf("%s lists nothing in %s", list, m.top)
	}
	return nil
}

// loosely undoes what Windows, macOS, BagIt and editors do to a path.
func loosely(name string) string { return path.Clean(respelt(name)) }

func respelt(name string) string {
	return norm.NFC.String(strings.ReplaceAll(unescapeBag.Replace(strings.TrimSpace(name)), `\`, "/"))
}

// likeliestBase returns the first folder from which most of a sample of the lines lead to files of the tree.
func likeliestBase(lines []sumLine, tree *localTree, bases ...string) (best string) {
	const sample = 1000
	most := -1
	for _, base := range bases {
		count, tried := 0, 0
		for _, line := range lines {
			within, isWithin := tree.resolve(base, line.name)
			if !isWithin {
				continue
			}
			if exists(filepath.Join(tree.top, within)) || exists(filepath.Join(tree.top, loosely(within))) {
				count++
			}
			tried++
			if tried == sample {
				break
			}
		}
		if count > most {
			best, most = base, count
		}
	}
	return best
}

func exists(name string) bool {
	_, err := os.Lstat(name)
	return err == nil
}

func pathWithin(e *walk.Entry) string { return path.Clean(strings.Join(e.Names(), "/")) }

// lineOf returns nil for a local entry that is not listed.
func (m *Manifest) lineOf(e *walk.Entry) *manifestLine { return m.lineAt(pathWithin(e)) }

func (m *Manifest) lineAt(name string) *manifestLine {
	if line := m.lines[name]; line != nil {
		return line
	}
	return cmp.Or(m.lines[loosely(name)], m.loose[loosely(name)])
}

func (m *Manifest) meet(e *walk.Entry) *manifestLine {
	line := m.lineOf(e)
	if line != nil {
		line.met.Store(true)
	}
	return line
}

// checkOther is for an entry that has no contents. If it is listed, it must be a symlink to a file of the tree that is listed with
// the same sum, and is checked under its own name. Otherwise the contents that its line stands for would not be deposited.
func (m *Manifest) checkOther(e *walk.Entry) error {
	line := m.meet(e)
	if line == nil {
		return nil
	}
	target := realPath(filepath.Join(m.realTop, pathWithin(e)))
	info, statErr := os.Lstat(target)
	within, err := filepath.Rel(m.realTop, target)
	if e.Parent != nil && statErr == nil && err == nil && info.Mode().IsRegular() {
		if other := m.lineAt(within); other != nil && bytes.Equal(other.sum, line.sum) {
			return nil
		}
	}
	return fmt.Errorf("%w: it is a %s, and leads to no file of the tree with that sum", ErrMismatch, TypeNames[e.Attr.Type])
}

// agrees reports whether a file's further name is listed with the sum of its first, and so needs no check of its own.
func (m *Manifest) agrees(first, further *walk.Entry) bool {
	a, b := m.lineOf(first), m.meet(further)
	return a != nil && b != nil && bytes.Equal(a.sum, b.sum)
}

// demand returns the SHA-256 that a file must have, or nil if it needs none. It checks any other kind of sum itself.
func (m *Manifest) demand(ctx context.Context, e *walk.Entry, file io.ReaderAt, size uint64) ([]byte, error) {
	line := m.meet(e)
	if line == nil {
		if pathWithin(e) == m.own {
			return nil, nil
		}
		return nil, ErrUnlisted
	}
	if line.algorithm == sha256Algorithm {
		return line.sum, nil
	}
	got, err := sumOf(ctx, line.algorithm.new(), file, size)
	if err == nil && !bytes.Equal(got, line.sum) {
		err = mismatch(line.algorithm.name, got, line.sum)
	}
	return nil, err
}

func (m *Manifest) eachUnmet(tell func(name string) error) error {
	for _, name := range slices.Sorted(maps.Keys(m.lines)) {
		if m.lines[name].met.Load() {
			continue
		}
		err := tell(filepath.Join(m.top, name))
		if err != nil {
			return err
		}
	}
	return nil
}

// ManifestFormats write a line for a path from the top of a tree, by the name of the tool or standard that reads it.
var ManifestFormats = map[string]func(sum []byte, name string) string{
	"sha256sum": func(sum []byte, name string) string {
		if name == "-" {
			name = "./-" // which would stand for standard input
		}
		if escaped := escapeGNU.Replace(name); escaped != name {
			return fmt.Sprintf("\\%x  %s\n", sum, escaped)
		}
		return fmt.Sprintf("%x  %s\n", sum, name)
	},
	"bagit": func(sum []byte, name string) string {
		return fmt.Sprintf("%x  data/%s\n", sum, escapeBag.Replace(name))
	},
}
