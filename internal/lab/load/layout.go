package load

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/lab/workload"
)

const (
	// volumeCount is the number of top-level directories. Each may live in a
	// different cell, so no rename or link crosses from one to another.
	volumeCount = 8
	// minDepth leaves every directory of files a parent inside its volume.
	minDepth = 2
	// fanOut is the mean number of directories that share a parent.
	fanOut = 8
	// The largest directory lies this many deviations above the median.
	tailSigmas = 4.5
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

// A layout is the shape of the tree as it was filled. It never changes.
type layout struct {
	volumeNames [volumeCount]string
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
	ns := &Namespace{plan: plan, epoch: time.Now().Add(-time.Second)}
	ns.speller = speller{key: hash(uint64(plan.Seed)), nameLen: plan.Namespace.NameLen}
	ns.details.extend(1)
	ns.dirs.extend(volumeCount)
	depths := workload.Range{max(plan.Namespace.Depth.Min(), minDepth), max(plan.Namespace.Depth.Max(), minDepth)}
	for v := range dirID(volumeCount) {
		ns.volumeNames[v] = fmt.Sprintf("%s-%d", plan.Prefix, v)
		ns.dir(v).depth, ns.dir(v).volume = 1, uint8(v)
		ns.levels[v] = make([][]dirID, depths.Max()+1)
		ns.levels[v][1] = []dirID{v}
	}
	random := rand.New(rand.NewPCG(ns.key, 0))
	for i, size := range dirSizes(random, plan.Namespace) {
		ns.addHome(ns.growDir(random, i%volumeCount, between(random, depths)), uint32(size))
	}
	return ns
}

// dirSizes splits the files into one directory of the greatest size, and others
// of log-normal sizes.
func dirSizes(random *rand.Rand, n workload.Namespace) []int {
	median, most := float64(n.FilesPerDir.Median), float64(n.FilesPerDir.Max)
	sigma := math.Log(most/median) / tailSigmas
	var sizes []int
	for left, size := n.Files, most; left > 0; size = median * math.Exp(sigma*random.NormFloat64()) {
		sizes = append(sizes, min(left, int(math.Round(max(1, min(size, most))))))
		left -= sizes[len(sizes)-1]
	}
	return sizes
}

// growDir adds a directory at a depth, and now and then a new parent for it.
func (ns *Namespace) growDir(random *rand.Rand, volume, depth int) dirID {
	var parent dirID
	if above := ns.levels[volume][depth-1]; len(above) == 0 || depth > minDepth && random.IntN(fanOut) == 0 {
		parent = ns.growDir(random, volume, depth-1)
	} else {
		parent = above[random.IntN(len(above))]
	}
	id := ns.addDir(parent)
	ns.dir(parent).entries.Add(1)
	ns.levels[volume][depth] = append(ns.levels[volume][depth], id)
	return id
}

func (ns *Namespace) addHome(id dirID, count uint32) {
	first := ns.files.extend(count)
	ns.spots.extend(count)
	for i := first; i < first+count; i++ {
		*ns.files.at(i) = file{dir: id, state: present}
		ns.spots.at(i).Store(i)
		if i%signpostEvery == 0 {
			ns.signposts = append(ns.signposts, uint32(len(ns.homes)))
		}
	}
	ns.dir(id).entries.Add(int32(count))
	ns.homes = append(ns.homes, home{id, first, count})
}

// homeOf returns the directory that a spot was filled in.
func (l *layout) homeOf(spot uint32) dirID {
	i := l.signposts[spot/signpostEvery]
	for l.homes[i].first+l.homes[i].count <= spot {
		i++
	}
	return l.homes[i].dir
}

// largest returns the n largest homes, or all if there are fewer.
func (l *layout) largest(n int) []home {
	homes := slices.Clone(l.homes)
	slices.SortStableFunc(homes, func(a, b home) int { return cmp.Compare(b.count, a.count) })
	return homes[:min(n, len(homes))]
}

func between(random *rand.Rand, r workload.Range) int {
	return r.Min() + random.IntN(r.Max()-r.Min()+1)
}
