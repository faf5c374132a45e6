package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// steeredSource lets a test put the cells' pauses in an order.
type steeredSource struct {
	*client.Source
	pause func(context.Context, time.Duration) (uint64, error)
}

func (s steeredSource) PauseWrites(ctx context.Context, limit time.Duration) (uint64, error) {
	return s.pause(ctx, limit)
}

func (r *rig) sourceOf(name string) *client.Source {
	admin, err := r.client.Admin(name)
	r.must(err)
	source, err := admin.Source()
	r.must(err)
	r.Cleanup(source.Close)
	return source
}

// The whole move comes after the cut of the cell that it goes to, and before that of the one that it leaves.
func TestAFileThatMovesBetweenCellsDuringAnExportIsRestored(t *testing.T) {
	r := prepare(t)
	r.boot(cell.Options{Dir: t.TempDir(), Args: twoSmallCells})
	session, err := r.client.OpenSession(r.patiently(), time.Hour)
	r.must(err)
	for volume, home := range map[string]string{"/to": "cell-0", "/from": "cell-1"} {
		_, err = session.MakeVolume(r.patiently(), volume, 0o755, home)
		r.must(err)
	}
	_, err = session.Create(r.patiently(), "/from/deed", 0o644, client.Content{})
	r.must(err)

	to, from := r.sourceOf("cell-0"), r.sourceOf("cell-1")
	firstPause, moved := make(chan error, 1), false
	cells := []backup.Live{
		{Name: "cell-0", Source: steeredSource{to, func(ctx context.Context, limit time.Duration) (uint64, error) {
			checkpoint, err := to.PauseWrites(ctx, limit)
			firstPause <- err
			return checkpoint, err
		}}},
		{Name: "cell-1", Source: steeredSource{from, func(ctx context.Context, limit time.Duration) (uint64, error) {
			if <-firstPause == nil && !moved {
				moved = true
				_, err := session.Create(ctx, "/to/deed", 0o644, client.Content{})
				if err := errors.Join(err, session.Unlink(ctx, "/from/deed")); err != nil {
					t.Error(err)
				}
			}
			return from.PauseWrites(ctx, limit)
		}}},
	}
	job := backup.Job{Scratch: spill.Scratch{Dir: t.TempDir()}, BytesPerSecond: 1 << 30, Progress: func(backup.Progress) {}}
	file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	r.must(err)
	_, _, err = job.Export(r.patiently(), cells, file)
	r.must(errors.Join(err, file.Close()))
	r.client.Close()
	err = r.Stop()
	r.Cell = nil
	r.must(err)

	dir := t.TempDir()
	r.offline("import", file.Name(), "--dir", filepath.Join(dir, "cell"), "--gateways", "1", "--standbys", "0")
	r.boot(cell.Options{Dir: dir})
	r.do(meta.Request{Op: meta.OpStat, Path: "/to/deed"})
}
