package sow

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"

	"ledgerline/internal/lab/naming"
)

const (
	// Volumes is the number of a share's top-level directories, which have the first numbers.
	Volumes = 8
	// MinDepth leaves every directory of files a parent inside its volume.
	MinDepth = 2
	// FanOut is the number of directories that share a parent, below a volume.
	FanOut = 8
	// patternLen is how many directories' sizes are drawn before they repeat, which bounds a shape's
	// memory. So many hold ten million files of the usual workloads.
	patternLen = 1 << 16
)

// A Shape says where each directory and file of a share is, by arithmetic alone.
//
// A home is a directory with files. Homes are dealt to the volumes and the depths in turn, and files
// are numbered home by home. The first home has the greatest size. Directories are numbered level
// by level: each level begins with its homes, and has as many more as the level below needs.
type Shape struct {
	files, homes, dirs uint32
	// greatest is the size of the first home. Sums[i] is that of the i after it, and the rest repeat those.
	greatest uint32
	sums     []uint64

	minDepth, maxDepth int
	// levels are in order of depth, from 1, and then of volume.
	levels []Level
}

// A Level is the directories of one depth in one volume.
type Level struct {
	Run
	Volume, Depth int
	homes         uint32
}

// A Run is some directories or files with consecutive numbers.
type Run struct{ First, Count uint32 }

// End is the number after the last.
func (r Run) End() uint32 { return r.First + r.Count }

// A Home is a directory with its files.
type Home struct {
	Dir uint32
	Run
}

func newShape(p Plan) *Shape {
	n := p.Namespace
	s := &Shape{
		files: uint32(n.Files), greatest: uint32(min(n.Files, n.FilesPerDir.Max)), sums: []uint64{0},
		minDepth: max(n.Depth.Min(), MinDepth), maxDepth: max(n.Depth.Max(), MinDepth),
	}
	random := rand.New(rand.NewPCG(naming.Hash(uint64(p.Seed)), 0))
	for sum := uint64(0); len(s.sums) <= patternLen && sum < uint64(s.files); {
		sum += uint64(n.FilesPerDir.Draw(random))
		s.sums = append(s.sums, sum)
	}
	s.homes = s.homeIndex(s.files-1) + 1
	s.layLevels()
	return s
}

func (s *Shape) layLevels() {
	s.levels = make([]Level, s.maxDepth*Volumes)
	for i := len(s.levels) - 1; i >= 0; i-- {
		l := &s.levels[i]
		l.Volume, l.Depth = i%Volumes, i/Volumes+1
		if l.Depth >= s.minDepth && s.firstHome(l) < s.homes {
			l.homes = (s.homes-s.firstHome(l)-1)/s.deal() + 1
		}
		switch l.Depth {
		case 1:
			l.Count = 1
		case s.maxDepth:
			l.Count = l.homes
		default:
			l.Count = max(l.homes, (s.levels[i+Volumes].Count+FanOut-1)/FanOut)
		}
	}
	for i := range s.levels {
		s.levels[i].First = s.dirs
		s.dirs += s.levels[i].Count
	}
}

func (s *Shape) depths() int { return s.maxDepth - s.minDepth + 1 }

// deal is the number of levels that homes are dealt to.
func (s *Shape) deal() uint32 { return uint32(s.depths() * Volumes) }

// firstHome returns the index of a level's first home. The deal begins at a middling depth, for the greatest home's sake.
func (s *Shape) firstHome(l *Level) uint32 {
	turn := (l.Depth - s.minDepth + s.depths() - s.depths()/2) % s.depths()
	return uint32(turn*Volumes + l.Volume)
}

// home returns the home of an index, and so undoes firstHome.
func (s *Shape) home(index uint32) Home {
	depth := s.minDepth + (int(index/Volumes)+s.depths()/2)%s.depths()
	first := s.firstFile(index)
	return Home{s.Level(int(index%Volumes), depth).First + index/s.deal(), Run{first, s.firstFile(index+1) - first}}
}

func (s *Shape) period() (homes uint32, files uint64) {
	return uint32(len(s.sums) - 1), s.sums[len(s.sums)-1]
}

func (s *Shape) firstFile(home uint32) uint32 {
	if home == 0 {
		return 0
	}
	homes, files := s.period()
	first := uint64(s.greatest) + uint64((home-1)/homes)*files + s.sums[(home-1)%homes]
	return uint32(min(first, uint64(s.files)))
}

func (s *Shape) homeIndex(file uint32) uint32 {
	if file < s.greatest {
		return 0
	}
	homes, files := s.period()
	rest := uint64(file - s.greatest)
	within, _ := slices.BinarySearch(s.sums, rest%files+1)
	return uint32(rest/files)*homes + uint32(within)
}

// Files is the number of files.
func (s *Shape) Files() uint32 { return s.files }

// Dirs is the number of directories.
func (s *Shape) Dirs() uint32 { return s.dirs }

func (s *Shape) inodes() uint64 { return uint64(s.dirs) + uint64(s.files) }

// Level returns the directories of a depth. A volume itself has depth 1.
func (s *Shape) Level(volume, depth int) *Level { return &s.levels[(depth-1)*Volumes+volume] }

// HomeOf returns the home of a file.
func (s *Shape) HomeOf(file uint32) Home { return s.home(s.homeIndex(file)) }

// A Dir is all that is known of one directory.
type Dir struct {
	*Level
	// Parent means nothing for a volume.
	Parent         uint32
	Subdirs, Files Run
}

// Dir describes a directory.
func (s *Shape) Dir(id uint32) Dir {
	l := &s.levels[sort.Search(len(s.levels), func(i int) bool { return s.levels[i].End() > id })]
	d := Dir{Level: l, Parent: uint32(l.Volume)}
	place := id - l.First
	if l.Depth > MinDepth {
		d.Parent = s.Level(l.Volume, l.Depth-1).First + place/FanOut
	}
	if place < l.homes {
		d.Files = s.home(s.firstHome(l) + place*s.deal()).Run
	}
	if l.Depth == s.maxDepth {
		return d
	}
	d.Subdirs = s.Level(l.Volume, l.Depth+1).Run
	if l.Depth > 1 {
		before := min(place*FanOut, d.Subdirs.Count)
		d.Subdirs = Run{d.Subdirs.First + before, min(FanOut, d.Subdirs.Count-before)}
	}
	return d
}

// Largest returns the n largest homes, or all if there are fewer.
func (s *Shape) Largest(n int) []Home {
	period, _ := s.period()
	firsts := make([]uint32, min(period, s.homes-1))
	for i := range firsts {
		firsts[i] = uint32(i) + 1
	}
	size := func(home uint32) uint32 { return s.firstFile(home+1) - s.firstFile(home) }
	slices.SortStableFunc(firsts, func(a, b uint32) int { return cmp.Compare(size(b), size(a)) })
	largest := []Home{s.home(0)}
	for _, first := range firsts {
		// The last home may be cut short.
		for home := first; home < s.homes && size(home) == size(first) && len(largest) < n; home += period {
			largest = append(largest, s.home(home))
		}
	}
	return largest[:min(n, len(largest))]
}
