package sow

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/locator"
	"ledgerline/internal/core/record"
	"ledgerline/internal/lab/workload"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

func sample(files, median, most int) *workload.Workload {
	return &workload.Workload{Seed: 3, Namespace: workload.Namespace{
		Files: files, Depth: workload.Range{3, 8}, NameLen: workload.Range{10, 40},
		FilesPerDir: workload.FilesPerDir{Median: median, Max: most},
	}}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The files are enough for the pattern of sizes to repeat.
func TestTheShapeIsATreeLikeTheWorkloads(t *testing.T) {
	plan, err := NewPlan(sample(30_000_000, 20, 200_000), 1, 1, false)
	must(t, err)
	s := plan.Share(0)
	var sizes, depths []int
	var files, subdirs uint32
	for id := range s.Dirs() {
		d := s.Dir(id)
		files, subdirs = files+d.Files.Count, subdirs+d.Subdirs.Count
		above := s.Dir(d.Parent)
		if id >= Volumes && (id < above.Subdirs.First || id >= above.Subdirs.End() || above.Depth != d.Depth-1 || above.Volume != d.Volume) {
			t.Fatalf("directory %d, %+v, is not in its parent, %+v", id, d, above)
		}
		if d.Files.Count == 0 {
			continue
		}
		if home := (Home{id, d.Files}); s.HomeOf(d.Files.First) != home || s.HomeOf(d.Files.End()-1) != home {
			t.Fatalf("the files of %+v have another home", home)
		}
		sizes, depths = append(sizes, int(d.Files.Count)), append(depths, d.Depth)
	}
	if files != s.Files() || subdirs != s.Dirs()-Volumes || len(sizes) < 2*patternLen {
		t.Errorf("%d homes have %d files, and %d of %d directories have a parent", len(sizes), files, subdirs, s.Dirs())
	}
	slices.Sort(sizes)
	slices.Reverse(sizes)
	if median := sizes[len(sizes)/2]; sizes[0] != 200_000 || median < 19 || median > 21 || slices.Min(depths) != 3 || slices.Max(depths) != 8 {
		t.Errorf("the greatest size is %d and the median %d, at depths from %d to %d", sizes[0], median, slices.Min(depths), slices.Max(depths))
	}
	for i, h := range s.Largest(200) {
		if int(h.Count) != sizes[i] {
			t.Fatalf("the home of rank %d has %d files, not %d", i, h.Count, sizes[i])
		}
	}
}

// grown returns a backup of what the plan's executors would load.
func grown(t *testing.T, plan Plan) []byte {
	var seed, whole bytes.Buffer
	must(t, plan.WriteBackup(&seed))
	w := format.NewWriter(&whole)
	_, err := format.Read(&seed, func(cell *format.Cell, records record.Batch) error {
		w.Begin(*cell) // a seed has one batch for each
		return Grow(records, func(records record.Batch) (err error) {
			for r := range records.All() {
				err = w.Put(r.Key, r.Value)
			}
			return err
		})
	})
	must(t, err)
	_, err = w.End()
	must(t, err)
	return whole.Bytes()
}

// forwardsOf counts the volumes that are not in the first cell.
func forwardsOf(plan Plan) int {
	volumes := plan.Shares * Volumes
	return volumes - (volumes+plan.Cells-1)/plan.Cells
}

func TestSownCellsPassTheCheckOfABackup(t *testing.T) {
	for name, c := range map[string]struct {
		files, cells, shares int
		locators             bool
	}{
		"one file":               {1, 1, 1, false},
		"several batches":        {50_000, 1, 1, true},
		"a share over cells":     {3000, 3, 1, false},
		"a large xattr of homes": {3000, 12, 48, true},
	} {
		t.Run(name, func(t *testing.T) {
			plan, err := NewPlan(sample(c.files, 5, 400), c.cells, c.shares, c.locators)
			must(t, err)
			whole := grown(t, plan)
			job := backup.Job{Scratch: spill.Scratch{Dir: t.TempDir()}, Progress: func(backup.Progress) {}}
			reports, _, err := job.CheckFile(t.Context(), io.NewSectionReader(bytes.NewReader(whole), 0, int64(len(whole))))
			must(t, err)
			var files uint64
			for _, r := range reports {
				files += r.Inodes - r.Directories
				if r.Problems > 0 || r.Strays.Count > 0 {
					t.Errorf("%+v", r)
				}
			}
			if want := c.shares*plan.Namespace.Files + forwardsOf(plan); len(reports) != c.cells || files != uint64(want) {
				t.Errorf("%d cells have %d files and forwards, not %d", len(reports), files, want)
			}
		})
	}
}

func TestALocatorIsOneOfItsOwnFile(t *testing.T) {
	plan, err := NewPlan(sample(10, 5, 5), 2, 1, true)
	must(t, err)
	s, inode := plan.Share(0), meta.InCell(1, 77)
	parts, ok := locator.Parse(s.locator(inode))
	if !ok || parts.Inode != inode || parts.Era == "" {
		t.Errorf("%q reads as %+v", s.locator(inode), parts)
	}
}

func TestAFailedLoadEndsTheSowing(t *testing.T) {
	plan, err := NewPlan(sample(200_000, 5, 400), 1, 1, false)
	must(t, err)
	calls := 0
	err = plan.Records(0, func(record.Batch) error {
		calls++
		return io.ErrShortWrite
	})
	if !errors.Is(err, io.ErrShortWrite) || calls != 1 {
		t.Errorf("after %d loads it ended with %v", calls, err)
	}
}

func TestAPlanPastItsLimitsIsRefused(t *testing.T) {
	for want, c := range map[string]struct{ files, cells, shares int }{
		"at most 1073741824 files": {2_000_000_000, 1, 1},
		"would be empty":           {100, 12, 1},
		"512 shares":               {100, 1, 0},
		"1024 cells":               {100, 0, 1},
		"at least 1":               {0, 1, 1},
	} {
		_, err := NewPlan(sample(c.files, 5, 400), c.cells, c.shares, false)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v ended with %v", c, err)
		}
	}
}
