package archive

import (
	"context"
	"maps"
	"math"
	"slices"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// Usage is what a tree holds.
type Usage struct {
	Path string `json:"path"`
	// Files counts the regular ones, and Bytes is the sum of their sizes, which stops at the largest size of a file.
	Files uint64 `json:"files"`
	Bytes uint64 `json:"bytes"`
	// Directories includes the top. Others counts symlinks, FIFOs, sockets and devices.
	Directories uint64 `json:"directories"`
	Others      uint64 `json:"others"`
}

func (u *Usage) add(more Usage) {
	u.Files += more.Files
	u.Bytes = min(u.Bytes+more.Bytes, math.MaxInt64)
	u.Directories += more.Directories
	u.Others += more.Others
}

// Measure says how DiskUsage counts.
type Measure struct {
	// Depth is how many levels of directories beneath the top get a figure of their own.
	Depth int
	// CountLinks counts a file for each of its names. Otherwise, as in GNU du, it counts once, where it is first met.
	CountLinks bool
}

// DiskUsage adds up a tree, and calls show for each directory after those beneath it. The top comes last.
// It shows nothing before the walk has ended, since an entry may yet move. It remembers each file with several links until it has met them all.
func DiskUsage(ctx context.Context, c *client.Client, name string, m Measure, o Observer, show func(Usage) error) error {
	top, err := walk.Top(ctx, c, name)
	if err != nil {
		return err
	}
	unmet := map[uint64]uint64{}
	total := &figure{Usage: Usage{Path: top.Path()}}
	// way has a figure for each directory from the top down to the one in hand. One that has none of its own has that of the one above.
	way := []*figure{total}
	w := walk.Whole{Walker: walk.Walker{Bulk: c.Bulk()}, IsPassing: isPartial}
	count := func(e *walk.Entry, sum *figure) {
		a := &e.Attr
		switch {
		case e.IsDir():
			sum.Directories++
			return
		case unmet[a.Inode] > 1:
			unmet[a.Inode]--
			return
		case unmet[a.Inode] == 1:
			delete(unmet, a.Inode)
			return
		case a.Nlink > 1 && !m.CountLinks:
			unmet[a.Inode] = a.Nlink - 1
		}
		if a.Type == meta.TypeFile {
			sum.add(Usage{Files: 1, Bytes: a.Size})
		} else {
			sum.Others++
		}
	}
	w.Visit = func(e *walk.Entry) error {
		sum := way[len(way)-1]
		if e.IsDir() && e.Parent != nil && e.Depth <= m.Depth {
			sum = sum.of(e)
		}
		if e.IsDir() {
			way = append(way, sum)
		}
		if e.Return == walk.Replaced {
			e.Note = sum
		}
		if e.IsPathKnown() || e.Return == walk.Linked && !m.CountLinks {
			return nil
		}
		o.Add(0)
		count(e, sum)
		return nil
	}
	w.Displaced = func(successor *walk.Entry) error {
		count(successor, successor.Note.(*figure))
		return nil
	}
	w.Begin = w.Visit
	w.Changed = func(dir *walk.Entry, failure error) error { return fail(ctx, o, dir, unlessGone(failure)) }
	w.Leave = func(dir *walk.Entry, failure error) error {
		way = way[:len(way)-1]
		return w.Changed(dir, failure)
	}
	err = w.Walk(ctx, top)
	if err != nil {
		return err
	}
	return total.sumUp(show)
}

// figure is what a directory holds, apart from those in it that have figures of their own.
type figure struct {
	Usage
	beneath map[string]*figure
}

func (f *figure) of(dir *walk.Entry) *figure {
	if f.beneath == nil {
		f.beneath = map[string]*figure{}
	}
	if f.beneath[dir.Name] == nil {
		f.beneath[dir.Name] = &figure{Usage: Usage{Path: dir.Path()}}
	}
	return f.beneath[dir.Name]
}

func (f *figure) sumUp(show func(Usage) error) error {
	for _, name := range slices.Sorted(maps.Keys(f.beneath)) {
		err := f.beneath[name].sumUp(show)
		if err != nil {
			return err
		}
		f.add(f.beneath[name].Usage)
	}
	return show(f.Usage)
}
