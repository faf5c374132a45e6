package load

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"ledgerline/internal/lab/naming"
	"ledgerline/internal/lab/sow"
	"ledgerline/internal/lab/workload"
)

const (
	// volumeCount is the number of top-level directories. Each may live in a
	// different cell, so no rename or link crosses from one to another.
	volumeCount = sow.Volumes
	minDepth    = sow.MinDepth
	// signpostEvery spots span a cache line or two of homes.
	signpostEvery = 256
)

// Plan is all that determines a namespace.
type Plan struct {
	Namespace workload.Namespace
	Seed      int64
	// Prefix begins the names of the top-level directories, so that several
	// namespaces can share a service.
	Prefix string
}

// A tree is the shape that a namespace began with. It never changes.
type tree interface {
	// homeOf returns the directory that a spot began in.
	homeOf(spot uint32) dirID
	// largest returns the n largest homes, or all if there are fewer.
	largest(n int) []home
	// width is the number of directories of a depth in a volume, and dirAt returns one of them.
	width(volume, depth int) int
	dirAt(volume, depth, i int) dirID
}

// A layout is the tree of a namespace that is filled.
type layout struct {
	// levels holds the directories by volume and depth.
	levels [volumeCount][][]dirID
	// homes are the directories that hold files, in the order of their spots.
	homes []home
	// signposts has the index in homes of every signpostEvery-th spot.
	signposts []uint32
}

// A home is a directory with the spots of the files that it was filled with.
type home struct {
	dir          dirID
	first, count uint32
}

// NewNamespace lays out the tree of a plan. Fill creates it.
func NewNamespace(plan Plan) *Namespace {
	ns := newNamespace(plan, naming.Speller{Key: naming.Hash(uint64(plan.Seed)), NameLen: plan.Namespace.NameLen})
	ns.tree = &ns.filled
	ns.dirs.extend(volumeCount)
	depths := workload.Range{max(plan.Namespace.Depth.Min(), minDepth), max(plan.Namespace.Depth.Max(), minDepth)}
	for v := range dirID(volumeCount) {
		ns.dir(v).depth, ns.dir(v).volume = 1, uint8(v)
		ns.filled.levels[v] = make([][]dirID, depths.Max()+1)
		ns.filled.levels[v][1] = []dirID{v}
	}
	random := rand.New(rand.NewPCG(ns.Key, 0))
	for i, size := range dirSizes(random, plan.Namespace) {
		ns.addHome(ns.growDir(random, i%volumeCount, between(random, depths)), uint32(size))
	}
	return ns
}

// dirSizes splits the files into one directory of the greatest size, and others
// of log-normal sizes.
func dirSizes(random *rand.Rand, n workload.Namespace) []int {
	var sizes []int
	for left, size := n.Files, n.FilesPerDir.Max; left > 0; size = n.FilesPerDir.Draw(random) {
		sizes = append(sizes, min(left, size))
		left -= sizes[len(sizes)-1]
	}
	return sizes
}

// growDir adds a directory at a depth, and now and then a new parent for it.
func (ns *Namespace) growDir(random *rand.Rand, volume, depth int) dirID {
	var parent dirID
	if above := ns.filled.levels[volume][depth-1]; len(above) == 0 || depth > minDepth && random.IntN(sow.FanOut) == 0 {
		parent = ns.growDir(random, volume, depth-1)
	} else {
		parent = above[random.IntN(len(above))]
	}
	id := ns.addDir(parent)
	ns.dir(parent).entries.Add(1)
	ns.filled.levels[volume][depth] = append(ns.filled.levels[volume][depth], id)
	return id
}

func (ns *Namespace) addHome(id dirID, count uint32) {
	first := ns.files.extend(count)
	ns.spots.extend(count)
	for i := first; i < first+count; i++ {
		*ns.files.at(i) = file{dir: id, state: present}
		ns.spots.at(i).Store(i)
		if i%signpostEvery == 0 {
			ns.filled.signposts = append(ns.filled.signposts, uint32(len(ns.filled.homes)))
		}
	}
	ns.dir(id).entries.Add(int32(count))
	ns.filled.homes = append(ns.filled.homes, home{id, first, count})
}

func (l *layout) homeOf(spot uint32) dirID {
	i := l.signposts[spot/signpostEvery]
	for l.homes[i].first+l.homes[i].count <= spot {
		i++
	}
	return l.homes[i].dir
}

func (l *layout) largest(n int) []home {
	homes := slices.Clone(l.homes)
	slices.SortStableFunc(homes, func(a, b home) int { return cmp.Compare(b.count, a.count) })
	return homes[:min(n, len(homes))]
}

func (l *layout) width(volume, depth int) int { return len(l.levels[volume][depth]) }

func (l *layout) dirAt(volume, depth, i int) dirID { return l.levels[volume][depth][i] }

func between(random *rand.Rand, r workload.Range) int {
	return r.Min() + random.IntN(r.Max()-r.Min()+1)
}
