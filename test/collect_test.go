package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

// quarry is files with contents, which try to look gone to a collector.
type quarry struct {
	*rig
	session *client.Session
	store   *blob.Store
}

func contentsOf(inode uint64) string { return fmt.Sprint("the contents of inode ", inode) }

// write gives the file a short backlink, which every name in its directory may match.
func (q *quarry) write(ctx context.Context, path string) (*meta.Attr, error) {
	made, err := q.session.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: path, Mode: 0o644, Prefix: 1})
	if err != nil {
		return nil, err
	}
	text := contentsOf(made.Attr.Inode)
	content, err := q.store.Put(ctx, &made.Attr, strings.NewReader(text), int64(len(text)))
	if err != nil {
		return nil, err
	}
	return q.session.SetContent(ctx, path, content)
}

// flee makes a file and moves it in every way that there is. It ends as an orphan, open until the session is over.
func (q *quarry) flee(ctx context.Context, name string) (*meta.Attr, error) {
	left := "left/" + name
	right := "right/" + name
	file, err := q.write(ctx, left)
	for _, step := range []meta.Request{
		{Op: meta.OpMkdir, Path: left + "-box", Mode: 0o755},
		{Op: meta.OpRename, Path: left, ToPath: right},
		{Op: meta.OpRename, Path: right, ToPath: left + "-box", Flags: meta.Exchange},
		{Op: meta.OpRename, Path: left + "-box", ToPath: right + "/f"},
		{Op: meta.OpRename, Path: right, ToPath: left},
		{Op: meta.OpLink, Path: left + "/f", ToPath: right},
		{Op: meta.OpUnlink, Path: left + "/f"},
		{Op: meta.OpRmdir, Path: left},
		{Op: meta.OpOpen, Path: right, Access: meta.Read},
		{Op: meta.OpUnlink, Path: right},
	} {
		if err == nil {
			_, err = q.session.Do(ctx, &step)
		}
	}
	return file, err
}

// The collector's last walk through the tree cannot save these files: they end with no name, or too deep for it.
func TestCollectorNeverTakesMovedForGone(t *testing.T) {
	const movers, collections, residents = 6, 15, 40
	q := &quarry{rig: start(t, noStandbys)}
	ctx := q.patiently()
	var err error
	// What is collected is in question here, and not whether a starved cell answers within the usual four seconds.
	q.client, err = client.Dial(ctx, q.config, client.Options{Patience: patience})
	q.must(err)
	t.Cleanup(q.client.Close)
	q.session, err = q.client.OpenSession(ctx, time.Hour)
	q.must(err)
	q.mustCommand("store", "set", t.TempDir())
	q.store, err = blob.Open(ctx, q.client, "")
	q.must(err)
	pit := "pit" + strings.Repeat("/d", 200)
	cargo := "cargo" + strings.Repeat("/d", 100)
	for _, dir := range []string{"left", "right", pit, cargo} {
		_, err = q.session.MkdirAll(ctx, dir, 0o755)
		q.must(err)
	}
	var living []*meta.Attr
	for i := range residents {
		for _, dir := range []string{"left", cargo} {
			file, err := q.write(ctx, fmt.Sprint(dir, "/f", i))
			q.must(err)
			living = append(living, file)
		}
	}
	q.must(q.session.Rename(ctx, "cargo", pit+"/cargo", 0))

	var moving errgroup.Group
	var stopped atomic.Bool
	fled := make([][]*meta.Attr, movers)
	for i := range movers {
		moving.Go(func() error {
			for !stopped.Load() {
				file, err := q.flee(t.Context(), fmt.Sprint("f", i, "-", len(fled[i])))
				if err != nil {
					return err
				}
				fled[i] = append(fled[i], file)
			}
			return nil
		})
	}
	// Each asks about every file. One that finds any gone also walks the pit, which takes a round for each level.
	for range collections {
		err = errors.Join(err, q.collect(q.patiently(), 0))
	}
	err = errors.Join(err, q.collectOne(q.patiently()))
	stopped.Store(true)
	q.must(errors.Join(err, moving.Wait()))

	orphans := 0
	for _, files := range fled {
		orphans += len(files)
		living = append(living, files...)
	}
	q.must(q.collect(q.patiently(), 0))
	for _, file := range living {
		q.expectContents(q.store, file, contentsOf(file.Inode))
	}

	t.Logf("%d files fled from the collector", orphans)
	q.must(q.session.Close(q.patiently()))
	for ctx = q.patiently(); orphans > 0; {
		q.must(q.client.EmptyTrash(ctx))
		result, err := q.store.Collect(ctx, q.client, false)
		q.must(err)
		orphans -= result.Unreferenced
	}
	for _, file := range living[:2*residents] {
		q.expectContents(q.store, file, contentsOf(file.Inode))
	}
}

// collectOne destroys one file, whose blob is then all that a collection may remove.
func (q *quarry) collectOne(ctx context.Context) error {
	_, err := q.write(ctx, "left/doomed")
	if err == nil {
		err = q.session.Unlink(ctx, "left/doomed")
	}
	if err != nil {
		return err
	}
	return q.collect(ctx, 1)
}

// collect demands that a collection removes exactly so many blobs, with no trash to spare any.
func (q *quarry) collect(ctx context.Context, destroyed int) error {
	err := q.client.EmptyTrash(ctx)
	if err != nil {
		return err
	}
	result, err := q.store.Collect(ctx, q.client, false)
	if err == nil && result.Unreferenced != destroyed {
		return fmt.Errorf("%d files were destroyed, but the collection was %+v", destroyed, result)
	}
	return err
}
