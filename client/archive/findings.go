package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sort"
	"strings"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// Each generation of the set of bad files is an attribute of the root, and the highest counts.
	setPrefix = recordPrefix + "set."
	// namedBytes is the set's room for files with their paths, and numberedBytes that for the inodes of further ones.
	namedBytes    = 36 << 10
	numberedBytes = 20 << 10
	// overflowPathBytes fits in what those leave of an attribute.
	overflowPathBytes = 448
)

// findings are bad files as they are stored.
type findings struct {
	Named []storedFinding `json:"named,omitempty"`
	// Unnamed counts those of which nothing else is known.
	Unnamed uint64 `json:"unnamed,omitempty"`
}

// storedFinding has a path's exact bytes, which JSON's strings cannot hold.
type storedFinding struct {
	// If there was no room for Path, it is that of a directory above, and Condition is empty.
	Path      []byte `json:"p"`
	Condition string `json:"c"`
	Inode     uint64 `json:"i"`
	// HasMoved says that it is still bad, but no longer at that path.
	HasMoved bool `json:"m,omitempty"`
	// Noted is no lower than the generation in which it was last found bad. Only a check begun after that can clear it.
	Noted uint64 `json:"n,omitempty"`
	// Via is where it was found bad.
	Via vantage `json:"v,omitempty"`
}

func (f storedFinding) isNamed() bool { return f.Condition != "" }

func (f storedFinding) finding() Finding {
	found := Finding{Path: string(f.Path), Condition: f.Condition}
	if f.Via != atHome {
		found.Detail = "found at another address than the cluster's"
	}
	if f.HasMoved {
		found.Detail = "it has moved since; a run of / names it"
	}
	return found
}

// badSet holds the files that were bad when they were last read, by whichever run.
type badSet struct {
	generation uint64
	files      map[uint64]storedFinding
	// overflow is the most files that one run found no room for, last in the generation overflowNoted.
	// They were beneath overflowUnder, but may be anywhere by now.
	overflow, overflowNoted uint64
	overflowUnder           string
	overflowVia             vantage
}

type storedSet struct {
	Generation    uint64          `json:"generation"`
	Open          findings        `json:"open"`
	Numbered      []numberedFiles `json:"numbered,omitempty"`
	NumberedNoted uint64          `json:"numbered_noted,omitempty"`
	UnnamedNoted  uint64          `json:"unnamed_noted,omitempty"`
	UnnamedUnder  []byte          `json:"unnamed_under,omitempty"`
	UnnamedVia    vantage         `json:"unnamed_via,omitempty"`
}

// numberedFiles were found beneath one directory.
type numberedFiles struct {
	Under []byte `json:"p"`
	// Inodes ascend, each as a varint of its distance from the last.
	Inodes []byte  `json:"i"`
	Via    vantage `json:"v,omitempty"`
}

func (s *badSet) has(inode uint64) bool {
	_, has := s.files[inode]
	return has
}

// add returns how many of the files found no room. None that is in the set gives way to them.
func (s *badSet) add(found []storedFinding) (left uint64) {
	var further []storedFinding
	for _, f := range found {
		f.Noted = s.generation
		if s.has(f.Inode) {
			f.Via = f.Via.and(s.files[f.Inode].Via)
			s.files[f.Inode] = f
		} else {
			further = append(further, f)
		}
	}
	fitting := sort.Search(len(further), func(last int) bool {
		inodes := slices.Collect(maps.Keys(s.files))
		for _, f := range further[:last+1] {
			inodes = append(inodes, f.Inode)
		}
		slices.Sort(inodes)
		return len(packInodes(inodes)) > numberedBytes
	})
	for _, f := range further[:fitting] {
		s.files[f.Inode] = f
	}
	return uint64(len(further) - fitting)
}

func (s *badSet) noteOverflow(files uint64, under string, via vantage) {
	if files == 0 {
		return
	}
	if s.overflow > 0 {
		under = aboveBoth(s.overflowUnder, under)
		via = via.and(s.overflowVia)
	}
	s.overflowVia = via
	for len(under) > overflowPathBytes {
		under = path.Dir(under)
	}
	s.overflow, s.overflowNoted, s.overflowUnder = max(s.overflow, files), s.generation, under
}

// aboveBoth returns the nearest path that covers two.
func aboveBoth(a, b string) string {
	a = path.Clean("/" + a)
	for a != "/" && !isWithin(b, a) {
		a = path.Dir(a)
	}
	return a
}

// adopt adds the findings that release 0.5.0 kept in its records.
func (s *badSet) adopt(records []*record) {
	var named []storedFinding
	var unnamed uint64
	var under string
	for _, r := range records {
		old := r.oldFindings()
		named = append(named, old.Named...)
		if old.Unnamed > 0 {
			unnamed += old.Unnamed
			under = aboveBoth(cmp.Or(under, string(r.Path)), string(r.Path))
		}
	}
	left := s.add(named)
	if left > 0 {
		under = "/"
	}
	s.noteOverflow(unnamed+left, under, atHome)
}

func packInodes(ascending []uint64) (packed []byte) {
	var last uint64
	for _, inode := range ascending {
		packed = binary.AppendUvarint(packed, inode-last)
		last = inode
	}
	return packed
}

func (s *badSet) encode() string {
	stored := storedSet{Generation: s.generation, Open: findings{Unnamed: s.overflow}, UnnamedNoted: s.overflowNoted}
	if s.overflow > 0 {
		stored.UnnamedUnder = []byte(s.overflowUnder)
		stored.UnnamedVia = s.overflowVia
	}
	var numbered []storedFinding
	room := namedBytes
	for _, inode := range slices.Sorted(maps.Keys(s.files)) {
		f := s.files[inode]
		text, _ := json.Marshal(f) // it holds nothing that could fail
		if f.isNamed() && len(text) < room {
			room -= len(text) + 1
			stored.Open.Named = append(stored.Open.Named, f)
			continue
		}
		numbered = append(numbered, f)
		stored.NumberedNoted = max(stored.NumberedNoted, f.Noted)
	}
	for depth := 16; ; depth /= 2 { // add has left room for them all in one group
		stored.Numbered = groupByDirectory(numbered, depth)
		value, _ := json.Marshal(stored) // as above
		if len(value) <= meta.MaxXattrValue || depth == 0 {
			return string(value)
		}
	}
}

// groupByDirectory takes files by ascending inode, and keeps at most so many names of each directory's path.
func groupByDirectory(files []storedFinding, depth int) (groups []numberedFiles) {
	inodes := map[string][]uint64{}
	via := map[string]vantage{}
	for _, f := range files {
		dir := string(f.Path)
		if f.isNamed() {
			dir = path.Dir(dir)
		}
		if f.HasMoved {
			dir = "/"
		}
		names := strings.Split(dir, "/")
		dir = cmp.Or(strings.Join(names[:min(len(names), depth+1)], "/"), "/")
		if len(inodes[dir]) == 0 {
			via[dir] = f.Via
		}
		via[dir] = via[dir].and(f.Via)
		inodes[dir] = append(inodes[dir], f.Inode)
	}
	for _, dir := range slices.Sorted(maps.Keys(inodes)) {
		groups = append(groups, numberedFiles{[]byte(dir), packInodes(inodes[dir]), via[dir]})
	}
	return groups
}

func decodeSet(value string) (*badSet, error) {
	var stored storedSet
	err := json.Unmarshal([]byte(value), &stored)
	if err != nil {
		return nil, err
	}
	s := &badSet{stored.Generation, map[uint64]storedFinding{}, stored.Open.Unnamed, stored.UnnamedNoted, string(stored.UnnamedUnder), stored.UnnamedVia}
	for _, f := range stored.Open.Named {
		s.files[f.Inode] = f
	}
	for _, group := range stored.Numbered {
		var inode uint64
		for rest := group.Inodes; len(rest) > 0; {
			distance, length := binary.Uvarint(rest)
			if length <= 0 {
				return nil, meta.ErrMalformed
			}
			inode, rest = inode+distance, rest[length:]
			s.files[inode] = storedFinding{Path: group.Under, Inode: inode, Noted: stored.NumberedNoted, Via: group.Via}
		}
	}
	return s, nil
}

func setName(generation uint64) string { return fmt.Sprintf("%s%016x", setPrefix, generation) }

func readSet(ctx context.Context, bulk *client.Bulk) (*badSet, error) {
	for {
		names, err := rootXattrs(ctx, bulk, setPrefix)
		if err != nil {
			return nil, err
		}
		if len(names) == 0 {
			return &badSet{files: map[uint64]storedFinding{}}, nil
		}
		latest := slices.Max(names)
		reply, err := readRoot(ctx, bulk, meta.OpGetXattr, latest)
		if errors.Is(err, meta.NoAttribute) {
			continue // it has a successor by now
		}
		if err != nil {
			return nil, err
		}
		s, err := decodeSet(reply.Value)
		if err != nil || setName(s.generation) != latest {
			return nil, fmt.Errorf("the root's attribute %q is not as verify writes it", latest)
		}
		return s, nil
	}
}

// changeSet loses no change that another run makes meanwhile. It may apply its own twice.
// The guard is the next generation's name, since the version of a busy root never stands still.
func changeSet(ctx context.Context, bulk *client.Bulk, change func(*badSet)) error {
	for {
		s, err := readSet(ctx, bulk)
		if err != nil {
			return err
		}
		s.generation++
		change(s)
		write := onRoot(meta.OpSetXattr, setName(s.generation))
		write.Flags, write.Value = meta.NoReplace, s.encode()
		_, err = bulk.Do(ctx, write)
		if errors.Is(err, meta.Exists) {
			continue
		}
		if err != nil {
			return err
		}
		names, err := rootXattrs(ctx, bulk, setPrefix)
		if err != nil {
			return err
		}
		if len(names) == 0 || slices.Max(names) != write.Name {
			continue // the name may have been free only because its generation had come and gone
		}
		for _, name := range names[:len(names)-1] {
			_, _ = bulk.Do(ctx, onRoot(meta.OpRemoveXattr, name)) // or else the next change does
		}
		return nil
	}
}
