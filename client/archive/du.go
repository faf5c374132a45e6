package archive

import (
	"context"
	"math"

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
// It remembers each file with several links until it has met them all.
func DiskUsage(ctx context.Context, c *client.Client, name string, m Measure, o Observer, show func(Usage) error) error {
	top, err := walk.Top(ctx, c, name)
	if err != nil {
		return err
	}
	unmet := map[uint64]uint64{}
	// sums has the directories from the top down to the one in hand.
	sums := []Usage{{}}
	w := walk.Walker{Bulk: c.Bulk()}
	w.Visit = func(e *walk.Entry) error {
		a, sum := &e.Attr, &sums[len(sums)-1]
		o.Add(0)
		switch {
		case e.IsDir():
			sums = append(sums, Usage{Directories: 1})
			return nil
		case unmet[a.Inode] > 1:
			unmet[a.Inode]--
			return nil
		case unmet[a.Inode] == 1:
			delete(unmet, a.Inode)
			return nil
		case a.Nlink > 1 && !m.CountLinks:
			unmet[a.Inode] = a.Nlink - 1
		}
		if a.Type == meta.TypeFile {
			sum.add(Usage{Files: 1, Bytes: a.Size})
		} else {
			sum.Others++
		}
		return nil
	}
	w.Leave = func(dir *walk.Entry, failure error) error {
		sum := sums[len(sums)-1]
		sums = sums[:len(sums)-1]
		sums[len(sums)-1].add(sum)
		err := fail(ctx, o, dir, unlessGone(failure))
		if err != nil || dir == top || dir.Depth > m.Depth {
			return err
		}
		sum.Path = dir.Path()
		return show(sum)
	}
	err = w.Visit(top)
	if err == nil {
		err = w.Walk(ctx, top)
	}
	if err != nil {
		return err
	}
	sums[0].Path = top.Path()
	return show(sums[0])
}
