package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding"

	"ledgerline/client/walk"
)

// This file checks a whole bag before any of it is deposited, since a vault would lock a bad one, and refuse its correction.
// See journal/checking-a-bag.md.

var (
	// ErrBadBag says that nothing was deposited, since a bag is invalid, incomplete or could not be checked.
	ErrBadBag = errors.New("the bag is refused, and nothing is deposited")

	errNoBagFile = errors.New("it is no regular file, and leads to none in the bag")
	errLeavesBag = errors.New("it is a symlink that is absolute or passes outside the bag, so its copy would not lead to the bag's file")
	errUnfetched = errors.New("it is not there yet; download what the bag's fetch.txt lists first")
)

// bag is a local folder in the form of BagIt.
type bag struct {
	// dir is the folder as the user named it, and realDir without symlinks.
	dir, realDir string
	// files has all but directories, and all that is listed, by its path in the bag.
	files map[string]*bagFile
	// names are those of the files that are there, and byLooseName the same by what other spellings have in common.
	names       []string
	byLooseName map[string][]string

	// The rest is what the tag files say.
	version          string
	encoding         encoding.Encoding
	payloadManifests []string
	oxums            []oxum
}

type bagFile struct {
	claims                   []claim
	isMissing, isToBeFetched bool
	// size and sha256 are what was read.
	size   uint64
	sha256 []byte
}

// claim is a line of one of a bag's manifests.
type claim struct {
	sumLine
	manifest string
}

// oxum is the size of a payload.
type oxum struct{ bytes, files uint64 }

func (f *bagFile) claimOf(manifest string) *claim {
	i := slices.IndexFunc(f.claims, func(c claim) bool { return c.manifest == manifest })
	if i < 0 {
		return nil
	}
	return &f.claims[i]
}

// bagOf returns the folder of the bag that a path names, as its folder or as one of its manifests.
func bagOf(name string) (dir string, isBag bool) {
	info, err := os.Stat(name)
	if err == nil && info.IsDir() {
		return name, true
	}
	if err != nil {
		return "", false
	}
	for _, spelling := range []string{name, realPath(name)} {
		dir, last := filepath.Split(spelling)
		dir = cmp.Or(dir, "./")
		if bagManifestName.MatchString(last) && (exists(dir+declarationName) || isBagUndeclared(dir, last)) {
			return dir, true
		}
	}
	return "", false
}

// isBagUndeclared knows a bag that has lost its bagit.txt by its payload and a further tag file, which a plain list would leave unchecked.
func isBagUndeclared(dir, manifest string) bool {
	if !exists(dir + "data") {
		return false
	}
	entries, _ := os.ReadDir(dir) // a folder that cannot be listed shows no bag
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		name := entry.Name()
		return name != manifest && (bagManifestName.MatchString(name) || slices.Contains(otherTagNames, strings.ToLower(name)))
	})
}

// openBag lists a bag and reads its tag files.
func openBag(dir string) (*bag, error) {
	b := &bag{dir: dir, realDir: realPath(dir), files: map[string]*bagFile{}, byLooseName: map[string][]string{}}
	if !exists(b.pathOf(declarationName)) {
		return nil, fmt.Errorf("%w: %s has no %s", ErrBadBag, dir, declarationName)
	}
	payload, err := os.Lstat(b.pathOf("data"))
	if err != nil || !payload.IsDir() {
		return nil, fmt.Errorf("%w: %s has no folder named data", ErrBadBag, dir)
	}
	err = b.list("")
	if err == nil {
		err = b.readTags()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadBag, err)
	}
	return b, nil
}

// pathOf cleans nothing, since the user's path may have ".." after a symlink.
func (b *bag) pathOf(name string) string { return strings.TrimRight(b.dir, "/") + "/" + name }

func (b *bag) has(name string) bool { return b.files[name] != nil && !b.files[name].isMissing }

// list leaves out partial files, as the copy does. Like open it goes one name at a time, since a path may be longer than the system takes.
func (b *bag) list(dir string) error {
	opened, err := os.OpenInRoot(b.realDir, cmp.Or(dir, "."))
	if err != nil {
		return err
	}
	entries, err := opened.ReadDir(-1)
	opened.Close()
	slices.SortFunc(entries, func(a, b os.DirEntry) int { return cmp.Compare(a.Name(), b.Name()) })
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		switch {
		case err != nil:
		case entry.IsDir():
			err = b.list(name)
		case !partialPattern.MatchString(entry.Name()):
			loose := loosely(name)
			b.files[name] = new(bagFile)
			b.names = append(b.names, name)
			b.byLooseName[loose] = append(b.byLooseName[loose], name)
		}
	}
	return err
}

// check reads every file once, and names each that is at fault. For a sound bag it returns the SHA-256 of all that it read,
// listed or not, so that nothing else can be deposited in their place.
func (b *bag) check(ctx context.Context, o Observer) (lines []sumLine, err error) {
	var hasFailed atomic.Bool
	o = noting{o, &hasFailed}
	checks, stopped := errgroup.WithContext(ctx)
	checks.SetLimit(largeAtOnce)
	for _, name := range slices.Sorted(maps.Keys(b.files)) {
		checks.Go(func() error { return fail(stopped, o, &walk.Entry{Name: b.pathOf(name)}, b.checkFile(stopped, name)) })
	}
	err = checks.Wait()
	if err != nil {
		return nil, err
	}
	if hasFailed.Load() {
		return nil, ErrBadBag
	}
	var payload oxum
	for _, name := range b.names {
		file := b.files[name]
		lines = append(lines, sumLine{name: name, algorithm: sha256Algorithm, sum: file.sha256})
		if strings.HasPrefix(name, payloadPrefix) {
			payload.bytes += file.size
			payload.files++
		}
	}
	for _, stated := range b.oxums {
		if stated != payload {
			return nil, fmt.Errorf("%w: its Payload-Oxum is %d.%d, but it has %d bytes in %d files", ErrBadBag, stated.bytes, stated.files, payload.bytes, payload.files)
		}
	}
	return lines, nil
}

func (b *bag) checkFile(ctx context.Context, name string) error {
	file := b.files[name]
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case file.isMissing && file.isToBeFetched:
		return errUnfetched
	case file.isMissing:
		return fmt.Errorf("%w (%s)", ErrNotThere, file.claims[0].manifest)
	}
	if strings.HasPrefix(name, payloadPrefix) {
		lacking := slices.DeleteFunc(slices.Clone(b.payloadManifests), func(manifest string) bool { return file.claimOf(manifest) != nil })
		// The drafts let the manifests share the payload between them.
		if len(lacking) == len(b.payloadManifests) || len(lacking) > 0 && b.version == finalVersion {
			return fmt.Errorf("%w (%s)", ErrUnlisted, strings.Join(lacking, ", "))
		}
	}
	contents, err := b.open(name)
	if err != nil {
		return err
	}
	defer contents.Close()
	return file.checkSums(ctx, contents)
}

// open follows a symlink only to a file that the bag's copy will have too.
func (b *bag) open(name string) (*os.File, error) {
	root, err := os.OpenRoot(b.realDir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	info, err := root.Lstat(name)
	if err == nil && info.Mode().IsRegular() {
		return root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	}
	target, err := filepath.EvalSymlinks(filepath.Join(b.realDir, name))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoBagFile, err)
	}
	within, _ := filepath.Rel(b.realDir, target) // both are absolute
	if !b.has(within) || leadsToStream(target) {
		return nil, errNoBagFile
	}
	_, err = root.Stat(name)
	if err != nil { // it reaches its file only while the bag is where it is now
		return nil, errLeavesBag
	}
	return os.OpenFile(target, os.O_RDONLY|unix.O_NONBLOCK, 0)
}

func (f *bagFile) checkSums(ctx context.Context, contents *os.File) error {
	opened, err := statOpen(contents)
	if err != nil {
		return err
	}
	hashes := map[*algorithm]hash.Hash{sha256Algorithm: sha256Algorithm.new()}
	for _, c := range f.claims {
		hashes[c.algorithm] = c.algorithm.new()
	}
	var all []io.Writer
	for _, h := range hashes {
		all = append(all, h)
	}
	err = readInto(ctx, io.MultiWriter(all...), contents, opened.Size)
	if err != nil {
		return err
	}
	for _, c := range f.claims {
		got := hashes[c.algorithm].Sum(nil)
		if !bytes.Equal(got, c.sum) {
			return fmt.Errorf("%w (%s, line %d)", mismatch(c.algorithm.name, got, c.sum), c.manifest, c.number)
		}
	}
	f.size, f.sha256 = opened.Size, hashes[sha256Algorithm].Sum(nil)
	return nil
}
