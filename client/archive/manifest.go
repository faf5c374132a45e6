package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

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

// algorithms are told apart by the length of their sums.
var algorithms = map[int]struct {
	name string
	new  func() hash.Hash
}{
	md5.Size: {"MD5", md5.New}, sha1.Size: {"SHA-1", sha1.New}, sha256.Size224: {"SHA-224", sha256.New224},
	sha256.Size: {"SHA-256", sha256.New}, sha512.Size384: {"SHA-384", sha512.New384}, sha512.Size: {"SHA-512", sha512.New},
}

var (
	// plainLine is that of sha256sum, md5sum and BagIt, and taggedLine that of `sha256sum --tag`, BSD and OpenSSL.
	plainLine  = regexp.MustCompile(`^[ \t]*(\\?)([0-9A-Fa-f]{32,128})(?: [ *]|[ \t])(.+)$`)
	taggedLine = regexp.MustCompile(`^[ \t]*(\\?)(?:MD5|SHA[-0-9]+) ?\((.+)\) ?= ?([0-9A-Fa-f]{32,128})[ \t]*$`)

	unescapeGNU = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
	escapeGNU   = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)
	unescapeBag = strings.NewReplacer("%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r", "%25", "%")
	// escapeBag leaves % alone, as version 0.97 of BagIt does. bagit.py would not decode it. Only what would read as a line break is escaped.
	escapeBag = strings.NewReplacer("\n", "%0A", "\r", "%0D", "%0A", "%250A", "%0D", "%250D")
)

// Manifest is a list of sums, for one run of Put. All of it is in memory.
type Manifest struct {
	// top is the local tree as the user named it, and realTop without symlinks.
	top, realTop string
	// lines are by their paths from the top of the local tree, and loose by what other spellings of those have in common.
	lines, loose map[string]*manifestLine
	// own is the manifest's path from the top. In a bag, only the payload is listed.
	own   string
	isBag bool
}

type manifestLine struct {
	name   string
	sum    []byte
	number int
	met    atomic.Bool
}

// ReadManifest reads a list that sha256sum or one of its kin has made, or a bag's, for a local file or tree. If name is a bag's
// folder, it takes the strongest manifest there. The paths may start from the tree, the manifest's folder or the working directory.
func ReadManifest(name, local string) (*Manifest, error) {
	for _, algorithm := range []string{"sha256", "sha512", "sha1", "md5"} {
		inBag := strings.TrimSuffix(name, "/") + "/manifest-" + algorithm + ".txt"
		if _, err := os.Stat(inBag); err == nil {
			name = inBag
			break
		}
	}
	text, err := input.ReadText(name)
	if errors.Is(err, syscall.EISDIR) {
		return nil, fmt.Errorf("%s is a folder, and has no bag's manifest-sha256.txt or the like", name)
	}
	if err != nil {
		return nil, err
	}
	lines, err := parseManifest(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	top, name := realPath(local), realPath(name)
	_, err = os.Stat(filepath.Join(filepath.Dir(name), "bagit.txt"))
	m := &Manifest{top: local, realTop: top, lines: map[string]*manifestLine{}, loose: map[string]*manifestLine{}, isBag: err == nil && filepath.Dir(name) == top}
	m.own, _ = filepath.Rel(top, name)
	tree := newLocalTree(top)
	base := likeliestBase(lines, tree, top, filepath.Dir(name), realPath("."), filepath.Dir(top))
	for _, line := range lines {
		within, isWithin := tree.resolve(base, line.name)
		if !isWithin || within == m.own {
			continue // a list that was made into the tree has a wrong sum for itself
		}
		// A bag's line for a name with a line break is spelt like the name of another file.
		if decoded := unescapeBag.Replace(within); m.isBag && decoded != within && escapeBag.Replace(decoded) == within && exists(filepath.Join(top, decoded)) {
			within = decoded
		}
		if earlier := m.lines[within]; earlier != nil && !bytes.Equal(earlier.sum, line.sum) {
			return nil, fmt.Errorf("%s: lines %d and %d give %s different sums", name, earlier.number, line.number, walk.Printable(line.name))
		}
		m.lines[within] = line
		if other := loosely(within); other != within {
			m.loose[other] = line
		}
	}
	if len(m.lines) == 0 {
		return nil, fmt.Errorf("%s lists nothing in %s", name, local)
	}
	return m, nil
}

func parseManifest(text string) (lines []*manifestLine, err error) {
	end := "\n"
	switch {
	case strings.Contains(text, "\x00"): // sha256sum --zero
		end = "\x00"
	case !strings.Contains(text, "\n"):
		end = "\r"
	}
	for i, line := range strings.Split(text, end) {
		line = strings.TrimPrefix(strings.TrimRight(line, "\r"), "\uFEFF") // files that were joined have a mark each
		if bare := strings.TrimSpace(line); bare == "" || bare[0] == '#' || bare == "\x1a" {
			continue
		}
		line = strings.ReplaceAll(line, "\n", "\x00") // which no name has, and a dot matches
		var escaped, digits, name string
		if parts := plainLine.FindStringSubmatch(line); parts != nil {
			escaped, digits, name = parts[1], parts[2], parts[3]
		} else if parts = taggedLine.FindStringSubmatch(line); parts != nil {
			escaped, name, digits = parts[1], parts[2], parts[3]
		}
		sum, err := hex.DecodeString(digits)
		if err != nil || algorithms[len(sum)].new == nil {
			return nil, fmt.Errorf("line %d is not an MD5 or SHA sum and then a path: %.60q", i+1, line)
		}
		if escaped != "" {
			name = unescapeGNU.Replace(name)
		}
		lines = append(lines, &manifestLine{name: strings.ReplaceAll(name, "\x00", "\n"), sum: sum, number: i + 1})
	}
	return lines, nil
}

// loosely undoes what Windows, macOS, BagIt and editors do to a path.
func loosely(name string) string { return path.Clean(respelt(name)) }

func respelt(name string) string {
	return norm.NFC.String(strings.ReplaceAll(unescapeBag.Replace(strings.TrimSpace(name)), `\`, "/"))
}

// likeliestBase returns the first folder from which most of a sample of the lines lead to files of the tree.
func likeliestBase(lines []*manifestLine, tree *localTree, bases ...string) (best string) {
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
		name := pathWithin(e)
		if name == m.own || m.isBag && !strings.HasPrefix(name, "data/") {
			return nil, nil
		}
		return nil, ErrUnlisted
	}
	if len(line.sum) == sha256.Size {
		return line.sum, nil
	}
	algorithm := algorithms[len(line.sum)]
	got, err := sumOf(ctx, algorithm.new(), file, size)
	if err == nil && !bytes.Equal(got, line.sum) {
		err = mismatch(algorithm.name, got, line.sum)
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
