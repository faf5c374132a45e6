package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// disputedCell has only its globals, which e3 contradicts so many times.
type disputedCell struct {
	backup.Source
	disputes atomic.Int64
}

func (*disputedCell) Draw(context.Context) (uint64, error)           { return 0, nil }
func (*disputedCell) CheckHistory(context.Context) error             { return nil }
func (*disputedCell) Announced(context.Context, uint64) (int, error) { return 1, nil }

func (*disputedCell) Standing(context.Context, uint64) (meta.Rules, uint64, error) {
	return meta.NewestRules, 0, nil
}

func (*disputedCell) Changes(context.Context, *api.CopyChangesRequest) (*api.CopyChangesReply, error) {
	return new(api.CopyChangesReply), nil
}

func (c *disputedCell) Range(_ context.Context, in *api.CopyRangeRequest) (*api.CopyRangeReply, error) {
	reply := new(api.CopyRangeReply)
	if string(in.Start) == "g" {
		(*record.Batch)(&reply.Records).Put(in.Start, []byte{1})
		if c.disputes.Add(-1) >= 0 {
			reply.DisputedBy = []string{"e3"}
		}
	}
	return reply, nil
}

func (c *disputedCell) export(t *testing.T, path string, status statusReader) error {
	job := backup.Job{Scratch: spill.Scratch{Dir: t.TempDir()}, BytesPerSecond: 1 << 30, Progress: func(backup.Progress) {}}
	in := &invocation{ctx: t.Context(), out: newPrinter(io.Discard, false)}
	return export(in, job, []backup.Live{{Name: "cell-0", Source: c}}, path, new(exportMark), status)
}

func TestAnExportComparesTheEjectionsBeforeAndAfterItsReading(t *testing.T) {
	for isMeanwhile, want := range map[bool]error{false: nil, true: errDisputed} {
		cell := new(disputedCell)
		err := cell.export(t, filepath.Join(t.TempDir(), "backup"), func(context.Context) (*client.Status, error) {
			status := client.CellStatus{Name: "cell-0"}
			for _, variant := range []string{"a", "b", "c"} {
				status.Nodes = append(status.Nodes, client.Node{ID: variant + "1", Kind: "executor", Variant: variant, Role: "active"})
			}
			if isRead := cell.disputes.Load() < 0; isRead || !isMeanwhile {
				status.Ejections = []client.Ejection{{Node: "c1", Variant: "c", Reason: "wrong"}}
			}
			return &client.Status{Cells: []client.CellStatus{status}}, nil
		})
		if !errors.Is(err, want) {
			t.Errorf("the export gave %v, want %v", err, want)
		}
	}
}

func TestADisputedBackupIsKeptApartAndFailsTheExport(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	run := func(count int64) error {
		cell := new(disputedCell)
		cell.disputes.Store(count)
		return cell.export(t, path, func(context.Context) (*client.Status, error) { return new(client.Status), nil })
	}
	must(0, run(1)) // a copy that was late has settled it
	good := must(os.Stat(path))
	err := run(1000)
	if !errors.Is(err, errDisputed) || !strings.Contains(err.Error(), "e3 of cell-0") {
		t.Errorf("the export gave %v", err)
	}
	if !os.SameFile(good, must(os.Stat(path))) || must(os.Stat(path+disputedSuffix)).Size() == 0 {
		t.Error("the disputed backup has replaced the good one, or is empty")
	}
}

func TestACopyThatASmallPoolEjectsAsWrongDisputesAnExport(t *testing.T) {
	status := func(variants, roleOfLast string, reasons ...string) *client.Status {
		cell := client.CellStatus{Name: "c"}
		for _, variant := range variants {
			cell.Nodes = append(cell.Nodes, client.Node{Kind: "executor", Variant: string(variant), Role: "active"})
		}
		cell.Nodes = append(cell.Nodes, client.Node{ID: "z1", Kind: "executor", Variant: "z", Role: roleOfLast})
		for serial, reason := range reasons {
			cell.Ejections = append(cell.Ejections, client.Ejection{Serial: uint64(serial), Node: "z1", Variant: "z", Reason: reason})
		}
		return &client.Status{Cells: []client.CellStatus{cell}}
	}
	votedAgain := status("ab", "down", "wrong")
	votedAgain.Cells[0].Ejections[0].RestoredMS = new(uint32(800))
	for name, c := range map[string]struct {
		before, after *client.Status
		want          string
	}{
		"meanwhile":        {status("ab", "active"), status("ab", "active", "wrong"), "z1 of c"},
		"not yet rebuilt":  {status("ab", "rebuilding", "wrong"), status("ab", "active", "wrong"), "z1 of c"},
		"at no known time": {nil, status("ab", "active", "wrong"), "z1 of c"},
		"long ago":         {status("ab", "active", "wrong"), status("ab", "active", "wrong"), ""},
		"since restored":   {votedAgain, votedAgain, ""},
		"for being late":   {status("ab", "active"), status("ab", "active", "late"), ""},
		"in a large pool":  {status("aabb", "active"), status("aabb", "active", "wrong"), ""},
	} {
		d := disputes{func(context.Context) (*client.Status, error) { return c.after, nil }, c.before}
		if got := must(d.disputants(t.Context(), nil)); got != c.want {
			t.Errorf("%s: the disputants are %q", name, got)
		}
	}
}
